// What differs between major versions in the structures that describe processes and their locks.
#pragma once

#include "pgext/compat/server.h"

extern "C" {
#include <libpq/auth.h>
#include <postmaster/bgworker.h>
#include <storage/pmsignal.h>
#include <storage/procarray.h>
#include <storage/shmem.h>
}

namespace pgdiode {

// From 1 to pgstat_fetch_stat_numbackends().
inline const PgBackendStatus* BackendStatusAt(int index) {
#if PG_VERSION_NUM >= 160000
  return &pgstat_get_local_beentry_by_index(index)->backendStatus;
#else
  return &pgstat_fetch_stat_local_beentry(index)->backendStatus;
#endif
}

inline bool IsIoWorker([[maybe_unused]] BackendType type) {
#if PG_VERSION_NUM >= 180000
  return type == B_IO_WORKER;
#else
  return false;
#endif
}

inline LocalTransactionId LocalTransactionOf(const PGPROC& process) {
#if PG_VERSION_NUM >= 170000
  return process.vxid.lxid;
#else
  return process.lxid;
#endif
}

inline bool HasRecoveryConflict(PGPROC& process) {
#if PG_VERSION_NUM >= 190000
  // These only ask a session whether it is in the way, and stay pending while it waits for its client.
  constexpr uint32 kQuestions = 1 << RECOVERY_CONFLICT_BUFFERPIN | 1 << RECOVERY_CONFLICT_BUFFERPIN_DEADLOCK |
                                1 << RECOVERY_CONFLICT_STARTUP_DEADLOCK;
  return (pg_atomic_read_u32(&process.pendingRecoveryConflicts) & ~kQuestions) != 0;
#else
  return process.recoveryConflictPending;
#endif
}

#if PG_VERSION_NUM >= 190000
inline constexpr auto PROCSIG_RECOVERY_CONFLICT_LOCK = RECOVERY_CONFLICT_LOCK;
inline constexpr auto PROCSIG_RECOVERY_CONFLICT_SNAPSHOT = RECOVERY_CONFLICT_SNAPSHOT;
inline void CancelVirtualTransaction(VirtualTransactionId transaction, RecoveryConflictReason reason) {
  SignalRecoveryConflictWithVirtualXID(transaction, reason);
}
#endif

// The head of a ring that runs through PROCLOCK::procLink.
inline auto* LocksOf(PGPROC& process, int partition) {
#if PG_VERSION_NUM >= 160000
  return &process.myProcLocks[partition].head;
#else
  return &process.myProcLocks[partition];
#endif
}

// Whether each lock table starts with half of its entries, and takes more from the spare shared memory.
inline constexpr bool kLockTablesGrow = PG_VERSION_NUM < 190000;

inline HTAB* AttachSharedHash(const char* name, int64_t entries, HASHCTL& info, int flags) {
#if PG_VERSION_NUM >= 190000
  return ShmemInitHash(name, entries, &info, flags);
#else
  return ShmemInitHash(name, entries / 2, entries, &info, flags);
#endif
}

}  // namespace pgdiode
