#include "past/vault/unseen_restarts.h"

#include <fmt/format.h>

#include "base/units.h"

namespace pgdiode::vault {
namespace {

// The first beacon that the cover has of the run with that context. The epoch if that came before the cover's
// stretch of the clock, and WallTime::max() if there is none.
Result<WallTime> FirstLook(const Cover& cover, const ContextId& context) {
  PeriodWal& wal = *cover.wal;
  Lsn from = context.from;
  const std::vector<ContextId> contexts = TRY(wal.period().Contexts());
  for (auto id = std::ranges::find(contexts.rbegin(), contexts.rend(), context);
       id != contexts.rend() && id->run == context.run; ++id)
    from = id->from;
  const ClockStretch clock = TRY(wal.BlockHolding(std::max(from, cover.wal_from))).clocks.back();
  std::optional<WallTime> look = TRY(FirstBeaconAfter(wal, clock.number, clock.quiet_until + kDisorder));
  if (clock.number < cover.clock.number)
    look = look ? WallTime() : TRY(FirstBeaconAfter(wal, cover.clock.number, WallTime(kDisorder)));
  return look.value_or(WallTime::max());
}

// Whether the primary restarted between its last commit and `limit`.
Result<bool> HasRestartBefore(const Cover& cover, Lsn limit) {
  bool restarts = false;
  for (bool commits = false; !commits && !restarts && limit > cover.wal_from;) {
    const Lsn from = std::max(TRY(cover.wal->BlockHolding(limit - 1)).record_end_before, cover.wal_from);
    CommitScanner scanner(cover.layout, from);
    TRY(cover.wal->Scan(scanner, std::exchange(limit, from), [&](const CommitScanner::Record& record) {
      commits |= record.committed.has_value();
      restarts = record.restarts || (restarts && !record.committed);
    }));
  }
  return restarts;
}

}  // namespace

Result<std::optional<WallTime>> EndOfUnseenRestart(const Cover& cover, WallTime time) {
  PeriodWal& wal = *cover.wal;
  const StopPoint stop = TRY(StopAt(cover, time));
  if (stop.last_commit == time || !TRY(HasRestartBefore(cover, stop.lsn))) return std::nullopt;

  // The run that has the next beacon may have watched, and so may the one that has the next commit.
  std::vector<ContextId> witnesses;
  WallTime seen = WallTime::max();
  if (const auto block = TRY(FirstBlockWithBeaconAfter(wal, cover.clock.number, time - 1us)))
    witnesses.push_back(block->context);
  if (stop.lsn < cover.span.to_lsn) {
    if (const auto commit = TRY(NextCommit(wal, cover.layout, cover.wal_from, stop.lsn, cover.span.to_lsn))) {
      seen = *commit->committed;
      witnesses.push_back(TRY(wal.BlockHolding(commit->end - 1)).context);
    }
  }
  for (const ContextId& witness : witnesses) seen = std::min(seen, TRY(FirstLook(cover, witness)));
  if (seen <= time) return std::nullopt;
  return std::min(seen, cover.span.to + 1us);
}

RestoreRefusal RefuseUnseenRestart(WallTime time, Lsn stop, WallTime until) {
  const WallTime after = std::chrono::ceil<std::chrono::milliseconds>(until);
  return {
      RestoreRefusal::kAmbiguous,
      {fmt::format("{} cannot be restored: the primary restarted while no sender was heard, so it may have "
                   "had other rows then, and have been restored from a backup since",
                   FormatTime(time)),
       fmt::format("if the plant was only down, position {} has its rows, so restore that. Times are known "
                   "again from {}",
                   FormatLsn(stop), FormatTime(after))},
      std::nullopt,
      after};
}

}  // namespace pgdiode::vault
