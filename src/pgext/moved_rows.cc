#include "pgext/moved_rows.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>

#include "pgext/class_rows.h"
#include "pgext/dead_locks.h"
#include "pgext/stale_snapshots.h"

extern "C" {
#include <access/heapam.h>
#include <storage/procarray.h>
}

namespace pgdiode {
namespace {

struct Replanned {
  TransactionId commit;
  Oid database;
  Oid relation;        // InvalidOid stands for all.
  bool for_class_row;  // It is named only because its row of pg_class was written.
};

// Replay writes it, in the order of the commits.
struct ReplannedRing {
  static constexpr uint64_t kRoom = 1 << 18;

  void Post(const Replanned& entry) {
    entries[posted % kRoom] = entry;
    ++posted;
  }
  // False if it has been overwritten.
  bool Read(uint64_t number, Replanned& entry) const {
    entry = entries[number % kRoom];
    std::atomic_thread_fence(std::memory_order_acquire);
    return number + kRoom > posted;
  }

  std::atomic<uint64_t> posted;
  std::array<Replanned, kRoom> entries;
};

// The postmaster maps it as it loads the extension, so all of the server's processes share it.
void* const replanned_memory =
    mmap(nullptr, sizeof(ReplannedRing), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);

ReplannedRing& ReplannedSoFar() {
  if (replanned_memory == MAP_FAILED)
    ereport(FATAL, errmsg_internal("could not map anonymous shared memory"));
  return *static_cast<ReplannedRing*>(replanned_memory);
}

using Invalidations = std::span<const SharedInvalidationMessage>;

// A commit names a relation once for each write of its row in pg_class, and again for any other reason.
class ClassWrites {
 public:
  explicit ClassWrites(Invalidations messages)
      : room_(static_cast<uint32*>(palloc(2 * messages.size() * sizeof(uint32)))),
        written_(room_, 0),
        named_(room_ + messages.size(), 0) {
    const auto add = [](std::span<uint32>& list, uint32 item) {
      list = {list.data(), list.size() + 1};
      list.back() = item;
    };
    for (const SharedInvalidationMessage& message : messages) {
      if (message.id == RELOID) add(written_, message.cc.hashValue);
      if (message.id == SHAREDINVALRELCACHE_ID) add(named_, message.rc.relId);
    }
    std::ranges::sort(written_);
    std::ranges::sort(named_);
  }
  void Free() { pfree(room_); }

  // The catalog cache hashes a key of one OID by murmurhash32().
  bool Explain(Oid relation) const {
    const auto count = [](const auto& sorted, uint32 value) {
      return std::ranges::upper_bound(sorted, value) - std::ranges::lower_bound(sorted, value);
    };
    return count(written_, murmurhash32(relation)) >= count(named_, relation);
  }

