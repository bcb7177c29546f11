#include "pgext/stale_snapshots.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "pgext/class_rows.h"
#include "pgext/outlived_sessions.h"
#include "pgext/readers_lease.h"
#include "pgext/shared/shim.h"
#include "pgext/withheld_pages.h"

namespace pgdiode {
namespace {

using Entry = RebuildList::Entry;

bool began_while_closed = false;

// Whether this transaction has locked it.
bool HasOpened(Oid relation) {
  return HoldsLock(RelationLockTag(MyDatabaseId, relation), AccessShareLock) ||
         HoldsLock(RelationLockTag(InvalidOid, relation), AccessShareLock);
}

bool IsTooOld(const Entry& entry) {
  return !SnapshotSees(entry.must_see) ||
         (began_after < entry.safe_from && (entry.author == 0 || !SnapshotSees(entry.author)));
}

// The planner opens every index of a table. The count may include the session's last few transactions.
bool HasScanned(Oid index) {
  return HasOpened(index) && (!pgstat_track_counts ||
                              DirectFunctionCall1(pg_stat_get_xact_numscans, ObjectIdGetDatum(index)) > 0);
}

// The table that a TOAST table or its index belongs to, or else 0. They are named for it: pg_toast_16384.
Oid OwnerOfToast(Oid relation) {
  char* const name = get_rel_namespace(relation) == PG_TOAST_NAMESPACE ? get_rel_name(relation) : nullptr;
  if (name == nullptr) return 0;
  const Oid table = strtoul(name + strcspn(name, "0123456789"), nullptr, 10);
  pfree(name);
  return table;
}

// An index's table, or else the relation itself.
Oid TableOf(Oid relation) {
  const Oid table = IndexGetRelation(relation, /*missing_ok=*/true);
  return table != 0 ? table : relation;
}

// 0 if the entry is of a file that no relation has now.
Oid RelationOf(const Entry& entry) {
  return entry.tablespace != 0 ? RelationOfFile(entry.tablespace, entry.relation) : entry.relation;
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

// Whether the entry's lock kept this table's writers out. An index's did only if it was taken to build it.
bool LocksOutWriters(const Entry& entry, Oid table) {
  if (entry.relation == table) return true;
  if (TableOf(entry.relation) != table) return false;
  const std::optional<ClassRow> index = CurrentClassRow(entry.relation);
  return index && index->relfilenode == entry.locked_file;
}

// A command rebuilds a table's files one after another, and its entries go by the last. But no row of the
// table is deleted once its writers are locked out, so a snapshot from then on misses nothing in any of them.
bool BeganAfterWritersWereLockedOut(const Entry& entry, Oid table) {
  return AnyEntrySince(entry.after, [&](const Entry& part) {
    return part.after == entry.after && part.locked_from != 0 && part.locked_from <= began_after &&
           SnapshotSees(part.locked_after) && LocksOutWriters(part, table);
  });
}

// The planner keeps its lock on every index of a table, but only the executor keeps one open.
bool IsOpenInQuery(Oid index) {
  Relation opened = RelationIdGetRelation(index);
  if (opened == nullptr) return false;
  const bool by_another = opened->rd_refcnt > 1;
  RelationClose(opened);
  return by_another;
}

// No lock is kept on a TOAST table or its index.
bool NeedsOlderFile(const Entry& entry) {
  if (entry.peril == Entry::kEndingAScan || entry.peril == Entry::kNothing) return false;
  const Oid relation = RelationOf(entry);
  if (relation == InvalidOid) return false;
  const Oid owner = OwnerOfToast(relation);
  if (!HasOpened(relation) && (owner == 0 || !HasOpened(owner))) return false;
  if (entry.peril == Entry::kScanning && owner == 0 && !IsOpenInQuery(relation)) return false;
  return !BeganAfterWritersWereLockedOut(entry, owner != 0 ? owner : TableOf(relation));
}

// No lock is kept on a catalog or on TOAST, so any transaction may have read those.
bool MayHaveRead(Oid database, Oid tablespace, Oid number) {
  if (database != MyDatabaseId) return database == 0;
  const Oid relation = RelationOfFile(tablespace, number);
  const Oid schema = get_rel_namespace(relation);
  return schema == PG_CATALOG_NAMESPACE || schema == PG_TOAST_NAMESPACE || HasOpened(relation);
}

bool ReadsBySnapshot() {
  return BoardOfMirror() != nullptr && (began_after != kNoReader || ParallelWorkerNumber >= 0) &&
         ActiveSnapshotSet();
}

// Whether `test` holds for an entry that replay has reached since the transaction began or the active
// snapshot was taken. One that has been overwritten counts.
bool AnyLaterEntry(auto test) {
  const StandbyBoard* board = BoardOfMirror();
  if (!ReadsBySnapshot() || board->rebuilds.posted == 0) return false;
  const uint64_t replayed = GetXLogReplayRecPtr(nullptr);
  for (uint64_t number = board->rebuilds.posted; number > 0; --number) {
    Entry entry;
    if (!board->rebuilds.Read(number - 1, entry)) return true;
    if (entry.after > replayed) continue;
    if (entry.after <= began_after && SnapshotSees(entry.latest)) return false;
    if ((entry.database == 0 || entry.database == MyDatabaseId) && test(entry)) return true;
  }
  return false;
}

// `uses` says whether the transaction has a use for an entry's relation.
bool MissesRebuild(auto uses) {
  return AnyLaterEntry(
      [&](const Entry& entry) { return IsTooOld(entry) && (entry.relation == 0 || uses(entry)); });
}

// Whether all snapshots that the session still has were taken after the index became valid. This is
// PostgreSQL's own test for an index with `indcheckxmin`.
bool PrecedesAllSnapshots(Oid index) {
  HeapTuple tuple = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(index));
  if (tuple == nullptr) return false;
  const bool precedes = TransactionIdPrecedes(HeapTupleHeaderGetXmin(tuple->t_data), TransactionXmin);
  ReleaseSysCache(tuple);
  return precedes;
}

// A tool like pg_repack gives a table the file of another, by an update of pg_class that the WAL does not
// tell from any other. So this compares the table's file with the one that the snapshot has for it.
bool HasNewerFile(Oid relation) {
  const std::optional<ClassRow> now = CurrentClassRow(relation);
  if (!now || SnapshotSees(now->xmin) || get_rel_relkind(relation) == RELKIND_SEQUENCE)
    return false;  // A sequence has no past.
  const std::optional<ClassRow> then = SnapshotClassRow(relation);
  // Either the relation is newer than the snapshot, or a rebuild of pg_class has left out its older row.
  if (!then || !SnapshotSees(then->xmin))
    return MissesRebuild([](const Entry& entry) { return entry.relation == RelationRelationId; });
  if (then->relfilenode == now->relfilenode) return false;
  // The entries of a commit that only made copies say by themselves which snapshots are too old.
  return !AnyEntrySince(0, [&](const Entry& entry) {
    return entry.relation == relation && entry.author == now->xmin && entry.only_copies;
  });
}

void FailAsTooOld() { ereport(ERROR, DescribeRebuildConflict()); }

// The code is that of a read which the shared page map refuses.
void FailAsWithheld(int level) {
  ereport(level, errcode(ERRCODE_IO_ERROR),
          errmsg_internal("canceling statement because it may need a page that is in doubt"),
          errdetail_internal("The warnings in the mirror's status name it."));
}

void Check(bool (*uses)(const Entry&)) {
  EndIfBegunWhileClosed();
  EndIfDatabaseMoved();
  CheckWithheld();
  if (MissesRebuild(uses)) FailAsTooOld();
}

}  // namespace

bool SnapshotSees(TransactionId commit) {
  // One that seems to be in the future is from before the IDs wrapped around.
  return !XidInMVCCSnapshot(commit, GetActiveSnapshot()) ||
         static_cast<int32>(commit - ReadNextTransactionId()) >= 0;
}

void CheckRangeTable(List* range_table) {
  Check(NeedsOlderFile);
  if (!ReadsBySnapshot()) return;
  for (int index = 0; index < list_length(range_table); ++index) {
    const Oid relation = list_nth_node(RangeTblEntry, range_table, index)->relid;
    if (relation != InvalidOid && HasNewerFile(relation)) FailAsTooOld();
  }
}

// A later rebuild into a new file cannot reach it.
void CheckStartedQuery() { Check(NeedsOlderFile); }

// An extension's node may open a new index only as it runs.
void CheckRunQuery() {
  Check([](const Entry& entry) {
    if (entry.peril == Entry::kEndingAScan) return HasScanned(RelationOf(entry));
    return entry.peril == Entry::kScanning && HasScanned(RelationOf(entry)) &&
           !BeganAfterWritersWereLockedOut(entry, TableOf(RelationOf(entry)));
  });
}

// A stored plan may be run with any snapshot that the session has. The index need not be the one that was
// built: it may have taken over that one's file, or be a partitioned one that rests on it.
void DistrustNewUniqueIndexes(PlannerInfo& planner, const RelOptInfo& table) {
  for (int number = 0; number < list_length(table.indexlist); ++number) {
    IndexOptInfo* const index = list_nth_node(IndexOptInfo, table.indexlist, number);
    if (index->unique && !index->hypothetical && !PrecedesAllSnapshots(index->indexoid) &&
        AnyLaterEntry([](const Entry& entry) { return entry.peril != Entry::kEndingAScan; })) {
      index->unique = false;
      planner.glob->transientPlan = true;  // A later transaction may have the better plan.
    }
  }
}

void CheckFunctionCall(Oid function) {
  constexpr std::array<Oid, 6> kReadLargeObjects = {F_LO_OPEN,    F_LOREAD,     F_LO_LSEEK,
                                                    F_LO_LSEEK64, F_LO_GET_OID, F_LO_GET_OID_INT8_INT4};
  const bool fast_path = debug_query_string == nullptr;  // The protocol's FunctionCall has no statement.
  if (fast_path || std::ranges::count(kReadLargeObjects, function) > 0) {
    EndIfLeaseIsOver();
    Check([](const Entry&) { return false; });
  }
}

int DescribeRebuildConflict() {
  errcode(ERRCODE_T_R_SERIALIZATION_FAILURE);
  errmsg_internal("canceling statement due to conflict with recovery");
  return errdetail_internal(
      "The plant has rebuilt a table or an index that this transaction uses, since it began.");
}

bool AnyWasRebuilt() {
  return MissesRebuild([](const Entry& entry) { return entry.peril != Entry::kEndingAScan; });
}

void EndIfCachedWithheld() {
  if (began_after == kNoReader) return;
  const bool cached = MayHaveCachedWithheld([](Oid database, Oid tablespace, Oid number) {
    if (database != MyDatabaseId) return database == InvalidOid;
    // The catalogs, their indexes and their TOAST tables have the lowest OIDs.
    const Oid relation = RelationOfFile(tablespace, number);
    return relation != InvalidOid && relation < FirstGenbkiObjectId;
  });
  if (cached) FailAsWithheld(FATAL);
}

void CheckWithheld() {
  EndIfCachedWithheld();
  if (began_after != kNoReader && !IsClearOfWithheld(MayHaveRead)) FailAsWithheld(ERROR);
}

void EndIfBegunWhileClosed() {
  if (!began_while_closed) return;
  // The code is the same as when the gate ends a session.
  ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
          errmsg_internal("terminating connection because this mirror refuses readers in this database"),
          errdetail_internal("The warnings in the mirror's status say why."));
}

void NoteTransactionMayBegin() {
  if (const BulletinPage* bulletin = BulletinOfMirror()) {
    bulletin->closed.Read(
        [](const BulletinPage::Databases& closed) { began_while_closed = closed.Has(MyDatabaseId); });
  }
  began_after = GetXLogReplayRecPtr(nullptr);
  NoteWithheldSoFar();
}

}  // namespace pgdiode
