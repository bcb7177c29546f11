#include "past/vault/coverage.h"

#include <boost/range/adaptor/reversed.hpp>

#include "past/vault/snapshot_format.h"
#include "pgformat/decoded_record.h"

namespace pgdiode::vault {
namespace {

Intervals VouchedWal(const std::vector<ContextId>& contexts, uint64_t system_id, const Verifier& verifier) {
  Intervals vouched;
  for (size_t i = 0; i < contexts.size(); ++i) {
    const std::optional<Verifier::Key> key = verifier.Find(contexts[i].key);
    if (!key) continue;
    Extent end{system_id, i + 1 < contexts.size() ? contexts[i + 1].from : UINT64_MAX};
    end = std::min(end, key->revoked_at.value_or(end));
    if (end.system_id == system_id && end.lsn > contexts[i].from)
      vouched.add(Interval(contexts[i].from, end.lsn));
  }
  return vouched;
}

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
  std::optional<WallTime> time;
  for (CommitScanner scanner(cover.layout, cover.consistent_at);
       !time && scanner.position() < cover.span.to_lsn;) {
    TRY(cover.wal->Scan(scanner, std::min(scanner.position() + CopyPiece::kBytes, cover.span.to_lsn),
                        [&](const auto& record) { time = time ? time : record.committed; }));
  }
  return time.value_or(WallTime::max());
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

Result<std::vector<Cover>> FindCovers(const std::shared_ptr<PeriodWal>& wal, const Verifier* verifier,
                                      Trust trust) {
  const Period& period = wal->period();
  const std::vector<SnapshotId> snapshots = TRY(period.Snapshots());
  std::vector<Cover> covers;
  if (snapshots.empty()) return covers;
  const std::vector<ContextId> contexts = TRY(period.Contexts());
  const Result<WalContext> loaded = WalContext::LoadAny(period);
  if (!loaded && loaded.error().code == kVaultDamaged) return covers;  // Other periods still count.
  const WalContext context = TRY(loaded);
  const WalLayout& layout = context.layout;
  Intervals usable = wal->held();
  if (verifier != nullptr) usable &= VouchedWal(contexts, layout.system_id, *verifier);

  for (const Interval& range : usable) {
    const auto first = std::ranges::find_if(snapshots, [&](const SnapshotId& snapshot) {
      // A restore that needs one that cannot be read will name it.
      return layout.SegmentStart(snapshot.start) >= range.lower() &&
             (trust == Trust::kAny || IsProven(period, snapshot).value_or(true));
    });
    if (first == snapshots.end()) break;
    const WalSummary known = wal->KnownAt(range.upper());
    const Lsn end = std::min(range.upper(), known.record_end);
    for (size_t i = 0; i < known.clocks.size(); ++i) {
      const ClockStretch& clock = known.clocks[i];
      const Lsn next = i + 1 < known.clocks.size() ? known.clocks[i + 1].from : known.record_end;
      Cover cover{{period.number(), {}, {}, std::max(clock.from, first->consistent_at), std::min(next, end)},
                  clock,
                  {},
                  wal,
                  layout,
                  layout.SegmentStart(first->start),
                  first->consistent_at};
      if (SetTimes(cover, context.served_from, end < next)) covers.push_back(std::move(cover));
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
