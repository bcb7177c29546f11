#include "past/keeper/late_wal.h"

#include <boost/range/adaptor/reversed.hpp>

#include "link/spool/backfill_run.h"
#include "past/keeper/period_ends.h"
#include "past/vault/coverage.h"

namespace pgdiode {
namespace {

// The end of the first commit from the start of its first snapshot on. An earlier period that has that commit
// leaves no moment between the two.
Result<Lsn> FirstOwnCommit(vault::PeriodWal& wal, const WalLayout& layout) {
  const vault::WalSummary& total = *wal.total();
  const std::vector<SnapshotId> snapshots = TRY(wal.period().SnapshotsAndPatches());
  const Lsn from = snapshots.empty() ? total.start : std::max(total.start, snapshots.front().start);
  const auto commit = TRY(vault::NextCommit(wal, layout, total.start, from, total.end));
  return commit ? commit->end : total.end;
}

// A crash can leave a period in a free number with only the frames of the one before. The abandoned history
// would then continue it, and the one that it was begun for would have no place.
Result<> RemoveFalseStarts(const vault::Store& store) {
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store));
  for (size_t i = 1; i + 1 < periods.size(); ++i) {
    const vault::Period& before = periods[i - 1];
    const vault::Period& period = periods[i];
    if (period.number() != before.number() + 1 || !before.LeavesNumberFree() ||
        !TRY(period.WalReceipts()).empty() || !TRY(period.SnapshotsAndPatches()).empty())
      continue;
    const auto wal = TRY(vault::PeriodWal::Open(period));
    const auto earlier = TRY(vault::PeriodWal::Open(before));
    const std::optional<vault::WalSummary>& total = wal->total();
    if (wal->CheckUnbroken() &&
        (!total || earlier->SharesHistory(total->context.run, total->end).value_or(false)))
      TRY(store.disk->Remove(store.directory / period.name()));
  }
  return {};
}

}  // namespace

// The sender may have been restarted since the fork.
bool LateWal::Ended::LeadsToNext(const RunSummary& log, const Outlook& outlook) const {
  const WallTime fork = outlook.heard ? outlook.heard->beacon.forked_at : WallTime();
  const bool since_fork = cut_at < fork && fork <= next_cut_at && log.facts.time >= fork;
  return log.run != run && (log.run == next_run || (since_fork && !IsBackfillRun(log.run)));
}

Lsn LateWal::Ended::LimitOf(RunId log) const {
  Lsn limit = UINT64_MAX;
  for (const Later& part : later) {
    if (part.run == log && part.end > wal.upper()) limit = std::min(limit, part.needed_until);
  }
  return limit;
}

Result<std::vector<Frame>> LateWal::Ended::FramesFrom(Lsn at, const RunSummary& log, const FetchWal& fetch) {
  std::vector<Frame> none;
  if (!Holds(log.held, at) || refuted.contains({log.run, at})) return none;
  Result<std::vector<Frame>> frames = fetch(log.run, at, at + 1);
  if (!frames) return none;
  if (log.run == run) return frames;
  const std::optional<PeriodEnd> joint = TRY(PeriodEnd::Of(period, at));
  if (joint && TRY(joint->LeadsTo(frames->front()))) return frames;
  refuted.emplace(log.run, at);
  return none;
}

// A period that only empty ones follow may be the last again, once those have been removed.
Result<std::vector<LateWal::Ended>> LateWal::Survey() const {
  const std::vector<vault::Period> periods = TRY(vault::Period::List(store_));
  std::vector<Ended> ended;
  std::vector<Later> later;
  std::shared_ptr<vault::PeriodWal> next;
  const auto add = [&](const vault::Period& period) -> Result<> {
    const auto wal = TRY(vault::PeriodWal::Open(period));
    if (!wal->total()) return {};
    const vault::WalSummary& total = *wal->total();
    const WalLayout layout = TRY(vault::WalContext::LoadAny(period)).layout;
    if (next) {
      const FrameHeader first = TRY(next->FrameHolding(next->total()->start))->header();
      const bool is_free = period.LeavesNumberFree() && next->period().number() > period.number() + 1;
      ended.insert(ended.begin(), {period, layout, Interval(total.start, total.end), total.context.run,
                                   TRY(wal->FrameHolding(total.end - 1))->header().time,
                                   first.place.segment.run, first.time, is_free, later});
    }
    const Lsn needed_until = TRY(FirstOwnCommit(*wal, layout));
    const std::vector<vault::ContextId> contexts = TRY(period.Contexts());
    for (size_t i = 0; i < contexts.size(); ++i)
      later.push_back(
          {contexts[i].run, i + 1 < contexts.size() ? contexts[i + 1].from : total.end, needed_until});
    next = wal;
    return {};
  };
  if (periods.size() < 2) return ended;
  // Damage has its own warning. Without that period, nothing says how far the earlier ones should grow.
  for (const vault::Period& period : boost::adaptors::reverse(periods)) {
    const Result<> added = add(period);
    if (!added && !IsDamage(added.error())) return Fail(added.error());
    if (!added) break;
  }
  return ended;
}

