#include "link/wire/rights_pieces.h"

#include "codec/packing/pack_wal.h"

namespace pgdiode {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMaxReportBytes = 64 << 20;

Bytes Encode(const RightsReport& report) {
  Bytes plain;
  ByteWriter out(plain);
  Oid previous = 0;
  for (const auto& [securable, holders] : report) {
    out.U32(securable.database);
    out.U8(securable.kind);
    out.U32(securable.oid - std::exchange(previous, securable.oid));  // Steps repeat, so they pack well.
    out.U64(holders.at);
    out.U32(holders.rights.size());
    for (const Right& right : holders.rights) {
      out.U8(right.kind);
      out.U32(right.part);
      out.U32(right.role);
    }
  }
  return plain;
}

std::optional<RightsReport> Decode(ByteView plain) {
  RightsReport report;
  ByteReader in(plain);
  for (Oid oid = 0; !in.rest().empty();) {
    Holders& holders = report[{in.U32(), static_cast<Securable::Kind>(in.U8()), oid += in.U32()}];
    holders.at = in.U64();
    for (uint32_t left = in.U32(); left > 0 && in.ok(); --left)
      holders.rights.insert({static_cast<Right::Kind>(in.U8()), in.U32(), in.U32()});
  }
  return in.ok() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace

std::deque<Bytes> CutIntoPieces(const RightsReport& report) {
  const Bytes plain = Encode(report);
  const Bytes packed = PackPlain(plain);
  std::deque<Bytes> pieces;
  for (size_t at = 0; at < packed.size(); at += kMaxRightsPiece) {
    ByteWriter out(pieces.emplace_back());
    out.U8(kVersion);
    out.U32(plain.size());
    out.U32(Crc32c(packed));
    out.U32(at);
    out.Raw(ByteView(packed).subspan(at, std::min(kMaxRightsPiece, packed.size() - at)));
  }
  return pieces;
}

Bytes JoinPieces(const RightsReport& report) {
  Bytes bytes;
  for (const Bytes& piece : CutIntoPieces(report)) ByteWriter(bytes).Sized(piece);
  return bytes;
}

std::optional<RightsReport> ParseJoinedPieces(ByteView bytes) {
  RightsAssembler assembler;
  std::optional<RightsReport> report;
  for (ByteReader in(bytes); !report && in.ok() && !in.rest().empty();) report = assembler.Add(in.Sized());
  return report;
}

std::optional<RightsReport> RightsAssembler::Add(ByteView piece) {
  ByteReader in(piece);
  const uint8_t version = in.U8();
  const size_t size = in.U32();
  const uint32_t crc = in.U32();
  const size_t at = in.U32();
  if (!in.ok()) return std::nullopt;
  if (at == 0) packed_.clear();
  if (version != kVersion || at != packed_.size() || std::max(size, at) > kMaxReportBytes)
    return std::nullopt;
  ByteWriter(packed_).Raw(in.rest());
  if (Crc32c(packed_) != crc) return std::nullopt;
  const Result<Bytes> plain = UnpackWal(std::exchange(packed_, {}), 0, size);
  return plain ? Decode(*plain) : std::nullopt;
}

}  // namespace pgdiode
