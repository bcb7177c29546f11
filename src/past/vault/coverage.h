// Which moments a period can restore, and where each lies in its WAL.
#pragma once

#include "past/vault/period_wal.h"

namespace pgdiode::vault {

// The part of one ClockStretch that has a snapshot before it, and all the WAL in between.
struct Cover {
  VaultSpan span;
  ClockStretch clock;
  // Before this, the mirror was serving another period, if any. So that one goes first.
  WallTime certain_from;
  std::shared_ptr<PeriodWal> wal;
  WalLayout layout;
  Lsn wal_from = 0;       // The first byte of the segment in which its first snapshot starts.
  Lsn consistent_at = 0;  // Of that snapshot.

  // What stands in for a first snapshot, if the period's own comes later: the database of an earlier period.
  struct Stem {
    std::shared_ptr<const Cover> cover;
    Lsn at = 0;
    // It leads from there over a gap. Without one, the two periods are one history up to there.
    std::optional<SnapshotId> patch;
  };
  std::optional<Stem> stem;
  // Not if it ends at a fork and adds no time worth naming. The next span then lists its positions.
  bool listed = true;

  bool is_of_branch() const { return wal->period().is_branch(); }
};

// A gap can hide a fork. Only a patch's digests show that, once it is laid over the files.
enum class Patches { kAny, kKnownToFit };

// With `vouched`, only WAL that the keys vouch for counts. `earlier` are the covers of the periods before.
Result<std::vector<Cover>> FindCovers(const std::shared_ptr<PeriodWal>& wal, bool vouched, Trust trust,
                                      const std::vector<Cover>& earlier = {},
                                      Patches patches = Patches::kAny);

// A time that the plant's clock leapt over means the moment of the leap, unless the clock has been set back
// since, so that the time may yet come. This takes the latter out. `covers` are those of all periods.
void ForgetUndoneLeaps(std::vector<Cover>& covers);

// The first commit that ends after `from` and by `end`. `wal` must have the page that holds `floor`, and all
// after it.
Result<std::optional<CommitScanner::Record>> NextCommit(PeriodWal& wal, const WalLayout& layout, Lsn floor,
                                                        Lsn from, Lsn end);

// The plant's time in the first beacon that the period has noted after `time` in that ClockStretch.
Result<std::optional<WallTime>> FirstBeaconAfter(PeriodWal& wal, uint32_t stretch, WallTime time);
Result<std::optional<WalSummary>> FirstBlockWithBeaconAfter(PeriodWal& wal, uint32_t stretch, WallTime time);

struct StopPoint {
  Lsn lsn = 0;           // The end of a record.
  WallTime last_commit;  // In its stretch. The epoch if there is none.

  bool operator==(const StopPoint&) const = default;
};
// Both take a target within the cover's span. For a time, the next record is the first later commit, if any
// is.
Result<StopPoint> StopAt(const Cover& cover, WallTime time);
Result<StopPoint> StopAt(const Cover& cover, Lsn lsn);
// A step back of under kDisorder begins no stretch. If the WAL after StopAt()'s `first` proves one that made
// `time` occur again, this is the end of the last commit by its second occurrence.
std::optional<Lsn> SecondOccurrence(const Cover& cover, WallTime time, Lsn first);
// Where a restore of `time` stops, given StopAt()'s `limit`: at the end of the last transaction that had
// ended by then. Later records may be from after that time, and some act before their commit, as those of
// DROP DATABASE do. It is never before the cover's first snapshot is consistent.
Result<Lsn> EndOfLastTransaction(const Cover& cover, WallTime time, Lsn limit);

}  // namespace pgdiode::vault
