#include "past/vault/earlier_histories.h"

namespace pgdiode::vault {
namespace {

// The first time after `time` at which the plant is known to have been in the cover's history: that of a
// commit, or of a beacon. `stop` is StopAt() for `time`.
Result<WallTime> FirstSeenAfter(const Cover& cover, WallTime time, Lsn stop) {
  WallTime first = WallTime::max();
  if (stop < cover.span.to_lsn) {
    if (const auto commit =
            TRY(NextCommit(*cover.wal, cover.layout, cover.wal_from, stop, cover.span.to_lsn)))
      first = *commit->committed;
  }
  return std::min(first, TRY(FirstBeaconAfter(*cover.wal, cover.clock.number, time)).value_or(first));
}

// Adds what is left of a cover that has times on both sides of `end`. If the WAL there is damaged, that is
// only the times after the file.
void AddAround(const Cover& cover, const PeriodEndTimes& end, std::vector<Cover>& covers) {
  const Result<StopPoint> stop = StopAt(cover, end.latest);
  // The earlier period has nothing that this one lacks.
  if (stop && stop->last_commit != WallTime() && stop->last_commit == end.last_commit)
    return covers.push_back(cover);
  const Result<WallTime> seen = stop ? FirstSeenAfter(cover, end.latest, stop->lsn) : Fail(stop.error());
  Cover before = cover;
  Cover after = cover;
  after.span.from =
      std::max(seen ? *seen : cover.wal->LatestTimeNear(end.latest, cover.clock.number), end.latest + 1us);
  if (stop) {
    before.span.to = std::max(stop->last_commit, cover.span.from);
    before.span.to_lsn = after.span.from_lsn = std::max(stop->lsn, cover.span.from_lsn);
    const auto has_those_times = [&](const Cover& other) {
      return other.span.period < cover.span.period && other.span.from <= before.span.from &&
             before.span.to <= other.span.to;
    };
    before.listed = before.span.from < before.span.to && std::ranges::none_of(covers, has_those_times);
    covers.push_back(std::move(before));
  }
  if (after.span.from <= after.span.to) covers.push_back(std::move(after));
}

}  // namespace

std::optional<PeriodEndTimes> EndOf(const PeriodWal& wal) {
  if (!wal.total() || wal.total()->clocks.back().latest() == WallTime()) return std::nullopt;
  const ClockStretch& last = wal.total()->clocks.back();
  return PeriodEndTimes{last.latest(), last.latest_commit};
}

// Whatever a later period committed before an earlier one ended counts as shared. So the fork lies between
// its last commit before that end and its first after, even if the earlier period no longer has that WAL.
Result<std::vector<Cover>> WithoutTimesOfOtherHistories(
    std::vector<Cover> covers, const std::vector<std::shared_ptr<PeriodWal>>& periods) {
  const auto cut = [&](const PeriodEndTimes& end, uint32_t from_period, uint32_t except = 0) {
    for (const Cover& cover : std::exchange(covers, {})) {
      if (cover.span.period >= from_period && cover.span.period != except && cover.span.from <= end.latest &&
          end.latest < cover.span.to) {
        AddAround(cover, end, covers);
      } else {
        covers.push_back(cover);
      }
    }
  };
  for (const std::shared_ptr<PeriodWal>& wal : periods) {
    const Period& period = wal->period();
    for (const PeriodEndTimes& end : TRY(period.EarlierEnds())) cut(end, period.number());
    // A branch may have ended before any other period.
    if (const std::optional<PeriodEndTimes> end = EndOf(*wal))
      cut(*end, period.is_branch() ? 0 : period.number(), period.number());
  }
  return covers;
}

}  // namespace pgdiode::vault
