#include "pgext/replay_state.h"

#include <span>

#include "pgext/compat/processes.h"
#include "pgext/dead_locks.h"
#include "pgext/open_transactions.h"
#include "pgext/prepared_locks.h"
#include "pgext/self_test.h"

namespace pgdiode {
namespace {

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

}  // namespace

bool AppendReplayState(StringInfo out) {
  const OpenTransactions* const open = ListOpenTransactions();
  if (open == nullptr) return false;
  ReplayState state{.counters = CurrentCounters(),
                    .oldest_clog_xid = TransactionCounters().oldestClogXid,
                    .latest_completed_xid = open->xmax,
                    .running = static_cast<uint32>(open->running.size()),
                    .assigned = static_cast<uint32>(open->assigned.size())};
  state.counters.oldestActiveXid = open->xmin;
  TransactionIdRetreat(state.latest_completed_xid);

  const int place = out->len;
  Append(out, state);
  for (const TransactionId xid : open->running) Append(out, xid);
  for (const Assignment& one : open->assigned) Append(out, one);
  for (const xl_standby_lock& lock : LoggedLocks()) {
    if (TransactionIdFollowsOrEquals(lock.xid, open->xmin)) Append(out, lock), ++state.locks;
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
  ResumeOpenTransactions({.running = xids, .assigned = assignments}, state.counters.nextXid);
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
