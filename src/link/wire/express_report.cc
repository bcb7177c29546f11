#include "link/wire/express_report.h"

namespace pgdiode {
namespace {

constexpr std::string_view kPurpose = "pgdiode express report";

}  // namespace

Bytes ExpressReport::Sign(const Signer& signer) const {
  Bytes message;
  ByteWriter out(message);
  out.U64(name.run);
  out.U32(name.number);
  out.Raw(JoinPieces(entries));
  signer.Sign(kPurpose, message);
  Bytes bytes;
  ByteWriter(bytes).Sized(message);
  return bytes;
}

std::optional<ExpressReport> ExpressReport::Parse(ByteView bytes, const Verifier& verifier) {
  const ByteView message = ByteReader(bytes).Sized();
  if (!verifier.Verify(kPurpose, message)) return std::nullopt;
  ByteReader in(message.first(message.size() - kSignatureSize));
  const SegmentId name{in.U64(), in.U32()};
  std::optional<RightsReport> entries = ParseJoinedPieces(in.rest());
  if (!in.ok() || !entries) return std::nullopt;
  return ExpressReport{name, std::move(*entries)};
}

}  // namespace pgdiode
