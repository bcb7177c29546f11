#include "sender/reissue.h"

namespace pgdiode {
namespace {

constexpr uint64_t kMostWal = 512 << 20;  // Under a second's work, for which the primary is not read.
constexpr uint64_t kQuotaPerWal = 4;      // No more may wait for the link.

}  // namespace

std::optional<Leftovers> Leftovers::Find(const Shipyard& yard, RunId run, const Interval& wal) {
  if (wal.lower() >= wal.upper() || length(wal) > std::min(kMostWal, yard.quota / kQuotaPerWal) ||
      ReachFrom(yard.spool.Held(run), wal.lower()) != wal.upper()) {
    return std::nullopt;
  }
  Spool::Cursor cursor;
  const auto first = yard.spool.Read(run, wal.lower(), cursor).value_or(std::nullopt);
  return first ? std::optional(Leftovers{run, first->header().start, wal.upper()}) : std::nullopt;
}

Result<Frame> SignAgain(const Shipyard& yard, const Frame& frame, RunWriter& writer, WallTime wall) {
  // Whoever can write to the disk must not get a signature for it.
  if (!frame.SignedBy(yard.signer.verifier()))
    return Fail(fmt::format("the spool has lost the frame at {}", FormatLsn(frame.header().start)));
  const FrameBody body(frame);
  if (!writer.Fits(body)) return Fail("the frames of an earlier run no longer fit");
  FrameHeader header = frame.header();
  header.time = wall;
  return writer.Sign(header, body);
}

Result<> Leftovers::Reissue(const Shipyard& yard, RunWriter& writer, Instant now, WallTime wall) const {
  Spool::Cursor cursor;
  for (Lsn at = start; at < end;) {
    const auto frame = TRY(yard.spool.Read(run, at, cursor));
    if (!frame || frame->header().start != at)
      return Fail(fmt::format("the spool has lost the frame at {}", FormatLsn(at)));
    if (!yard.frame_fits()) return Fail("the frames of the last run no longer fit");
    TRY(yard.Ship(TRY(SignAgain(yard, *frame, writer, wall)), now));
    at = frame->header().end;
  }
  return {};
}

}  // namespace pgdiode
