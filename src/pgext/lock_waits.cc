#include "postgres/replay/library/lock_waits.h"

#include <span>

#include "postgres/replay/library/server.h"

extern "C" {
#include <access/transam.h>
#include <access/xlogutils.h>
#include <catalog/pg_database_d.h>
#include <commands/dbcommands_xlog.h>
#include <postmaster/startup.h>
#include <storage/lock.h>
#include <storage/standby.h>
}

namespace pgdiode::replay {
namespace {

// After 10 s it may be replay itself that has filled the table. Only a restart makes that larger.
constexpr int kNaps = 10'000;
constexpr int kNapMicroseconds = 1000;

void (*stock_standby_redo)(XLogReaderState*);
void (*stock_database_redo)(XLogReaderState*);

// As PostgreSQL would take it, but for the error. Taking it once more then needs no room.
template <typename Redo>
void WithLock(const LOCKTAG& tag, Redo redo) {
  bool taken = false;
  for (int naps = 0; !taken && naps < kNaps; ++naps) {
    if (naps > 0) pg_usleep(kNapMicroseconds);
#if PG_VERSION_NUM >= 180000
    if (naps > 0) ProcessStartupProcInterrupts();
    taken = LockAcquireExtended(&tag, AccessExclusiveLock, true, false, false, nullptr, false) !=
            LOCKACQUIRE_NOT_AVAIL;
#else
    if (naps > 0) HandleStartupProcInterrupts();
    taken =
        LockAcquireExtended(&tag, AccessExclusiveLock, true, false, false, nullptr) != LOCKACQUIRE_NOT_AVAIL;
#endif
  }
  redo();
  if (taken) LockRelease(&tag, AccessExclusiveLock, true);
}

bool IsOfKind(XLogReaderState* reader, uint8 kind) {
  return (XLogRecGetInfo(reader) & ~XLR_INFO_MASK) == kind;
}

void RedoStandby(XLogReaderState* reader) {
  if (standbyState == STANDBY_DISABLED || !IsOfKind(reader, XLOG_STANDBY_LOCK))
    return stock_standby_redo(reader);
  const auto* record = reinterpret_cast<const xl_standby_locks*>(XLogRecGetData(reader));
  for (const xl_standby_lock& lock : std::span(&record->locks[0], record->nlocks)) {
    // PostgreSQL passes over these too.
    if (!TransactionIdIsValid(lock.xid) || TransactionIdDidCommit(lock.xid) ||
        TransactionIdDidAbort(lock.xid))
      continue;
    LOCKTAG tag;
    SET_LOCKTAG_RELATION(tag, lock.dbOid, lock.relOid);
    WithLock(tag, [&] { StandbyAcquireAccessExclusiveLock(lock.xid, lock.dbOid, lock.relOid); });
  }
}

void RedoDatabase(XLogReaderState* reader) {
  if (!InHotStandby || !IsOfKind(reader, XLOG_DBASE_DROP)) return stock_database_redo(reader);
  LOCKTAG tag;
  SET_LOCKTAG_OBJECT(tag, InvalidOid, DatabaseRelationId,
                     reinterpret_cast<const xl_dbase_drop_rec*>(XLogRecGetData(reader))->db_id, 0);
  WithLock(tag, [&] { stock_database_redo(reader); });
}

}  // namespace

void WaitForRoomForLocks() {
  stock_standby_redo = RmgrTable[RM_STANDBY_ID].rm_redo;
  RmgrTable[RM_STANDBY_ID].rm_redo = RedoStandby;
  stock_database_redo = RmgrTable[RM_DBASE_ID].rm_redo;
  RmgrTable[RM_DBASE_ID].rm_redo = RedoDatabase;
}

}  // namespace pgdiode::replay
