#include "pgext/lock_waits.h"

#include <span>

#include "pgext/lock_table.h"

namespace pgdiode {
namespace {

// After 10 s it may be replay itself that has filled the table. Only a restart makes that larger.
constexpr int kNaps = 10'000;
constexpr int kNapMicroseconds = 1000;

// As PostgreSQL would take it, but for the error. Taking it once more then needs no room.
bool AwaitLock(const LOCKTAG& tag) {
  for (int naps = 0; naps < kNaps; ++naps) {
#if PG_VERSION_NUM >= 180000
    if (LockAcquireExtended(&tag, AccessExclusiveLock, true, false, false, nullptr, false)) return true;
    ProcessStartupProcInterrupts();
#else
    if (LockAcquireExtended(&tag, AccessExclusiveLock, true, false, false, nullptr)) return true;
    HandleStartupProcInterrupts();
#endif
    AwaitLockRoom(kNapMicroseconds);
  }
  return false;
}

// PostgreSQL passes over the others.
bool IsStillHeld(const xl_standby_lock& lock) {
  return TransactionIdIsValid(lock.xid) && !TransactionIdDidCommit(lock.xid) &&
         !TransactionIdDidAbort(lock.xid);
}

}  // namespace

void RedoLocksWithRoom(XLogReaderState* reader, RedoFunction redo) {
  const auto* record = DataOf<xl_standby_locks>(reader);
  const std::span locks(&record->locks[0], record->nlocks);
  size_t taken = 0;
  for (const xl_standby_lock& lock : locks) {
    if (IsStillHeld(lock) && !AwaitLock(RelationLockTag(lock.dbOid, lock.relOid))) break;
    ++taken;
  }
  redo(reader);
  for (const xl_standby_lock& lock : locks.first(taken)) {
    const LOCKTAG tag = RelationLockTag(lock.dbOid, lock.relOid);
    if (IsStillHeld(lock)) LockRelease(&tag, AccessExclusiveLock, true);
  }
}

void RedoDatabaseDropWithRoom(XLogReaderState* reader, RedoFunction redo) {
  LOCKTAG tag;
  SET_LOCKTAG_OBJECT(tag, InvalidOid, DatabaseRelationId, DataOf<xl_dbase_drop_rec>(reader)->db_id, 0);
  const bool taken = AwaitLock(tag);
  redo(reader);
  if (taken) LockRelease(&tag, AccessExclusiveLock, true);
}

}  // namespace pgdiode
