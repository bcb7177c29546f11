#include "pgext/replay_state.h"

#include <algorithm>
#include <span>

#include "pgext/compat/processes.h"
#include "pgext/dead_locks.h"
#include "pgext/prepared_locks.h"
#include "pgext/self_test.h"

namespace pgdiode {
namespace {

struct Assignment {
  TransactionId subtransaction;
  TransactionId top;
};

template <typename T>
void Append(StringInfo out, const T& value) {
  appendBinaryStringInfo(out, reinterpret_cast<const char*>(&value), sizeof value);
}

// Only the startup process changes them.
CheckPoint CurrentCounters() {
  const auto& shared = TransactionCounters();
  CheckPoint counters{};
  counters.nextXid = shared.nextXid;
  counters.nextOid = shared.nextOid;
  counters.oldestXid = shared.oldestXid;
  counters.oldestXidDB = shared.oldestXidDB;
  counters.oldestCommitTsXid = shared.oldestCommitTsXid;
  counters.newestCommitTsXid = shared.newestCommitTsXid;
  MultiXactGetCheckptMulti(false, &counters.nextMulti, &counters.nextMultiOffset, &counters.oldestMulti,
                           &counters.oldestMultiDB);
  return counters;
}

TransactionId XidAfter(TransactionId xid) {
  TransactionIdAdvance(xid);
  return xid;
}

TransactionId XidBefore(TransactionId xid) {
  TransactionIdRetreat(xid);
  return xid;
}

}  // namespace

bool AppendReplayState(StringInfo out, uint32 most_xids) {
  ReplayState state{.counters = CurrentCounters(), .oldest_clog_xid = TransactionCounters().oldestClogXid};
  const TransactionId next = XidFromFullTransactionId(state.counters.nextXid);
  RecordKnownAssignedTransactionIds(XidBefore(next));  // So that pg_subtrans has all its pages.
  static SnapshotData snapshot;
  GetSnapshotData(&snapshot);
  // That has set them, and replay would then conflict with itself.
  MyProc->xmin = TransactionXmin = InvalidTransactionId;
  state.counters.oldestActiveXid = snapshot.xmin;
  state.latest_completed_xid = XidBefore(snapshot.xmax);
  const std::span listed(snapshot.subxip, snapshot.subxcnt);
  std::ranges::sort(listed);
  const auto is_running = [&](TransactionId xid) {
    return TransactionIdFollowsOrEquals(xid, snapshot.xmax) || std::ranges::binary_search(listed, xid);
  };
  const auto top_of = [&](TransactionId xid) {
    return snapshot.suboverflowed ? SubTransGetParent(xid) : InvalidTransactionId;
  };
  if (next - (snapshot.suboverflowed ? snapshot.xmin : snapshot.xmax) > most_xids) return false;

  const int place = out->len;
  Append(out, state);
  for (const TransactionId xid : listed) Append(out, xid), ++state.running;
  for (TransactionId xid = snapshot.xmax; xid != next; xid = XidAfter(xid)) {
    if (top_of(xid) == InvalidTransactionId) Append(out, xid), ++state.running;
  }
  for (TransactionId xid = snapshot.xmin; snapshot.suboverflowed && xid != next; xid = XidAfter(xid)) {
    const TransactionId top = top_of(xid);
    if (top != InvalidTransactionId && is_running(top)) Append(out, Assignment{xid, top}), ++state.assigned;
  }
  for (const xl_standby_lock& lock : LoggedLocks()) {
    if (TransactionIdFollowsOrEquals(lock.xid, snapshot.xmin)) Append(out, lock), ++state.locks;
  }
  memcpy(out->data + place, &state, sizeof state);
  return true;
}

void RestoreCounters(const ReplayState& state) {
  const CheckPoint& counters = state.counters;
  auto& shared = TransactionCounters();
  RequireLayout(FullTransactionIdIsValid(shared.nextXid), "order of steps at its start");
  shared.nextXid = counters.nextXid;
  shared.nextOid = counters.nextOid;
  shared.oldestCommitTsXid = counters.oldestCommitTsXid;
  shared.newestCommitTsXid = counters.newestCommitTsXid;
  AdvanceOldestClogXid(state.oldest_clog_xid);
  SetTransactionIdLimit(counters.oldestXid, counters.oldestXidDB);
  MultiXactSetNextMXact(counters.nextMulti, counters.nextMultiOffset);
  MultiXactAdvanceOldest(counters.oldestMulti, counters.oldestMultiDB);
  // From a shutdown checkpoint, PostgreSQL makes no page before that of nextXid or a prepared transaction.
  StartupSUBTRANS(counters.oldestActiveXid);
}

void RestoreTransactions(ReplayState& state) {
  const std::span xids(reinterpret_cast<TransactionId*>(&state + 1), state.running);
  const std::span assignments(reinterpret_cast<Assignment*>(xids.data() + xids.size()), state.assigned);

  RunningTransactionsData running{};  // Zeros say that the list has not overflowed.
  running.xcnt = static_cast<int>(xids.size());
  running.xids = xids.data();
  running.nextXid = XidFromFullTransactionId(state.counters.nextXid);
  running.oldestRunningXid = state.counters.oldestActiveXid;
  running.latestCompletedXid = state.latest_completed_xid;
  // In this state PostgreSQL discards the list that it took from a shutdown checkpoint, if any.
  standbyState = STANDBY_SNAPSHOT_PENDING;
  ProcArrayApplyRecoveryInfo(&running);
  for (Assignment& one : assignments) ProcArrayApplyXidAssignment(one.top, 1, &one.subtransaction);
}

void RestoreLocks(const ReplayState& state) {
  const auto* const assignments =
      reinterpret_cast<const Assignment*>(reinterpret_cast<const TransactionId*>(&state + 1) + state.running);
  const std::span locks(reinterpret_cast<const xl_standby_lock*>(assignments + state.assigned), state.locks);
  TakePreparedLocks();
  for (const xl_standby_lock& lock : locks)
    StandbyAcquireAccessExclusiveLock(lock.xid, lock.dbOid, lock.relOid);
  NoteLocks(locks);
}

}  // namespace pgdiode
