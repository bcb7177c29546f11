// A crash or a failover ends the plant's sessions, so PostgreSQL can afford to lose the records that would
// have told them of a change. A mirror's sessions live on, and are told here, as the plant's next run begins:
//
// - A rebuilt catalog's new file counts from its relation map's record, but only the commit announces it.
// - A database's move counts from its commit, but only the later removal of the old files ends sessions.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <algorithm>
#include <array>
#include <cstdint>

#include "replayed_records.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] void SendSharedInvalidMessages(const void* messages, int count);
[[gnu::weak]] void LockSharedObjectForSession(uint32_t catalog, uint32_t object, uint16_t part, int mode);
[[gnu::weak]] void UnlockSharedObjectForSession(uint32_t catalog, uint32_t object, uint16_t part, int mode);
[[gnu::weak]] void ResolveRecoveryConflictWithDatabase(uint32_t database);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// One whose old files have not been removed. A cancelled move stays here, so the newest replaces the oldest.
struct Move {
  uint32_t database;
  bool may_have_committed;
};
std::array<Move, 256> moves;
size_t moves_begun = 0;

Redo* xlog_redo = nullptr;
Redo* xact_redo = nullptr;
Redo* database_redo = nullptr;

// From commands/dbcommands_xlog.h: each record begins with its database, and a copy's third word is its
// source.
void RedoDatabase(const void* reader) {
  constexpr uint8_t kFileCopy = 0x00;
  database_redo(reader);
  const auto [kind, data] = RecordOf(reader);
  std::ranges::replace(moves, data[0], Move{}, &Move::database);
  if (kind == kFileCopy && data[2] == data[0]) moves[moves_begun++ % moves.size()] = {data[0], false};
}

// The copy names no transaction. But few commits other than a move's insist on being flushed.
void RedoTransaction(const void* reader) {
  constexpr uint8_t kCommitWithFlags = 0x80;  // From access/xact.h.
  constexpr uint32_t kForcesFlush = 1U << 31;
  xact_redo(reader);
  const auto [kind, data] = RecordOf(reader);
  if (kind != kCommitWithFlags || (data[2] & kForcesFlush) == 0) return;
  for (Move& move : moves) move.may_have_committed = move.database != 0;
}

// As replay of the lost record would have done. The lock keeps newcomers out meanwhile.
void EndSessionsIn(uint32_t database) {
  constexpr uint32_t kDatabases = 1262;
  constexpr int kAccessExclusiveLock = 8;
  LockSharedObjectForSession(kDatabases, database, 0, kAccessExclusiveLock);
  ResolveRecoveryConflictWithDatabase(database);
  UnlockSharedObjectForSession(kDatabases, database, 0, kAccessExclusiveLock);
}

void RedoXlog(const void* reader) {
  if (standbyState == 0 || !BeginsRun(RecordOf(reader).kind)) return xlog_redo(reader);
  // From storage/sinval.h. It must be sent while the rebuild's lock still keeps sessions from the catalog.
  struct {
    int8_t kind = -2;
    uint32_t database = 0, relation = 0, unused = 0;
  } constexpr kForgetEveryRelation;
  SendSharedInvalidMessages(&kForgetEveryRelation, 1);
  xlog_redo(reader);
  for (Move& move : moves) {
    if (const Move last = std::exchange(move, {}); last.may_have_committed) EndSessionsIn(last.database);
  }
}

// Around dead_locks.cc, since a login that holds its database's lock may wait for one that is released there.
[[gnu::constructor(kAfterDeadLocks)]] void WatchRuns() {
  if (&standbyState == nullptr) return;
  xlog_redo = WrapRedo(kXlog, RedoXlog);
  xact_redo = WrapRedo(kTransaction, RedoTransaction);
  database_redo = WrapRedo(kDatabase, RedoDatabase);
}

}  // namespace
}  // namespace pgdiode
