#include "past/vault/coverage.h"

#include <boost/range/adaptor/reversed.hpp>

#include "link/wire/copy_basis.h"
#include "past/vault/signed_copy.h"
#include "pgformat/decoded_record.h"

namespace pgdiode::vault {
namespace {

// Reads a block up to `limit`, or up to its first commit after `time`.
Result<StopPoint> ScanBlock(const Cover& cover, const WalSummary& block, Lsn limit, WallTime time) {
  const bool continues = block.clocks.front().number == cover.clock.number;
  StopPoint stop{std::max(continues ? block.record_end_before : cover.clock.from, cover.wal_from),
                 continues ? block.commit_before : WallTime()};
  CommitScanner scanner(cover.layout, stop.lsn);
  bool passed = false;
  TRY(cover.wal->Scan(scanner, std::min(limit, block.end), [&](const CommitScanner::Record& record) {
    if (passed || !record.committed) return;
    passed = *record.committed > time;
    stop.lsn = record.after;
    if (!passed) stop.last_commit = std::max(stop.last_commit, *record.committed);
  }));
  if (!passed) stop.lsn = scanner.record_end();
  return stop;
}

// The first time at which all commits up to `lsn` had been made. If the WAL there is damaged, a later time
// will do.
WallTime TimeAfter(const Cover& cover, Lsn lsn) {
  if (lsn <= cover.clock.from) return cover.clock.earliest;
  const Result<StopPoint> stop = StopAt(cover, lsn);
  const WallTime time = stop ? stop->last_commit : cover.wal->LatestCommitNear(lsn, cover.clock.number);
  return std::max(time, cover.clock.earliest);
}

bool IsOfSharedCatalog(ByteView record) {
  DecodedRecord decoded;
  const BlockReference* block = decoded.Decode(record, {}) ? decoded.Find(0) : nullptr;
  return block != nullptr && block->relation[0] == pg::kGlobalTablespaceOid;
}

// Whether the first snapshot shows work that the plant did after its last commit. DROP DATABASE marks its row
// in place, deletes it, and removes the files, all before it commits. A vacuum does only the first.
Result<bool> BeginsWithinADrop(const Cover& cover) {
  bool within = false;
  bool marked = false;
  const auto note = [&](const WalRecord& record, ByteView whole) {
    const RecordHeader header{.info = record.info, .rmid = record.rmid};
    if (header.Commits()) within = marked = false;
    within |= record.rmid == pg::kRmDbaseId;
    if (record.rmid != pg::kRmHeapId || !IsOfSharedCatalog(whole)) return;
    const int operation = record.info & pg::kXlogHeapOpmask;
    within |= marked && operation == pg::kXlogHeapDelete;
    marked |= operation == pg::kXlogHeapInplace;
    within |= marked && record.end == cover.consistent_at;
  };
  Lsn from = cover.consistent_at;
  for (bool commits = false; !commits && from > cover.wal_from;) {
    const Lsn until = from;
    from = std::max(TRY(cover.wal->BlockHolding(until - 1)).record_end_before, cover.wal_from);
    CommitScanner scanner(cover.layout, from);
    TRY(cover.wal->Scan(scanner, until,
                        [&](const auto& record) { commits |= record.committed.has_value(); }));
  }
  TRY(cover.wal->ForEachRecord(from, cover.consistent_at, note));
  return within;
}

// Of the first commit after the first snapshot. WallTime::max() if there is none yet.
Result<WallTime> TimeOfNextCommit(const Cover& cover) {
  if (cover.consistent_at >= cover.span.to_lsn) return WallTime::max();
  const auto commit =
      TRY(NextCommit(*cover.wal, cover.layout, cover.wal_from, cover.consistent_at, cover.span.to_lsn));
  return commit ? *commit->committed : WallTime::max();
}

// Two periods that have one commit, to the microsecond, are one history up to there.
Result<std::optional<Cover>> BeginAtSharedCommit(Cover cover, const Cover& earlier) {
  const Lsn from = std::max(cover.wal_from, earlier.span.from_lsn);
  const Lsn end = std::min(cover.consistent_at - 1, earlier.span.to_lsn);
  if (from >= end) return std::nullopt;
  const auto ours = TRY(NextCommit(*cover.wal, cover.layout, cover.wal_from, from, end));
  if (!ours) return std::nullopt;
  const auto theirs = TRY(NextCommit(*earlier.wal, cover.layout, earlier.wal_from, ours->end - 1, ours->end));
  if (!theirs || theirs->committed != ours->committed) return std::nullopt;
  cover.consistent_at = ours->end;
  cover.stem = {std::make_shared<const Cover>(earlier), ours->end};
  return cover;
}

// Should the earlier period be of another history, the patch's digests fail the restore.
Result<std::optional<Cover>> BeginAtPatch(Cover cover, const Cover& earlier, const SnapshotId& patch) {
  if (cover.layout.SegmentStart(patch.start) < cover.wal_from || patch.consistent_at >= cover.consistent_at ||
      earlier.span.from_lsn > patch.start)
    return std::nullopt;
  const Lsn since = CopyBasis::Of(TRY(FirstCopyFrame(cover.wal->period(), patch)).header()).since;
  const Lsn at =
      earlier.span.to_lsn <= patch.start ? earlier.span.to_lsn : TRY(StopAt(earlier, patch.start)).lsn;
  if (at < since) return std::nullopt;
  cover.wal_from = cover.layout.SegmentStart(patch.start);
  cover.consistent_at = patch.consistent_at;
  cover.stem = {std::make_shared<const Cover>(earlier), at, patch};
  return cover;
}

// Whether the gap between the two hides no fork. One run is one history.
Result<bool> IsKnownToLeadTo(const Cover& earlier, const Cover& later) {
  const Period& period = later.wal->period();
  if (earlier.span.period + 1 == period.number() && period.disk().Exists(period.PathOf(kPatchFitsReceipt)))
    return true;
  return TRY(earlier.wal->BlockHolding(earlier.span.to_lsn - 1)).context.run ==
         TRY(later.wal->BlockHolding(later.wal_from)).context.run;
}

// `cover` has all its WAL from `wal_from` on, and no snapshot until `consistent_at`. Damage to an earlier
// period must not take this one with it.
std::optional<Cover> BeginEarlier(const Cover& cover, const std::vector<Cover>& earlier,
                                  const std::vector<SnapshotId>& stored, Patches patches) {
  std::optional<Cover> earliest;
  for (const Cover& other : boost::adaptors::reverse(earlier)) {
    if (other.layout != cover.layout) continue;
    if (auto begun = BeginAtSharedCommit(cover, other).value_or(std::nullopt)) {
      if (!cover.is_of_branch()) return begun;
      // A branch may also lead up to a period that began after it.
      if (!earliest || begun->consistent_at <= earliest->consistent_at) earliest = std::move(begun);
    }
    if (patches == Patches::kKnownToFit && !IsKnownToLeadTo(other, cover).value_or(false)) continue;
    for (const SnapshotId& id : stored) {
      if (auto begun = id.patch ? BeginAtPatch(cover, other, id).value_or(std::nullopt) : std::nullopt)
        return begun;
    }
  }
  return earliest;
}

// Narrows a cover, which has all but its times, to the stretch's times. False if none is left.
bool SetTimes(Cover& cover, Lsn served_from, bool cut_short) {
  VaultSpan& span = cover.span;
  if (span.from_lsn > span.to_lsn || cover.clock.latest() == WallTime()) return false;
  span.from = TimeAfter(cover, span.from_lsn);
  // A restore that needs damaged WAL will name it.
  if (span.from_lsn == cover.consistent_at && BeginsWithinADrop(cover).value_or(false))
    span.from = std::max(span.from, TimeOfNextCommit(cover).value_or(span.from));
  span.to = cut_short ? StopAt(cover, span.to_lsn).value_or(StopPoint()).last_commit : cover.clock.latest();
  cover.certain_from = served_from <= span.from_lsn ? span.from
                       : served_from <= span.to_lsn ? TimeAfter(cover, served_from)
                                                    : WallTime::max();
  return span.from <= span.to;
}

}  // namespace

Result<std::optional<CommitScanner::Record>> NextCommit(PeriodWal& wal, const WalLayout& layout, Lsn floor,
                                                        Lsn from, Lsn end) {
  std::optional<CommitScanner::Record> commit;
  CommitScanner scanner(layout, std::max(TRY(wal.BlockHolding(from)).record_end_before, floor));
  while (!commit && scanner.position() < end) {
    TRY(wal.Scan(scanner, std::min(scanner.position() + CopyPiece::kBytes, end), [&](const auto& record) {
      if (!commit && record.committed && record.end > from) commit = record;
    }));
  }
  return commit;
}

// A stretch is quiet until kDisorder before its last beacon.
Result<std::optional<WalSummary>> FirstBlockWithBeaconAfter(PeriodWal& wal, uint32_t stretch, WallTime time) {
  const std::optional<WalSummary> block = TRY(wal.FindBlock([&](const WalSummary& summary) {
    const ClockStretch& last = summary.clocks.back();
    return std::pair(last.number, last.quiet_until + kDisorder) > std::pair(stretch, time);
  }));
  const auto has_one = [&](const ClockStretch& clock) {
    return clock.number == stretch && clock.quiet_until + kDisorder > time;
  };
  return block && std::ranges::any_of(block->clocks, has_one) ? block : std::nullopt;
}

Result<std::optional<WallTime>> FirstBeaconAfter(PeriodWal& wal, uint32_t stretch, WallTime time) {
  const std::optional<WalSummary> block = TRY(FirstBlockWithBeaconAfter(wal, stretch, time));
  if (!block) return std::nullopt;
  return std::ranges::find(block->clocks, stretch, &ClockStretch::number)->quiet_until + kDisorder;
}

Result<std::vector<Cover>> FindCovers(const std::shared_ptr<PeriodWal>& wal, bool vouched, Trust trust,
                                      const std::vector<Cover>& earlier, Patches patches) {
  const Period& period = wal->period();
  const std::vector<SnapshotId> snapshots = TRY(period.SnapshotsAndPatches());
  std::vector<Cover> covers;
  if (!wal->total() || (snapshots.empty() && earlier.empty())) return covers;
  const std::vector<ContextId> contexts = TRY(period.Contexts());
  const Result<WalContext> loaded = WalContext::LoadAny(period);
  if (!loaded && IsDamage(loaded.error())) return covers;  // Other periods still count.
  const WalContext context = TRY(loaded);
  const WalLayout& layout = context.layout;
  Intervals usable = wal->held();
  if (vouched) usable &= wal->keys().VouchedWal(contexts, layout.system_id);

  for (const Interval& range : usable) {
    const auto first = std::ranges::find_if(snapshots, [&](const SnapshotId& snapshot) {
      // A restore that needs one that cannot be read will name it.
      return !snapshot.patch && layout.SegmentStart(snapshot.start) >= range.lower() &&
             (trust == Trust::kAny || IsProven(period, snapshot).value_or(true));
    });
    const WalSummary known = wal->KnownAt(range.upper());
    const Lsn end = std::min(range.upper(), known.record_end);
    const bool has_snapshot = first != snapshots.end();
    // Before its own first snapshot, a period gives way to an earlier one.
    const Lsn served_from = std::max(context.served_from, has_snapshot ? first->consistent_at : 0);
    Cover whole{.wal = wal,
                .layout = layout,
                .wal_from = layout.SegmentStart(range.lower() + layout.segment_bytes - 1),
                .consistent_at = has_snapshot ? std::min(first->consistent_at, end + 1) : end + 1};
    if (std::optional<Cover> begun = BeginEarlier(whole, earlier, snapshots, patches)) {
      whole = std::move(*begun);
    } else if (has_snapshot) {
      whole.wal_from = layout.SegmentStart(first->start);
    } else {
      continue;
    }
    for (size_t i = 0; i < known.clocks.size(); ++i) {
      Cover cover = whole;
      cover.clock = known.clocks[i];
      const Lsn next = i + 1 < known.clocks.size() ? known.clocks[i + 1].from : known.record_end;
      cover.span = {
          period.number(), {}, {}, std::max(cover.clock.from, whole.consistent_at), std::min(next, end)};
      if (SetTimes(cover, served_from, end < next)) covers.push_back(std::move(cover));
    }
  }
  return covers;
}

void ForgetUndoneLeaps(std::vector<Cover>& covers) {
  WallTime earliest_later = WallTime::max();
  for (Cover& cover : boost::adaptors::reverse(covers)) {
    const WallTime seen_from = std::max(cover.span.from, cover.clock.first_seen);
    if (earliest_later < seen_from) cover.span.from = std::min(seen_from, cover.span.to);
    earliest_later = std::min(earliest_later, seen_from);
  }
}

Result<StopPoint> StopAt(const Cover& cover, WallTime time) {
  const auto has_later_commit = [&](const WalSummary& summary) {
    const ClockStretch& last = summary.clocks.back();
    return std::pair(last.number, last.latest_commit) > std::pair(cover.clock.number, time);
  };
  const std::optional<WalSummary> block = TRY(cover.wal->FindBlock(has_later_commit, cover.span.to_lsn));
  return block ? ScanBlock(cover, *block, cover.span.to_lsn, time) : StopAt(cover, cover.span.to_lsn);
}

Result<StopPoint> StopAt(const Cover& cover, Lsn lsn) {
  return ScanBlock(cover, TRY(cover.wal->BlockHolding(lsn - 1)), lsn, WallTime::max());
}

// A transaction reads the clock after it has written its other records. So if one of those follows a commit
// from after `time`, its own commit is from after `time` too, however slow it is, unless the clock went back.
std::optional<Lsn> SecondOccurrence(const Cover& cover, WallTime time, Lsn first) {
  WallTime latest;
  std::set<uint32_t> wrote_later;
  std::optional<Lsn> second;
  const auto note = [&](const CommitScanner::Record& record) {
    if (record.committed) {
      if (*record.committed <= time && (second || wrote_later.contains(record.xid))) second = record.end;
      latest = std::max(latest, *record.committed);
    } else if (latest > time && record.xid != 0) {
      wrote_later.insert(record.xid);
    }
  };
  constexpr Lsn kStepBytes = 1 << 20;
  CommitScanner scanner(cover.layout, first);
  while (latest <= time + kDisorder && scanner.position() < cover.span.to_lsn) {
    // Damage to later WAL must not take this moment with it.
    if (!cover.wal->Scan(scanner, std::min(scanner.position() + kStepBytes, cover.span.to_lsn), note)) break;
  }
  return second;
}

Result<Lsn> EndOfLastTransaction(const Cover& cover, WallTime time, Lsn limit) {
  std::optional<Lsn> end;
  const auto note = [&](const CommitScanner::Record& record) {
    if (record.committed || (record.ended && *record.ended <= time) || record.after < cover.consistent_at)
      end = record.end;
  };
  while (!end && limit > cover.consistent_at) {
    const Lsn from = std::max(TRY(cover.wal->BlockHolding(limit - 1)).record_end_before, cover.wal_from);
    CommitScanner scanner(cover.layout, from, SIZE_MAX);
    TRY(cover.wal->Scan(scanner, std::exchange(limit, from), note));
  }
  return end.value_or(limit);
}

}  // namespace pgdiode::vault
