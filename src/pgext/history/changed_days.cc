#include "pgext/history/changed_days.h"

#include <atomic>

#include "lake/parquet/format.h"
#include "pgext/history/bounds.h"
#include "pgext/history/changed_pages.h"
#include "pgext/history/moments.h"

extern "C" {
#include <access/heapam.h>
#include <catalog/pg_inherits.h>
#include <utils/partcache.h>
}

namespace pgdiode::kept {
namespace {

using Zone = PageDays::Zone;
constexpr BlockNumber kRangePages = PageDays::kRangePages;

// What has been found in one file.
struct Finding {
  std::array<int64, 4> question;  // It holds only for the same file, map and cut.
  XLogRecPtr through;             // Later changes have not been looked at.
  ChangedDays days;
};

// Nobody waits for a place that is in use.
struct SharedFinding {
  template <typename Use>
  void With(const Use& use) {
    if (busy.test_and_set()) return;
    use(finding);
    busy.clear();
  }

  std::atomic_flag busy;
  Finding finding;
};
using SharedFindings = std::array<SharedFinding, 16381>;  // A prime, since tables' OIDs are evenly spaced.
SharedFindings* shared_findings = nullptr;

// Looks at the pages of one table or partition that have changed after `finding.through`.
class HeapSearch {
 public:
  HeapSearch(const Table& table, const PageDays* map, std::span<const Zone> zones, Relation heap,
             Finding& finding)
      : table_(table),
        map_(map),
        zones_(zones),
        heap_(heap),
        file_(heap->rd_rel->relfilenode),
        time_(get_attnum(RelationGetRelid(heap), get_attname(table.relid, table.time, false))),
        after_(finding.through),
        days_(finding.days) {}

  void Run() {
    if (heap_->rd_rel->relispartition &&
        predicate_implied_by(list_make1(table_.FromTheCutOn(*TupleDescAttr(heap_->rd_att, time_ - 1))),
                             RelationGetPartitionQual(heap_), false))
      return;
    if (heap_->rd_tableam != GetHeapamTableAmRoutine() || !RelationIsPermanent(heap_))
      return days_.gained.Add({0, closed_days() - 1});
    const bool is_noted = after_ != InvalidXLogRecPtr && AreChangesNotedAfter(after_);
    const BlockNumber pages = RelationGetNumberOfBlocks(heap_);
    const auto deleted = Allocate<bool>((pages + kRangePages - 1) / kRangePages);
    const auto updated = Allocate<bool>(deleted.size());
    strategy_ = GetAccessStrategy(BAS_BULKREAD);
    slot_ = MakeSingleTupleTableSlot(heap_->rd_att, &TTSOpsHeapTuple);
    for (BlockNumber range = 0; range < deleted.size(); ++range) {
      if (is_noted && LastChangeOf(file_, range) <= after_) continue;
      bool has_changed = false;
      for (BlockNumber page = range * kRangePages; page < std::min(pages, (range + 1) * kRangePages); ++page)
        has_changed |= !IsOldByVisibilityMap(page) && SearchPage(page);
      deleted[range] = is_noted ? LastDeleteFrom(file_, range) > after_ : has_changed;
      updated[range] = is_noted ? LastUpdateIn(file_, range) > after_ : has_changed;
    }
    ExecDropSingleTupleTableSlot(slot_);
    if (BufferIsValid(visibility_)) ReleaseBuffer(visibility_);
    for (const Zone& zone : zones_) {
      if (zone.day >= closed_days()) break;
      const auto has_any = [&](std::span<const bool> ranges) {
        const size_t end = std::min<size_t>(zone.last_page / kRangePages + 1, ranges.size());
        const size_t first = std::min<size_t>(zone.first_page / kRangePages, end);
        return std::ranges::count(ranges.subspan(first, end - first), true) > 0;
      };
      if (zone.last_page >= pages || has_any(deleted)) days_.deleted.Add({zone.day, zone.day});
      if (has_any(updated)) days_.updated.Add({zone.day, zone.day});
    }
  }

