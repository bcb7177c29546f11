#include "pgext/dead_locks.h"

#include <algorithm>
#include <cstdlib>
#include <span>
#include <tuple>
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
xl_standby_lock* logged = nullptr;
size_t logged_count = 0;
size_t logged_room = 0;

template <typename T>
void Push(T*& array, size_t& count, size_t& room, const T& value) {
  if (count == room) {
    room = 2 * room + 256;
    void* const larger = realloc(array, room * sizeof value);
    if (larger == nullptr) abort();
    array = static_cast<T*>(larger);
  }
  array[count++] = value;
}

void Note(TransactionId xid, bool prepared) {
  if (xid == 0 || (!prepared && noted_count > 0 && noted[noted_count - 1].xid == xid)) return;
  Push(noted, noted_count, noted_room, {xid, prepared});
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

void NoteLocks(std::span<const xl_standby_lock> locks) {
  for (const xl_standby_lock& lock : locks) {
    Note(lock.xid, /*prepared=*/false);
    Push(logged, logged_count, logged_room, lock);
  }
}

std::span<const xl_standby_lock> LoggedLocks() { return {logged, logged_count}; }

// A lock is held in the name of the subtransaction that took it.
void NotePrepared(xl_xact_prepare& record) {
  xl_xact_parsed_prepare parsed;
  ParsePrepareRecord(XLOG_XACT_PREPARE, &record, &parsed);
  Note(record.xid, /*prepared=*/true);
  for (const TransactionId xid : std::span(parsed.subxacts, parsed.nsubxacts)) Note(xid, /*prepared=*/true);
}

void ForgetEndedTransactions(const xl_running_xacts& record) {
  const auto has_ended = [&](const auto& one) {
    return TransactionIdPrecedes(one.xid, record.oldestRunningXid) || TransactionIdDidCommit(one.xid) ||
           TransactionIdDidAbort(one.xid);
  };
  ForgetIf(has_ended);
  // The plant lists its locks again before each such record.
  const auto key = [](const xl_standby_lock& lock) { return std::tuple(lock.xid, lock.dbOid, lock.relOid); };
  std::ranges::sort(logged, logged + logged_count, {}, key);
  const auto same = [&](const xl_standby_lock& a, const xl_standby_lock& b) { return key(a) == key(b); };
  xl_standby_lock* const end = std::unique(logged, logged + logged_count, same);
  logged_count = std::remove_if(logged, end, has_ended) - logged;
}

// One that was prepared before replay began has a file, and its locks were taken in its own name.
void ReleaseDeadLocks() {
  logged_count = 0;
  ForgetIf([](const Transaction& one) {
    if (one.prepared || StandbyTransactionIdIsPrepared(one.xid)) return false;
    StandbyReleaseLockTree(one.xid, 0, nullptr);
    return true;
  });
}

}  // namespace pgdiode
