#include "pgext/dead_locks.h"

#include <algorithm>
#include <cstdlib>
#include <span>
#include <utility>

namespace pgdiode {
namespace {

// A transaction or a subtransaction that has taken a lock, or was prepared, and may not have ended.
struct Transaction {
  TransactionId xid;
  bool prepared;
};
Transaction* noted = nullptr;
size_t noted_count = 0;
size_t noted_room = 0;

void Note(TransactionId xid, bool prepared) {
  if (xid == 0 || (!prepared && noted_count > 0 && noted[noted_count - 1].xid == xid)) return;
  if (noted_count == noted_room) {
    noted_room = 2 * noted_room + 256;
    void* const larger = realloc(noted, noted_room * sizeof *noted);
    if (larger == nullptr) abort();
    noted = static_cast<Transaction*>(larger);
  }
  noted[noted_count++] = {xid, prepared};
}

// Calls `is_over` once for each.
void ForgetIf(auto is_over) {
  const std::span all(noted, noted_count);
  std::ranges::sort(all, {}, [](const Transaction& one) { return std::pair(one.xid, !one.prepared); });
  noted_count = 0;
  for (TransactionId last = 0; const Transaction one : all) {
    if (std::exchange(last, one.xid) != one.xid && !is_over(one)) all[noted_count++] = one;
  }
}

}  // namespace

void NoteLockHolders(const xl_standby_locks& record) {
  for (const xl_standby_lock& lock : std::span(&record.locks[0], record.nlocks))
    Note(lock.xid, /*prepared=*/false);
}

// A lock is held in the name of the subtransaction that took it.
void NotePrepared(xl_xact_prepare& record) {
  xl_xact_parsed_prepare parsed;
  ParsePrepareRecord(XLOG_XACT_PREPARE, &record, &parsed);
  Note(record.xid, /*prepared=*/true);
  for (const TransactionId xid : std::span(parsed.subxacts, parsed.nsubxacts)) Note(xid, /*prepared=*/true);
}

void ForgetEndedTransactions(const xl_running_xacts& record) {
  ForgetIf([&](const Transaction& one) {
    return TransactionIdPrecedes(one.xid, record.oldestRunningXid) || TransactionIdDidCommit(one.xid) ||
           TransactionIdDidAbort(one.xid);
  });
}

// One that was prepared before replay began has a file, and its locks were taken in its own name.
void ReleaseDeadLocks() {
  ForgetIf([](const Transaction& one) {
    if (one.prepared || StandbyTransactionIdIsPrepared(one.xid)) return false;
    StandbyReleaseLockTree(one.xid, 0, nullptr);
    return true;
  });
}

}  // namespace pgdiode
