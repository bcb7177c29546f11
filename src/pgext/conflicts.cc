#include "pgext/conflicts.h"

#include <csignal>

#include "pgext/compat/server.h"
#include "pgext/disk_priority.h"

extern "C" {
#include <storage/procarray.h>
}

namespace pgdiode {
namespace {

// In the startup process, GetConflictingVirtualXIDs() and GetLockConflicts() each return the same array every
// time. So these are the lists that ResolveRecoveryConflictWithVirtualXIDs() works through.
const VirtualTransactionId* snapshot_conflicts = nullptr;
const VirtualTransactionId* lock_conflicts = nullptr;

VirtualTransactionId last_cancelled;
bool cancelling_others = false;

// Until then, a signal to the holders of a lock only asks them to look for a deadlock.
bool StandbyDelayHasPassed() {
  TimestampTz received = 0;
  bool streamed = false;
  GetXLogReceiptTime(&received, &streamed);
  const int delay = streamed ? max_standby_streaming_delay : max_standby_archive_delay;
  return delay >= 0 && TimestampDifferenceExceeds(received, GetCurrentTimestamp(), delay);
}

}  // namespace

void FindConflictLists() {
  if (lock_conflicts != nullptr || !InHotStandby) return;
  VirtualTransactionId* const list = GetConflictingVirtualXIDs(InvalidTransactionId, InvalidOid);
  SetInvalidVirtualTransactionId(list[0]);
  snapshot_conflicts = list;
  const LOCKTAG unused = RelationLockTag(InvalidOid, InvalidOid);
  lock_conflicts = GetLockConflicts(&unused, AccessExclusiveLock, nullptr);
}

void CancelOthersInConflict(pid_t process, int signal) {
  // Only SignalVirtualTransaction() sends a signal under that lock in that mode.
  if (lock_conflicts == nullptr || signal != SIGUSR1 || cancelling_others ||
      !LWLockHeldByMeInMode(ProcArrayLock, LW_SHARED) || !StandbyDelayHasPassed())
    return;
  NoteReplayCancelsReaders();
  const PGPROC* const session = BackendPidGetProcWithLock(process);
  if (session == nullptr) return;
  VirtualTransactionId cancelled;
  GET_VXID_FROM_PGPROC(cancelled, *session);
  if (VirtualTransactionIdEquals(cancelled, last_cancelled)) return;
  last_cancelled = cancelled;

  const bool for_lock = MyProc->waitLock != nullptr;
  const auto reason = for_lock ? PROCSIG_RECOVERY_CONFLICT_LOCK : PROCSIG_RECOVERY_CONFLICT_SNAPSHOT;
  // Those before it have ended. If it is not in the list, that list is of an earlier conflict.
  for (const auto* other = for_lock ? lock_conflicts : snapshot_conflicts;
       VirtualTransactionIdIsValid(*other); ++other) {
    if (cancelling_others) CancelVirtualTransaction(*other, reason);
    cancelling_others |= VirtualTransactionIdEquals(*other, cancelled);
  }
  cancelling_others = false;
}

}  // namespace pgdiode