 private:
  uint32* room_;
  std::span<uint32> written_;
  std::span<uint32> named_;
};

// As ANALYZE, VACUUM and GRANT do.
bool OnlyWritesStatisticsOrRights(Invalidations messages, const ClassWrites& writes) {
  return std::ranges::all_of(messages, [&](const SharedInvalidationMessage& message) {
    if (message.id == SHAREDINVALRELCACHE_ID) return writes.Explain(message.rc.relId);
    return message.id < 0 || message.id == RELOID || message.id == RELNAMENSP ||
           message.id == STATRELATTINH || message.id == STATEXTDATASTXOID;
  });
}

bool PageHasLostRow(Relation table, BlockNumber block) {
  const Buffer buffer = ReadBuffer(table, block);
  LockBuffer(buffer, BUFFER_LOCK_SHARE);
  Page page = BufferGetPage(buffer);
  bool lost = false;
  for (OffsetNumber place = FirstOffsetNumber; !lost && place <= PageGetMaxOffsetNumber(page); ++place) {
    ItemId item = PageGetItemId(page, place);
    if (!ItemIdIsNormal(item)) continue;
    HeapTupleData row{.t_len = ItemIdGetLength(item),
                      .t_tableOid = RelationGetRelid(table),
                      .t_data = reinterpret_cast<HeapTupleHeader>(PageGetItem(page, item))};
    ItemPointerSet(&row.t_self, block, place);
    lost = HeapTupleSatisfiesVisibility(&row, GetActiveSnapshot(), buffer) &&
           !HeapTupleSatisfiesVisibility(&row, SnapshotSelf, buffer);
  }
  UnlockReleaseBuffer(buffer);
  return lost;
}

// Whether a row that the snapshot has in that relation has since been deleted, updated or dropped with it.
bool HasLostRow(Oid relation) {
  const std::optional<ClassRow> then = SnapshotClassRow(relation);
  if (relation < FirstNormalObjectId || !then || !then->is_plain_table) return false;
  Relation table = try_table_open(relation, AccessShareLock);
  if (table == nullptr) return true;
  auto* const entry = makeNode(RangeTblEntry);
  entry->relid = relation;
  CheckRangeTable(lappend(NIL, entry));  // Its file may be newer than the snapshot.

  bool lost = table->rd_tableam != GetHeapamTableAmRoutine();
  Buffer map = InvalidBuffer;
  const BlockNumber blocks = RelationGetNumberOfBlocks(table);
  for (BlockNumber block = 0; !lost && block < blocks; ++block) {
    CHECK_FOR_INTERRUPTS();
    lost = !VM_ALL_VISIBLE(table, block, &map) && PageHasLostRow(table, block);
  }
  if (BufferIsValid(map)) ReleaseBuffer(map);
  table_close(table, AccessShareLock);
  return lost;
}

bool IsInRangeTable(Oid relation, List* range_table) {
  for (int index = 0; index < list_length(range_table); ++index) {
    const Oid used = list_nth_node(RangeTblEntry, range_table, index)->relid;
    if (used >= FirstNormalObjectId && (used == relation || relation == InvalidOid)) return true;
  }
  return false;
}

// The commits that this transaction has found to have left its rows in place.
List* cleared_commits = NIL;

void NoteCleared(TransactionId commit) {
  static MemoryContextCallback forget{.func = [](void*) { cleared_commits = NIL; }};
  if (cleared_commits == NIL) MemoryContextRegisterResetCallback(TopTransactionContext, &forget);
  MemoryContext caller = MemoryContextSwitchTo(TopTransactionContext);
  cleared_commits = lappend_oid(cleared_commits, commit);
  MemoryContextSwitchTo(caller);
}

void FailAsMoved(const char* what) {
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
          errmsg_internal("the plant has rearranged %s during this statement", what));
}

// A job may fill a temporary table and run ANALYZE in one transaction. Only statistics are written in place.
bool IsRedefined(Oid relation, bool for_class_row) {
  const std::optional<ClassRow> now = CurrentClassRow(relation);
  if (now && now->is_temporary) return false;
  if (now) return !for_class_row || !SnapshotSees(now->xmin);
  const std::optional<ClassRow> then = SnapshotClassRow(relation);
  return then && !then->is_temporary;
}

// `relations` has the OIDs that the commit names, and `others` those of them without `for_class_row`.
void CheckCommit(TransactionId commit, List* relations, const List* others, List* range_table) {
  Oid used = InvalidOid;
  for (int i = 0; i < list_length(relations); ++i) {
    if (!IsInRangeTable(list_nth_oid(relations, i), range_table)) continue;
    used = list_nth_oid(relations, i);
    if (used == InvalidOid) FailAsMoved("all its tables");
  }
  // No plan rests on a commit that is still being replayed.
  if (used == InvalidOid || list_member_oid(cleared_commits, commit) || TransactionIdIsInProgress(commit))
    return;
  list_sort(relations, list_oid_cmp);
  list_deduplicate_oid(relations);
  bool redefines = false;
  for (int i = 0; !redefines && i < list_length(relations); ++i)
    redefines = IsRedefined(list_nth_oid(relations, i), !list_member_oid(others, list_nth_oid(relations, i)));
  for (int i = 0; redefines && i < list_length(relations); ++i) {
    if (HasLostRow(list_nth_oid(relations, i))) FailAsMoved(psprintf("the rows of %s", get_rel_name(used)));
  }
  NoteCleared(commit);
}

}  // namespace

void NoteReplannedTables(XLogReaderState* reader) {
  const uint8 kind = KindOf(reader) & XLOG_XACT_OPMASK;
  if (kind != XLOG_XACT_COMMIT && kind != XLOG_XACT_COMMIT_PREPARED) return;
  xl_xact_parsed_commit record;
  ParseCommitRecord(XLogRecGetInfo(reader), DataOf<xl_xact_commit>(reader), &record);
  const Invalidations messages(record.msgs, record.nmsgs);
  if (messages.empty()) return;
  ClassWrites writes(messages);
  if (OnlyWritesStatisticsOrRights(messages, writes)) return writes.Free();

  const TransactionId commit = kind == XLOG_XACT_COMMIT ? XLogRecGetXid(reader) : record.twophase_xid;
  for (const SharedInvalidationMessage& message : messages) {
    if (message.id == SHAREDINVALRELCACHE_ID)
      ReplannedSoFar().Post({commit, message.rc.dbId, message.rc.relId, writes.Explain(message.rc.relId)});
  }
  writes.Free();
  // To drop a table is enough to end the plans that read it. The table that takes its rows is only locked.
  if (record.nrels == 0) return;
  const std::span parts(record.subxacts, record.nsubxacts);
  for (const xl_standby_lock& lock : LoggedLocks()) {
    if (lock.xid == commit || std::ranges::binary_search(parts, lock.xid, TransactionIdPrecedes))
      ReplannedSoFar().Post({commit, lock.dbOid, lock.relOid, false});
  }
}

void RefuseMovedRows(List* range_table) {
  const ReplannedRing& ring = ReplannedSoFar();
  TransactionId commit = InvalidTransactionId;
  List* relations = NIL;  // Those that it names.
  List* others = NIL;
  for (uint64_t number = ring.posted; number > 0; --number) {
    Replanned entry{};
    if (!ring.Read(number - 1, entry)) FailAsMoved("too many tables");
    if (entry.commit != commit) {
      CheckCommit(commit, relations, others, range_table);
      list_free(std::exchange(relations, NIL));
      list_free(std::exchange(others, NIL));
      commit = entry.commit;
      if (SnapshotSees(commit)) return;
    }
    if (entry.database != MyDatabaseId) continue;
    relations = lappend_oid(relations, entry.relation);
    if (!entry.for_class_row) others = lappend_oid(others, entry.relation);
  }
  CheckCommit(commit, relations, others, range_table);
}

}  // namespace pgdiode
