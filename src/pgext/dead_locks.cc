// Releases the locks of transactions that a crash or a failover of the plant has ended. They leave no record,
// and PostgreSQL releases only those older than the oldest that still runs, which a prepared one does for as
// long as it likes. Only prepared transactions outlive a shutdown checkpoint or the end of a recovery.
//
// It watches replay itself, which after a restart reads WAL that the mirror does not send again.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <utility>

#include "replayed_records.h"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] bool TransactionIdDidCommit(uint32_t xid);
[[gnu::weak]] bool TransactionIdDidAbort(uint32_t xid);
[[gnu::weak]] bool StandbyTransactionIdIsPrepared(uint32_t xid);  // Only by its file in pg_twophase.
[[gnu::weak]] void StandbyReleaseLockTree(uint32_t xid, int subtransaction_count, const void* them);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// The kinds of record of each manager.
constexpr uint8_t kPrepare = 0x10;
constexpr uint8_t kLocks = 0x00, kRunningTransactions = 0x10;

// A transaction or a subtransaction that has taken a lock, or was prepared, and may not have ended.
struct Transaction {
  uint32_t xid;
  bool prepared;
};
Transaction* noted = nullptr;
size_t noted_count = 0;
size_t noted_room = 0;

void Note(uint32_t xid, bool prepared) {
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
  for (uint32_t last = 0; const Transaction one : all) {
    if (std::exchange(last, one.xid) != one.xid && !is_over(one)) all[noted_count++] = one;
  }
}

Redo* xlog_redo = nullptr;
Redo* xact_redo = nullptr;
Redo* standby_redo = nullptr;

void RedoStandby(const void* reader) {
  standby_redo(reader);
  if (standbyState == 0) return;
  const auto [kind, data] = RecordOf(reader);
  if (kind == kLocks) {
    for (size_t lock = 0; lock < data[0]; ++lock) Note(data[1 + 3 * lock], /*prepared=*/false);
  } else if (kind == kRunningTransactions) {
    ForgetIf([oldest = data[4]](const Transaction& one) {
      return static_cast<int32_t>(one.xid - oldest) < 0 || TransactionIdDidCommit(one.xid) ||
             TransactionIdDidAbort(one.xid);
    });
  }
}

// A lock is held in the name of the subtransaction that took it.
void RedoTransaction(const void* reader) {
  xact_redo(reader);
  const auto [kind, data] = RecordOf(reader);
  if (standbyState == 0 || kind != kPrepare) return;
  ParsedPrepare parsed{};
  ParsePrepareRecord(kind, data, &parsed);
  Note(data[2], /*prepared=*/true);
  for (const uint32_t xid : std::span(parsed.subtransactions, parsed.subtransaction_count))
    Note(xid, /*prepared=*/true);
}

// One that was prepared before replay began has a file, and its locks were taken in its own name.
void RedoXlog(const void* reader) {
  xlog_redo(reader);
  if (!BeginsRun(RecordOf(reader).kind)) return;
  ForgetIf([](const Transaction& one) {
    if (one.prepared || StandbyTransactionIdIsPrepared(one.xid)) return false;
    StandbyReleaseLockTree(one.xid, 0, nullptr);
    return true;
  });
}

// The library for faster replay takes locks without calling the function that it has replaced. It comes later
// in LD_PRELOAD, so it is set up before this.
[[gnu::constructor(kDeadLocks)]] void WatchReplay() {
  if (&standbyState == nullptr) return;
  xlog_redo = WrapRedo(kXlog, RedoXlog);
  xact_redo = WrapRedo(kTransaction, RedoTransaction);
  standby_redo = WrapRedo(kStandby, RedoStandby);
}

}  // namespace
}  // namespace pgdiode
