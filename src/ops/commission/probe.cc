#include "ops/commission/probe.h"

#include "base/result.h"

namespace pgdiode {
namespace {

constexpr std::string_view kMagic = "pgdiode linktest 1";
constexpr size_t kChecksumSize = 4;

}  // namespace

void Probe::Stamp(MutableBytes datagram) const {
  Bytes fields;
  ByteWriter out(fields);
  out.Raw(AsBytes(kMagic));
  out.U64(test);
  out.U64(number);
  out.U8(step);
  out.U32(payload);
  out.Span(sent);
  out.Span(length);
  CHECK(datagram.size() >= kChecksumSize + fields.size());
  std::ranges::copy(fields, datagram.begin() + kChecksumSize);
  fields.clear();
  out.U32(Crc32c(datagram.subspan(kChecksumSize)));
  std::ranges::copy(fields, datagram.begin());
}

std::optional<Probe> Probe::Parse(ByteView datagram) {
  ByteReader in(datagram);
  const uint32_t checksum = in.U32();
  if (checksum != Crc32c(in.rest()) || AsText(in.Raw(kMagic.size())) != kMagic) return std::nullopt;
  const Probe probe{in.U64(), in.U64(), in.U8(), in.U32(), in.Span(), in.Span()};
  if (!in.ok() || probe.sent > probe.length) return std::nullopt;
  return probe;
}

}  // namespace pgdiode
