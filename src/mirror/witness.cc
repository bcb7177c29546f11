#include "mirror/witness.h"

#include "pagestore/file_name.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxRuns = 64;

}  // namespace

uint32_t Piece::first_block() const { return FileName::Of(path).segment * kPagesPerSegment + first_page; }

RunEnds EndsOfRuns(const Branch& branch) {
  RunEnds ends;
  Lsn end = branch.tip.point.lsn;
  for (auto leg = branch.legs.rbegin(); leg != branch.legs.rend() && ends.size() < kMaxRuns; ++leg) {
    if (leg->from < end) ends.emplace(leg->run, std::exchange(end, leg->from));
  }
  return ends;
}

Lsn SharedTo(const RunEnds& one, const RunEnds& other) {
  Lsn shared = 0;
  for (const auto& [run, end] : one) {
    if (other.contains(run)) shared = std::max(shared, std::min(end, other.at(run)));
  }
  return shared;
}

Bytes Evidence::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(retracted);
  out.U64(lineage.copy);
  out.U64(lineage.built_at);
  out.U8(lineage.inherited);
  out.U8(history.size());
  for (const auto& [run, end] : history) {
    out.U64(run);
    out.U64(end);
  }
  reading.Write(out);
  out.Raw(AsBytes(mirror));
  return bytes;
}

std::optional<Evidence> Evidence::Parse(ByteView bytes) {
  ByteReader in(bytes);
  Evidence evidence{in.U8() != 0, {in.U64(), in.U64(), in.U8() != 0}};
  for (int left = in.U8(); left > 0; --left) evidence.history.insert({in.U64(), in.U64()});
  std::optional<PieceReading> reading = PieceReading::Read(in);
  if (!reading) return std::nullopt;
  evidence.reading = std::move(*reading);
  evidence.mirror = AsText(in.rest());
  return evidence;
}

}  // namespace pgdiode
