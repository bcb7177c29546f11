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
  Oid relation;  // InvalidOid stands for all.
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

// ANALYZE, VACUUM and GRANT write only statistics and pg_class, and name a relation only for its own row
// there.
bool OnlyWritesStatisticsOrRights(std::span<const SharedInvalidationMessage> messages) {
  size_t rows = 0;
  for (const SharedInvalidationMessage& message : messages) {
    if (message.id == RELOID) {
      ++rows;
    } else if (message.id >= 0 && message.id != RELNAMENSP && message.id != STATRELATTINH &&
               message.id != STATEXTDATASTXOID) {
      return false;
    }
  }
  const std::span hashes(static_cast<uint32*>(palloc(rows * sizeof(uint32))), rows);
  for (const SharedInvalidationMessage& message : messages) {
    if (message.id == RELOID) hashes[--rows] = message.cc.hashValue;
  }
  std::ranges::sort(hashes);
  const bool explained = std::ranges::all_of(messages, [&](const SharedInvalidationMessage& message) {
    // So does the catalog cache hash a key of one OID.
    return message.id != SHAREDINVALRELCACHE_ID ||
           std::ranges::binary_search(hashes, murmurhash32(message.rc.relId));
  });
  pfree(hashes.data());
  return explained;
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

void CheckCommit(TransactionId commit, const List* relations, List* range_table) {
  Oid used = InvalidOid;
  for (int i = 0; i < list_length(relations); ++i) {
    if (!IsInRangeTable(list_nth_oid(relations, i), range_table)) continue;
    used = list_nth_oid(relations, i);
    if (used == InvalidOid) FailAsMoved("all its tables");
  }
  // No plan rests on a commit that is still being replayed.
  if (used == InvalidOid || list_member_oid(cleared_commits, commit) || TransactionIdIsInProgress(commit))
    return;
  for (int i = 0; i < list_length(relations); ++i) {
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
  const std::span<const SharedInvalidationMessage> messages(record.msgs, record.nmsgs);
  if (messages.empty() || OnlyWritesStatisticsOrRights(messages)) return;

  const TransactionId commit = kind == XLOG_XACT_COMMIT ? XLogRecGetXid(reader) : record.twophase_xid;
  for (const SharedInvalidationMessage& message : messages) {
    if (message.id == SHAREDINVALRELCACHE_ID)
      ReplannedSoFar().Post({commit, message.rc.dbId, message.rc.relId});
  }
  // To drop a table is enough to end the plans that read it. The table that takes its rows is only locked.
  if (record.nrels == 0) return;
  const std::span parts(record.subxacts, record.nsubxacts);
  for (const xl_standby_lock& lock : LoggedLocks()) {
    if (lock.xid == commit || std::ranges::binary_search(parts, lock.xid, TransactionIdPrecedes))
      ReplannedSoFar().Post({commit, lock.dbOid, lock.relOid});
  }
}

void RefuseMovedRows(List* range_table) {
  const ReplannedRing& ring = ReplannedSoFar();
  TransactionId commit = InvalidTransactionId;
  List* relations = NIL;  // Those that it names.
  for (uint64_t number = ring.posted; number > 0; --number) {
    Replanned entry{};
    if (!ring.Read(number - 1, entry)) FailAsMoved("too many tables");
    if (entry.commit != commit) {
      CheckCommit(commit, relations, range_table);
      list_free(std::exchange(relations, NIL));
      commit = entry.commit;
      if (SnapshotSees(commit)) return;
    }
    if (entry.database == MyDatabaseId && (relations == NIL || llast_oid(relations) != entry.relation))
      relations = lappend_oid(relations, entry.relation);
  }
  CheckCommit(commit, relations, range_table);
}

}  // namespace pgdiode
