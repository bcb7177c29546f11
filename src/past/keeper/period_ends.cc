#include "past/keeper/period_ends.h"

#include "mirror/branch.h"
#include "past/vault/period_wal.h"

namespace pgdiode {

Result<std::optional<PeriodEnd>> PeriodEnd::Of(const vault::Period& period, Lsn end) {
  const auto wal = TRY(vault::PeriodWal::Open(period));
  const WalLayout layout = TRY(wal->ContextAt(end - 1)).layout;
  const Lsn start = layout.SegmentStart(end - 1);
  PeriodEnd found{layout, {layout, start, TRY(wal->FrameHolding(start))->header().digest.previous}};
  while (found.hasher.position() < end) {
    const auto frame = TRY(wal->FrameHolding(found.hasher.position()));
    if (Continue(found.hasher, found.timeline, frame->header(), TRY(frame->Open())) == Kinship::kDiffers)
      return std::nullopt;
    found.timeline = frame->header().timeline;
  }
  return found;
}

Result<bool> PeriodEnd::LeadsTo(const Frame& frame) const {
  LogHasher next = hasher;
  return frame.header().system_id == layout.system_id &&
         Continue(next, timeline, frame.header(), TRY(frame.Open())) == Kinship::kSame;
}

Result<WallTime> TimeOfFirstFrame(const vault::Period& period) {
  const auto wal = TRY(vault::PeriodWal::Open(period));
  if (wal->held().empty()) return WallTime();
  return TRY(wal->FrameHolding(wal->held().begin()->lower()))->header().time;
}

}  // namespace pgdiode
