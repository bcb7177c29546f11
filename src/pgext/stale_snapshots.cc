// The sessions' side of readers/rebuild_guard.h. A statement fails if its transaction has opened a relation
// that was rebuilt since its snapshot was taken. PostgreSQL itself says what the snapshot sees, so it does
// not matter where that came from. The same hooks serve withheld_pages.h.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <algorithm>
#include <cstdlib>
#include <utility>

#include "board.h"
#include "bulletin_calls.h"
#include "class_rows.h"
#include "lost_chunks.h"
#include "outlived_sessions.h"
#include "server_calls.h"
#include "snapshot_calls.h"
#include "storage_calls.h"
#include "withheld_pages.h"

// PostgreSQL's own, which are the same in versions 14 to 18 but for last arguments that some lack.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
using Run = void(void* query, int direction, uint64_t count, bool once);
[[gnu::weak]] extern bool (*ExecutorCheckPerms_hook)(const void* range_table, const void* rights);
[[gnu::weak]] extern void (*ExecutorStart_hook)(void* query, int flags);
[[gnu::weak]] extern Run* ExecutorRun_hook;
[[gnu::weak]] extern void (*object_access_hook)(int access, uint32_t catalog, uint32_t object);
[[gnu::weak]] bool LockHeldByMe(const void* tag, int mode, bool or_stronger);
[[gnu::weak]] extern uint32_t MyDatabaseId;
[[gnu::weak]] extern bool pgstat_track_counts;
[[gnu::weak]] void standard_ExecutorStart(void* query, int flags);
[[gnu::weak]] Run standard_ExecutorRun;
[[gnu::weak]] uint64_t GetXLogReplayRecPtr(void* timeline);
// The first is the name up to version 15.
[[gnu::weak]] uint32_t RelidByRelfilenode(uint32_t tablespace, uint32_t number);
[[gnu::weak]] uint32_t RelidByRelfilenumber(uint32_t tablespace, uint32_t number);
[[gnu::weak]] uint32_t get_rel_namespace(uint32_t relation);
[[gnu::weak]] char get_rel_relkind(uint32_t relation);
[[gnu::weak]] uint32_t IndexGetRelation(uint32_t index, bool missing_ok);
[[gnu::weak]] extern int MyProcNumber;  // From version 17 on.
[[gnu::weak]] uint64_t pg_stat_get_xact_numscans(void* call);
[[gnu::weak]] uint64_t DirectFunctionCall1Coll(uint64_t (*function)(void*), uint32_t collation,
                                               uint64_t argument);
[[gnu::weak]] bool errstart(int level, const char* domain);
[[gnu::weak]] int errcode(int code);
[[gnu::weak]] int errmsg_internal(const char* format, ...);
[[gnu::weak]] int errdetail_internal(const char* format, ...);
[[gnu::weak]] void errfinish(const char* file, int line, const char* function);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

using Entry = RebuildList::Entry;

bool began_while_closed = false;

// Whether this transaction has locked it.
bool HasOpened(uint32_t relation) {
  constexpr int kAccessShareLock = 1;
  struct Tag {  // LOCKTAG, from storage/lock.h.
    uint32_t database, relation;
    std::array<uint8_t, 7> zeros{};
    uint8_t method = 1;
  };
  const Tag own{MyDatabaseId, relation};
  const Tag shared{0, relation};
  return LockHeldByMe(&own, kAccessShareLock, false) || LockHeldByMe(&shared, kAccessShareLock, false);
}

bool IsTooOld(const Entry& entry) {
  return !Sees(entry.must_see) ||
         (began_after < entry.safe_from && (entry.author == 0 || !Sees(entry.author)));
}

uint32_t RelationOf(uint32_t tablespace, uint32_t number) {
  return (&RelidByRelfilenode != nullptr ? RelidByRelfilenode : RelidByRelfilenumber)(tablespace, number);
}

// The planner opens every index of a table. The count may include the session's last few transactions.
bool HasScanned(const Entry& entry) {
  const uint32_t index = RelationOf(entry.tablespace, entry.relation);
  return HasOpened(index) &&
         (!pgstat_track_counts || DirectFunctionCall1Coll(pg_stat_get_xact_numscans, 0, index) > 0);
}

constexpr int kError = 21;
constexpr uint32_t kCatalog = 11, kToast = 99;  // From catalog/pg_namespace.dat.

// The table that a TOAST table or its index belongs to, or else 0. They are named for it: pg_toast_16384.
uint32_t OwnerOfToast(uint32_t relation) {
  char* const name = get_rel_namespace(relation) == kToast ? get_rel_name(relation) : nullptr;
  if (name == nullptr) return 0;
  const uint32_t table = strtoul(name + strcspn(name, "0123456789"), nullptr, 10);
  pfree(name);
  return table;
}

