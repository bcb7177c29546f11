#include "past/vault/wal_format.h"

#include <bit>

namespace pgdiode::vault {
namespace {

void WriteSummary(ByteWriter& out, const WalSummary& summary) {
  for (const Lsn lsn : {summary.start, summary.end, summary.record_end_before, summary.record_end})
    out.U64(lsn);
  out.Time(summary.commit_before);
  out.Span(summary.age);
  for (const uint64_t field : {summary.bytes, summary.context.from, summary.context.run}) out.U64(field);
  out.U32(summary.context.key);
  out.U32(summary.clocks.size());
  for (const ClockStretch& clock : summary.clocks) {
    out.U32(clock.number);
    out.U64(clock.from);
    for (const WallTime time : {clock.earliest, clock.first_seen, clock.latest_commit, clock.quiet_until})
      out.Time(time);
  }
}

std::optional<WalSummary> ReadSummary(ByteReader& in) {
  WalSummary summary{in.U64(), in.U64(), in.U64(), in.U64(), in.Time(), in.Span(), in.U64()};
  summary.context = {in.U64(), in.U64(), in.U32()};
  for (uint32_t left = in.U32(); left > 0 && in.ok(); --left)
    summary.clocks.push_back({in.U32(), in.U64(), in.Time(), in.Time(), in.Time(), in.Time()});
  const bool sound = in.ok() && !summary.clocks.empty() && summary.record_end_before <= summary.start &&
                     summary.start <= summary.end && summary.record_end <= summary.end;
  return sound ? std::optional(std::move(summary)) : std::nullopt;
}

// A power cut may have torn the last blocks, or the header. An error of the disk is not taken for that.
Result<std::optional<WalFile>> OpenUnfinished(const Period& period, const std::string& name) {
  auto reader = SealedReader::Open(period, name, kUnfinished);
  if (!reader && reader.error().code == kVaultDamaged) return std::nullopt;
  WalFile file{TRY(std::move(reader)), {}, false};
  for (uint32_t offset = kFirstBlock;;) {
    auto read = file.reader.Read(offset);
    if (!read && read.error().code == kVaultDamaged) break;
    const SealedReader::Block sealed = TRY(std::move(read));
    const std::optional<WalBlock> block = WalBlock::Parse(sealed.content);
    if (!block || (!file.blocks.empty() && block->summary.start != file.blocks.back().summary.end))
      return file.reader.Malformed();
    file.blocks.push_back({std::exchange(offset, sealed.next), block->summary});
  }
  return file.blocks.empty() ? std::nullopt : std::optional(std::move(file));
}

}  // namespace

void WalSummary::Note(const ClockStretch& stretch) {
  if (clocks.empty() || clocks.back().number != stretch.number) clocks.emplace_back();
  clocks.back() = stretch;
}

void WalSummary::Extend(const WalSummary& next) {
  end = next.end;
  record_end = next.record_end;
  age = next.age;
  context = next.context;
  bytes += next.bytes;
  for (const ClockStretch& stretch : next.clocks) Note(stretch);
}

Bytes EncodeEntries(const WalEntries& entries) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const WalEntry& entry : entries) {
    out.U32(entry.place);
    WriteSummary(out, entry.summary);
  }
  return bytes;
}

std::optional<WalEntries> ParseEntries(ByteView bytes) {
  WalEntries entries;
  ByteReader in(bytes);
  do {
    const uint32_t place = in.U32();
    std::optional<WalSummary> summary = ReadSummary(in);
    if (!summary || (!entries.empty() && summary->start != entries.back().summary.end)) return std::nullopt;
    entries.push_back({place, std::move(*summary)});
  } while (!in.rest().empty());
  return entries;
}

WalSummary Total(const WalEntries& entries) {
  WalSummary total = entries.at(0).summary;
  for (const WalEntry& entry : std::span(entries).subspan(1)) total.Extend(entry.summary);
  return total;
}

Bytes WalBlock::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  WriteSummary(out, summary);
  for (const Frame& frame : frames) out.Raw(frame.bytes());
  return bytes;
}

std::optional<WalBlock> WalBlock::Parse(ByteView bytes) {
  ByteReader in(bytes);
  std::optional<WalSummary> summary = ReadSummary(in);
  if (!summary) return std::nullopt;
  WalBlock block{std::move(*summary)};
  Lsn end = block.summary.start;
  while (!in.rest().empty()) {
    std::optional<Frame> frame = Frame::Parse(in.rest());
    if (!frame) return std::nullopt;
    const FrameHeader& header = frame->header();
    if (header.kind != FrameKind::kLog || header.start > end || header.end <= end) return std::nullopt;
    end = header.end;
    in.Raw(frame->bytes().size());
    block.frames.push_back(std::move(*frame));
  }
  return end == block.summary.end ? std::optional(std::move(block)) : std::nullopt;
}

Bytes WalContext::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(layout.system_id);
  out.U32(layout.segment_bytes);
  out.U32(layout.page_bytes);
  out.U64(served_from);
  out.U32(timeline);
  out.Text(inventory);
  for (const auto& [number, history] : histories) {
    out.U32(number);
    out.Text(history);
  }
  return bytes;
}

std::optional<WalContext> WalContext::Parse(ByteView bytes) {
  ByteReader in(bytes);
  WalContext context{{in.U64(), in.U32(), in.U32()}, in.U64(), in.U32(), {}, in.Text()};
  while (!in.rest().empty()) context.histories.insert({in.U32(), in.Text()});
  const WalLayout& layout = context.layout;
  const bool sound = in.ok() && std::has_single_bit(layout.segment_bytes) &&
                     std::has_single_bit(layout.page_bytes) && layout.page_bytes >= 1024 &&
                     layout.page_bytes <= layout.segment_bytes;
  return sound ? std::optional(std::move(context)) : std::nullopt;
}

Result<WalContext> WalContext::Load(const Period& period, const ContextId& id) {
  const SealedReader reader = TRY(SealedReader::Open(period, ContextName(id)));
  std::optional<WalContext> context = Parse(TRY(reader.ReadTrailer()));
  if (!context) return reader.Malformed();
  return std::move(*context);
}

Result<WalContext> WalContext::LoadAny(const Period& period) {
  Result<WalContext> context = period.Damaged("contexts", "is empty");
  for (const ContextId& id : TRY(period.Contexts())) {
    if (!context) context = Load(period, id);
  }
  return context;
}

Result<std::optional<WalFile>> WalFile::Open(const Period& period, uint32_t number) {
  const std::string name = WalName(number);
  const auto finished = [&] { return period.disk().Exists(period.PathOf(name)); };
  // The mirror may finish the file at any moment.
  if (!finished() && period.disk().Exists(period.PathOf(name + kUnfinished))) {
    auto file = OpenUnfinished(period, name);
    if (!finished()) return file;
  }
  SealedReader reader = TRY(SealedReader::Open(period, name));
  std::optional<WalEntries> blocks = ParseEntries(TRY(reader.ReadTrailer()));
  if (!blocks) return reader.Malformed();
  return WalFile{std::move(reader), std::move(*blocks)};
}

Result<WalBlock> WalFile::Read(const WalEntry& block) const {
  std::optional<WalBlock> parsed = WalBlock::Parse(TRY(reader.Read(block.place)).content);
  if (!parsed || parsed->summary != block.summary) return reader.Malformed();
  return std::move(*parsed);
}

WalSummary WalFile::summary() const {
  WalSummary total = Total(blocks);
  total.bytes = reader.size();
  return total;
}

}  // namespace pgdiode::vault