 private:
  int64 closed_days() const { return table_.index().cut / table_.index().day; }

  // Any change clears a page's bit, and the map's own page gets a new position when a bit is set.
  bool IsOldByVisibilityMap(BlockNumber page) {
    if (after_ == InvalidXLogRecPtr || !VM_ALL_VISIBLE(heap_, page, &visibility_)) return false;
    LockBuffer(visibility_, BUFFER_LOCK_SHARE);
    const bool is_old = PageGetLSN(BufferGetPage(visibility_)) <= after_;
    LockBuffer(visibility_, BUFFER_LOCK_UNLOCK);
    return is_old;
  }

  // Returns whether it has changed. A row counts whether or not any snapshot sees it.
  bool SearchPage(BlockNumber number) {
    CHECK_FOR_INTERRUPTS();
    const Buffer buffer = ReadBufferExtended(heap_, MAIN_FORKNUM, number, RBM_NORMAL, strategy_);
    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    Page page = BufferGetPage(buffer);
    const bool has_changed = after_ == InvalidXLogRecPtr || PageIsNew(page) || PageGetLSN(page) > after_;
    for (OffsetNumber place = FirstOffsetNumber; has_changed && place <= PageGetMaxOffsetNumber(page);
         ++place) {
      ItemId item = PageGetItemId(page, place);
      if (!ItemIdIsNormal(item)) continue;
      HeapTupleData row{.t_len = ItemIdGetLength(item),
                        .t_data = As<HeapTupleHeaderData>(PageGetItem(page, item))};
      bool is_null = false;
      const Datum time = slot_getattr(ExecStoreHeapTuple(&row, slot_, false), time_, &is_null);
      const int64 day = is_null ? 0 : table_.DayOf(InFiles(time, table_.time_type));
      if (day < closed_days() &&
          (zones_.empty() ||
           TransactionIdFollowsOrEquals(HeapTupleHeaderGetRawXmin(row.t_data), map_->oldest_xid)))
        days_.gained.Add({day, day});
    }
    UnlockReleaseBuffer(buffer);
    return has_changed;
  }