// An index's table, or else the relation itself.
uint32_t TableOf(uint32_t relation) {
  const uint32_t table = IndexGetRelation(relation, /*missing_ok=*/true);
  return table != 0 ? table : relation;
}

// Whether `test` holds for one of this database's entries that count from `after` or later.
bool AnyEntrySince(uint64_t after, auto test) {
  const RebuildList& list = BoardOfMirror()->rebuilds;
  Entry entry;
  for (uint64_t number = list.posted; number > 0 && list.Read(number - 1, entry) && entry.after >= after;
       --number) {
    if (entry.database == MyDatabaseId && test(entry)) return true;
  }
  return false;
}

// A command rebuilds a table's files one after another, and its entries go by the last. But no row of the
// table is deleted once its writers are locked out, so a snapshot from then on misses nothing in any of them.
bool BeganAfterWritersWereLockedOut(const Entry& entry, uint32_t table) {
  return AnyEntrySince(entry.after, [&](const Entry& part) {
    return part.after == entry.after && part.locked_from != 0 && part.locked_from <= began_after &&
           Sees(part.locked_after) && TableOf(part.relation) == table;
  });
}

// No lock is kept on a TOAST table or its index.
bool NeedsOlderFile(const Entry& entry) {
  if (entry.tablespace != 0) return false;
  const uint32_t owner = OwnerOfToast(entry.relation);
  if (!HasOpened(entry.relation) && (owner == 0 || !HasOpened(owner))) return false;
  return !BeganAfterWritersWereLockedOut(entry, owner != 0 ? owner : TableOf(entry.relation));
}

// No lock is kept on a catalog or on TOAST, so any transaction may have read those.
bool MayHaveRead(uint32_t database, uint32_t tablespace, uint32_t number) {
  if (database != MyDatabaseId) return database == 0;
  const uint32_t relation = RelationOf(tablespace, number);
  const uint32_t schema = get_rel_namespace(relation);
  return schema == kCatalog || schema == kToast || HasOpened(relation);
}

bool ReadsBySnapshot() {
  return BoardOfMirror() != nullptr && (began_after != kNoReader || ParallelWorkerNumber >= 0) &&
         ActiveSnapshotSet();
}

// `uses` says whether the transaction has a use for an entry's relation.
bool MissesRebuild(auto uses) {
  const StandbyBoard* board = BoardOfMirror();
  if (!ReadsBySnapshot() || board->rebuilds.posted == 0) return false;
  const uint64_t replayed = GetXLogReplayRecPtr(nullptr);
  for (uint64_t number = board->rebuilds.posted; number > 0; --number) {
    Entry entry;
    if (!board->rebuilds.Read(number - 1, entry)) return true;
    if (entry.after > replayed) continue;
    if (entry.after <= began_after && Sees(entry.latest)) return false;
    if ((entry.database == 0 || entry.database == MyDatabaseId) && IsTooOld(entry) &&
        (entry.relation == 0 || uses(entry)))
      return true;
  }
  return false;
}

// A tool like pg_repack gives a table the file of another, by an update of pg_class that the WAL does not
// tell from any other. So this compares the table's file with the one that the snapshot has for it.
bool HasNewerFile(uint32_t relation) {
  const std::optional<ClassRow> now = CurrentClassRow(relation);
  if (!now || Sees(now->xmin) || get_rel_relkind(relation) == 'S') return false;  // A sequence has no past.
  const std::optional<ClassRow> then = SnapshotClassRow(relation);
  // Either the relation is newer than the snapshot, or a rebuild of pg_class has left out its older row.
  if (!then || !Sees(then->xmin))
    return MissesRebuild([](const Entry& entry) { return entry.relation == kPgClass; });
  if (then->relfilenode == now->relfilenode) return false;
  // The entries of a commit that only made copies say by themselves which snapshots are too old.
  return !AnyEntrySince(0, [&](const Entry& entry) {
    return entry.relation == relation && entry.author == now->xmin && entry.only_copies;
  });
}

// From nodes/pg_list.h, and RangeTblEntry in nodes/parsenodes.h.
bool AnyHasNewerFile(const void* range_table) {
  struct List {
    int tag, length, room;
    const uint32_t* const* items;
  };
  const auto* list = static_cast<const List*>(range_table);
  if (list == nullptr || !ReadsBySnapshot()) return false;
  const size_t relid_at = &MyProcNumber != nullptr ? 7 : 2;
  return std::any_of(list->items, list->items + list->length, [&](const uint32_t* entry) {
    return entry[relid_at] != 0 && HasNewerFile(entry[relid_at]);
  });
}

