#include "link/spool/segment_index.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxSavedStretches = 200;  // Of 20 bytes each, in a header of 4,096.
constexpr uint8_t kPieces = 2;              // A run's kind. 0 is WAL, and 1 a copy in one tar archive.

// The first stretch that ends after `symbol`.
template <typename Stretches>
auto After(Stretches& stretches, uint32_t symbol) {
  return std::partition_point(stretches.begin(), stretches.end(),
                              [&](const Stretch& s) { return s.end <= symbol; });
}

}  // namespace

RunFacts RunFacts::Of(const FrameHeader& header) {
  const bool is_copy = header.kind != FrameKind::kLog;
  return {is_copy,
          header.system_id,
          header.time,
          is_copy ? header.mark : 0,
          header.kind == FrameKind::kCopyEnd ? header.end : 0,
          CopyBasis::Of(header)};
}

void RunFacts::Merge(const RunFacts& other) {
  *this = {other.is_copy,
           other.system_id,
           std::max(time, other.time),
           other.log_start,
           std::max(copy_size, other.copy_size),
           other.basis};
}

void RunFacts::Write(ByteWriter& out) const {
  out.U8(basis.pieces ? kPieces : static_cast<uint8_t>(is_copy));
  out.U64(system_id);
  out.Time(time);
  out.U64(log_start);
  out.U64(copy_size);
  if (basis.pieces) basis.Write(out);
}

RunFacts RunFacts::Read(ByteReader& in) {
  const uint8_t kind = in.U8();
  return {kind != 0, in.U64(), in.Time(),
          in.U64(),  in.U64(), kind == kPieces ? CopyBasis::Read(in) : CopyBasis{}};
}

void SegmentIndex::Add(const FrameHeader& header) {
  const SymbolRange& place = header.place;
  if (Overlaps(place.first, place.end())) return;
  symbol_size = place.symbol_size;
  facts.Merge(RunFacts::Of(header));

  auto next = After(stretches, place.first);
  Stretch added{place.first, place.end(), header.start, header.end};
  if (next != stretches.end() && next->first == added.end) {
    added.end = next->end;
    added.stop = next->stop;
    next = stretches.erase(next);
  }
  if (next != stretches.begin() && std::prev(next)->end == added.first) {
    std::prev(next)->end = added.end;
    std::prev(next)->stop = added.stop;
  } else {
    stretches.insert(next, added);
  }
}

bool SegmentIndex::Holds(uint32_t first, uint32_t end) const {
  const auto stretch = After(stretches, first);
  return stretch != stretches.end() && stretch->first <= first && end <= stretch->end;
}

bool SegmentIndex::Overlaps(uint32_t first, uint32_t end) const {
  const auto stretch = After(stretches, first);
  return stretch != stretches.end() && stretch->first < end;
}

Intervals SegmentIndex::Symbols() const {
  Intervals symbols;
  for (const Stretch& stretch : stretches) symbols.add(Interval(stretch.first, stretch.end));
  return symbols;
}

Bytes SegmentIndex::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U16(symbol_size);
  facts.Write(out);
  out.Span(stamps.sent);
  out.Span(stamps.repaired);
  for (const Stretch& stretch : std::span(stretches).first(std::min(stretches.size(), kMaxSavedStretches))) {
    out.U16(stretch.first);
    out.U16(stretch.end);
    out.U64(stretch.start);
    out.U64(stretch.stop);
  }
  return bytes;
}

std::optional<SegmentIndex> SegmentIndex::Parse(ByteView bytes) {
  ByteReader in(bytes);
  SegmentIndex index{in.U16(), RunFacts::Read(in), {in.Span(), in.Span()}};
  Stretch last;
  while (!in.rest().empty()) {
    const Stretch next{in.U16(), in.U16(), in.U64(), in.U64()};
    if (next.first < last.end || next.end <= next.first || next.end > kMaxSegmentSymbols ||
        next.start < last.stop || next.stop <= next.start) {
      return std::nullopt;
    }
    index.stretches.push_back(last = next);
  }
  if (!in.ok() || index.symbol_size < kMinSymbolSize || index.symbol_size > kMaxSymbolSize)
    return std::nullopt;
  return index;
}

}  // namespace pgdiode