  const Table& table_;
  const PageDays* const map_;
  const std::span<const Zone> zones_;  // None if the keeper saw no row in this file.
  Relation heap_;
  const Oid file_;
  const AttrNumber time_;
  const XLogRecPtr after_;
  ChangedDays& days_;
  BufferAccessStrategy strategy_ = nullptr;
  TupleTableSlot* slot_ = nullptr;  // heap_getattr() calls a function that early minor releases lack.
  Buffer visibility_ = InvalidBuffer;
};

// Adds what may have changed in that member of the table. False if it no longer has that file.
bool AddChangesOf(const Table& table, const PageDays* map, std::span<const Zone> zones, Oid member, Oid file,
                  ChangedDays& days) {
  // A file that is new to the table may have been filled long ago, or by whole pages.
  Finding finding{{int64{member} << 32 | file, map == nullptr ? 0 : map->time, table.index().cut,
                   int64{table.relid} << 32 | table.time},
                  zones.empty() ? InvalidXLogRecPtr : map->since};
  const auto is_current = [&] {
    return finding.through != InvalidXLogRecPtr && AreChangesNotedAfter(finding.through) &&
           LastChangeOf(file) <= finding.through;
  };
  if (is_current()) return true;
  SharedFinding& shared = (*shared_findings)[member % shared_findings->size()];
  shared.With([&](const Finding& earlier) {
    if (earlier.question == finding.question) finding = earlier;
  });
  bool has_it = true;
  if (!is_current()) {
    Relation heap = try_table_open(member, AccessShareLock);
    if (heap == nullptr) return false;
    has_it = heap->rd_rel->relfilenode == file;
    const XLogRecPtr replayed = GetXLogReplayRecPtr(nullptr);
    if (!has_it) finding = {};
    HeapSearch(table, map, has_it ? zones : zones.first(0), heap, finding).Run();
    table_close(heap, AccessShareLock);
    finding.through = std::max(finding.through, replayed);
    if (has_it) shared.With([&](Finding& latest) { latest = finding; });
  }
  days.gained.Add(finding.days.gained);
  days.deleted.Add(finding.days.deleted);
  days.updated.Add(finding.days.updated);
  return has_it;
}

}  // namespace

void DaySet::Add(Run run) {
  size_t kept = 0;
  for (const Run other : runs()) {
    if (other.last + 1 < run.first || other.first > run.last + 1) {
      runs_[kept++] = other;
    } else {
      run = {std::min(run.first, other.first), std::max(run.last, other.last)};
    }
  }
  size_t at = kept;
  for (; at > 0 && runs_[at - 1].first > run.first; --at) runs_[at] = runs_[at - 1];
  runs_[at] = run;
  if ((count_ = kept + 1) < runs_.size()) return;
  const auto gap_before = [&](size_t place) { return runs_[place].first - runs_[place - 1].last; };
  size_t nearest = 1;
  for (at = 2; at < count_; ++at) nearest = gap_before(at) < gap_before(nearest) ? at : nearest;
  runs_[nearest - 1].last = runs_[nearest].last;
  std::shift_left(runs_.begin() + nearest, runs_.end(), 1);
  --count_;
}

void ShareChangedDays() {
  shared_findings = static_cast<SharedFindings*>(MapSharedZeros(sizeof(SharedFindings)));
}

const PageDays* ReadPageDays(const Table& table) {
  const std::span<char> file = ReadSmallFile(table.PathOf(PageDays::kFileName));
  const std::string_view bytes(file.data(), file.size());
  const auto* const map = As<PageDays>(bytes.data());
  const HistoryIndex::Moment& step = table.index().moment;
  // One of an earlier step only makes more pages count as changed.
  const bool fits = bytes.size() >= sizeof *map && map->version == PageDays::kVersion &&
                    map->bytes() == bytes.size() && map->crc == parquet::Crc(bytes.substr(sizeof map->crc)) &&
                    map->end_of_wal <= step.lsn && table.unbroken && map->run != 0 &&
                    IsOfServedHistory({.lsn = map->end_of_wal, .run = map->run});
  return fits ? map : nullptr;
}

ChangedDays FindChangedDays(const Table& table, const PageDays* map) {
  const HistoryIndex& index = table.index();
  const std::span<const Zone> zones = map == nullptr ? std::span<const Zone>() : map->zones();
  const auto has_its_file = Allocate<bool>(zones.size());
  ChangedDays days{};
  const List* const members = find_all_inheritors(table.relid, NoLock, nullptr);
  for (int i = 0; i < list_length(members); ++i) {
    HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(list_nth_oid(members, i)));
    if (row == nullptr) continue;
    const FormData_pg_class& member = *As<FormData_pg_class>(GETSTRUCT(row));
    const Oid file = member.relfilenode;
    const bool has_rows =
        member.relkind != RELKIND_PARTITIONED_TABLE && member.relpersistence != RELPERSISTENCE_TEMP;
    ReleaseSysCache(row);
    const std::span<const Zone> own = std::ranges::equal_range(zones, uint64{file}, {}, &Zone::file);
    if (has_rows && AddChangesOf(table, map, own, list_nth_oid(members, i), file, days) && !own.empty())
      std::ranges::fill(has_its_file.subspan(own.data() - zones.data(), own.size()), true);
  }
  for (size_t at = 0; at < zones.size(); ++at) {
    if (has_its_file[at] || zones[at].day >= index.cut / index.day) continue;
    days.deleted.Add({zones[at].day, zones[at].day});
    days.updated.Add({zones[at].day, zones[at].day});
  }
  // The map does not account for the slices that a later step has read.
  for (const HistoryIndex::Entry& entry : index.entries()) {
    if (entry.from < index.cut && entry.dropped == 0 &&
        (map == nullptr || (entry.moment.lsn > map->end_of_wal && entry.moment.time >= map->time)))
      days.deleted.Add({entry.from / index.day, entry.from / index.day});
  }
  return days;
}

}  // namespace pgdiode::kept