void FailAsTooOld() {
  errstart(kError, nullptr);
  DescribeConflict("rebuilt a table or an index");
  errfinish("stale_snapshots.cc", __LINE__, __func__);
}

void Check(bool (*uses)(const Entry&)) {
  EndIfBegunWhileClosed();
  EndIfDatabaseMoved();
  CheckWithheld();
  if (MissesRebuild(uses)) FailAsTooOld();
}

// Only then has a stored plan locked its indexes. A later rebuild into a new file cannot reach it.
void StartQuery(void* query, int flags) {
  standard_ExecutorStart(query, flags);
  Check(NeedsOlderFile);
}

// It is all that COPY calls.
bool CheckRights(const void* range_table, const void* /*rights*/) {
  Check(NeedsOlderFile);
  if (AnyHasNewerFile(range_table)) FailAsTooOld();
  return true;
}

void RunQuery(void* query, int direction, uint64_t count, bool once) {
  ErrorWatch watch{};
  WatchForLostChunks(watch);
  standard_ExecutorRun(query, direction, count, once);
  EndWatch(watch);
  Check([](const Entry& entry) { return entry.tablespace != 0 && HasScanned(entry); });
}

// A client can read a large object with no query.
void BeforeAccess(int access, uint32_t /*catalog*/, uint32_t object) {
  constexpr int kExecutesFunction = 4;
  // From catalog/pg_proc.dat: lo_open, loread, lo_lseek, lo_lseek64, and two of lo_get.
  constexpr std::array<uint32_t, 6> kReadLargeObjects = {952, 954, 956, 3170, 3458, 3459};
  if (access != kExecutesFunction) return;
  if (std::ranges::count(kReadLargeObjects, object) > 0) Check([](const Entry&) { return false; });
}

// No extension is loaded yet, so each will call these from its own hooks.
[[gnu::constructor]] void InstallHooks() {
  if (&ExecutorRun_hook == nullptr) return;
  ExecutorCheckPerms_hook = CheckRights;
  ExecutorStart_hook = StartQuery;
  ExecutorRun_hook = RunQuery;
  object_access_hook = BeforeAccess;
}

}  // namespace

void DescribeConflict(const char* deed) {
  constexpr int kSerializationFailure = 4 | 1 << 24;  // SQLSTATE 40001
  errcode(kSerializationFailure);
  errmsg_internal("canceling statement due to conflict with recovery");
  errdetail_internal("The plant has %s that this transaction uses, since it began.", deed);
}

bool AnyWasRebuilt() {
  return MissesRebuild([](const Entry& entry) { return entry.tablespace == 0; });
}

void CheckWithheld() {
  constexpr int kIoError = 5 | 8 << 6 | 3 << 18;  // SQLSTATE 58030, as for a read that is refused.
  constexpr int kFatal = 22;
  if (began_after == kNoReader) return;
  const bool cached = MayHaveCachedWithheld([](uint32_t database, uint32_t tablespace, uint32_t number) {
    if (database != MyDatabaseId) return database == 0;
    // The catalogs, their indexes and their TOAST tables lie below this. From access/transam.h.
    constexpr uint32_t kFirstGenbkiObjectId = 10000;
    const uint32_t relation = RelationOf(tablespace, number);
    return relation != 0 && relation < kFirstGenbkiObjectId;
  });
  if (!cached && IsClearOfWithheld(MayHaveRead)) return;
  errstart(cached ? kFatal : kError, nullptr);
  errcode(kIoError);
  errmsg_internal("canceling statement because it may need a page that is in doubt");
  errdetail_internal("The warnings in the mirror's status name it.");
  errfinish("stale_snapshots.cc", __LINE__, __func__);
}

void EndIfBegunWhileClosed() {
  constexpr int kFatal = 22;
  constexpr int kAdminShutdown =
      5 | 7 << 6 | 32 << 12 | 1 << 24;  // SQLSTATE 57P01, as when the gate ends one.
  if (!began_while_closed) return;
  errstart(kFatal, nullptr);
  errcode(kAdminShutdown);
  errmsg_internal("terminating connection because this mirror refuses readers in this database");
  errdetail_internal("The warnings in the mirror's status say why.");
  errfinish("stale_snapshots.cc", __LINE__, __func__);
}

void NoteTransactionMayBegin() {
  began_while_closed = DatabaseIsClosed();
  began_after = GetXLogReplayRecPtr(nullptr);
  NoteWithheldSoFar();
}

}  // namespace pgdiode