Result<LateWal::Opened> LateWal::BranchOff(Ended& ended, const RunSummary& log, const FetchWal& fetch,
                                           const vault::KeeperTime& now) {
  std::shared_ptr<vault::PeriodWal> wal;
  Lsn joint = 0;
  std::vector<Frame> frames;
  // The last stretch that joins it, since an earlier one ends before the fork.
  for (const Interval& stretch : boost::adaptors::reverse(log.held)) {
    const Lsn from = std::max(stretch.lower(), ended.wal.lower() + 1);
    if (from > ended.wal.upper() || ended.apart.contains({log.run, from})) continue;
    wal = TRY(vault::PeriodWal::Open(ended.period));
    joint = TRY(wal->FrameHolding(from - 1))->header().end;
    frames = TRY(ended.FramesFrom(joint, log, fetch));
    // The proof needs a commit.
    if (frames.empty() && ended.refuted.contains({log.run, joint}) && joint < ended.wal.upper()) {
      const auto commit =
          TRY(vault::NextCommit(*wal, ended.layout, ended.wal.lower(), joint, ended.wal.upper()));
      if (commit) joint = TRY(wal->FrameHolding(commit->end - 1))->header().end;
      frames = TRY(ended.FramesFrom(joint, log, fetch));
    }
    if (!frames.empty()) break;
    if (ended.refuted.contains({log.run, joint})) ended.apart.emplace(log.run, from);
  }
  if (frames.empty()) return Opened();
  return Opened{TRY(BeginWithStem(TRY(ended.period.CreateInFreeNumber()), *wal, joint, now)),
                std::move(frames)};
}

Result<LateWal::Opened> LateWal::Resume(Ended& ended, const RunSummary& log, const FetchWal& fetch) {
  const Lsn end = ended.wal.upper();
  // A history that the plant has left would continue a period that has yet to reach the fork.
  if (log.run != ended.run && log.facts.time < ended.cut_at) return Opened();
  std::vector<Frame> frames = TRY(ended.FramesFrom(end, log, fetch));
  if (frames.empty()) return Opened();
  if (auto writer = TRY(ResumeAt(ended.period, end))) return Opened{std::move(writer), std::move(frames)};
  ended.refuted.emplace(log.run, end);
  return Opened();
}

// After a failure, only the disk says what has been stored.
Result<std::optional<std::string>> LateWal::Step(const Outlook& outlook, const FetchWal& fetch,
                                                 const vault::KeeperTime& now) {
  Result<std::optional<std::string>> stored = Store(outlook, fetch, now);
  if (!stored) Forget();
  return stored;
}

Result<std::optional<std::string>> LateWal::Store(const Outlook& outlook, const FetchWal& fetch,
                                                  const vault::KeeperTime& now) {
  if (!ended_) {
    TRY(RemoveFalseStarts(store_));
    ended_ = TRY(Survey());
  }
  if (ended_->empty() || outlook.plants == Plants::kTwo) return std::nullopt;
  std::vector<RunSummary> logs = outlook.catalog.runs;
  std::erase_if(logs, [&](const RunSummary& run) {
    return run.facts.is_copy || run.held.empty() || outlook.shunned.contains(run.run);
  });
  std::optional<Error> unreadable;  // It must not hold up the other periods.
  for (Ended& ended : *ended_) {
    // At a fork, the history that the plant left first comes first.
    std::ranges::sort(logs, {},
                      [&](const RunSummary& log) { return std::pair(log.run != ended.run, log.facts.time); });
    for (const RunSummary& log : logs) {
      const Lsn limit = ended.LimitOf(log.run);
      const bool branches = ended.number_is_free && ended.LeadsToNext(log, outlook);
      if (log.facts.system_id != ended.layout.system_id || (!branches && ended.wal.upper() >= limit))
        continue;
      Result<Opened> opened = branches ? BranchOff(ended, log, fetch, now) : Resume(ended, log, fetch);
      if (!opened && IsDamage(opened.error())) {
        if (opened.error().code == kVaultUnreadable) unreadable = opened.error();
        continue;
      }
      auto [writer, frames] = TRY(std::move(opened));
      if (!writer) continue;

      const Path receipt = ended.period.PathOf(vault::kFreeNumberReceipt);
      Forget();
      const Lsn goal = std::min(ReachFrom(log.held, writer->end()), limit);
      std::string stored = TRY(AddLateWal(*writer, std::move(frames), goal, fetch, now));
      if (branches) TRY(store_.disk->Remove(receipt));  // From now on, the loss of that period must show.
      return stored;
    }
  }
  if (unreadable) return Fail(*unreadable);
  return std::nullopt;
}

}  // namespace pgdiode
