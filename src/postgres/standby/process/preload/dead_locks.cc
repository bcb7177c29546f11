// Releases the locks of transactions that a crash or a failover of the plant has ended. They leave no record,
// and PostgreSQL releases only those older than the oldest that still runs, which a prepared one does for as
// long as it likes. Only prepared transactions outlive a shutdown checkpoint or the end of a recovery.
//
// It watches replay itself, which after a restart reads WAL that the mirror does not send again.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <utility>

#include "builtin_calls.h"

// From access/xlogrecord.h, access/xlogreader.h, access/xact.h and storage/standbydefs.h, of versions 14 to
// 18. Most are only the start of PostgreSQL's structure.
namespace pgdiode {
struct ReplayedHeader {
  uint32_t length, xid;
  uint64_t previous;
  uint8_t info;
  uint32_t crc;
};
struct ReaderOf14 {
  std::array<uint64_t, 7> unused;
  const ReplayedHeader* header;
  const uint32_t* data;
};
struct DecodedRecord {
  std::array<uint64_t, 5> unused;
  ReplayedHeader header;
  uint32_t origin, top_xid;
  const uint32_t* data;
};
struct ReaderFrom15 {
  std::array<uint64_t, 13> unused;
  const DecodedRecord* record;
};
struct ParsedPrepare {
  std::array<uint32_t, 5> unused;
  uint32_t subtransaction_count;
  const uint32_t* subtransactions;
  std::array<char, 1024> room;  // For the rest, which is about 300 bytes.
};
using Redo = void(const void* reader);
}  // namespace pgdiode

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern pgdiode::Redo* RmgrTable[];  // NOLINT(modernize-avoid-c-arrays): as its pointers.
[[gnu::weak]] extern int standbyState;            // 0 unless replay takes locks.
[[gnu::weak]] void RegisterCustomRmgr();          // From version 15 on.
[[gnu::weak]] void ParsePrepareRecord(uint8_t info, const void* data, pgdiode::ParsedPrepare* parsed);
[[gnu::weak]] bool TransactionIdDidCommit(uint32_t xid);
[[gnu::weak]] bool TransactionIdDidAbort(uint32_t xid);
[[gnu::weak]] bool StandbyTransactionIdIsPrepared(uint32_t xid);  // Only by its file in pg_twophase.
[[gnu::weak]] void StandbyReleaseLockTree(uint32_t xid, int subtransaction_count, const void* them);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// From access/rmgrlist.h, and the kinds of record of each.
constexpr size_t kXlog = 0, kTransaction = 1, kStandby = 8;
constexpr uint8_t kShutdownCheckpoint = 0x00, kEndOfRecovery = 0x90;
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

struct Record {
  uint8_t kind;
  const uint32_t* data;
};

Record RecordOf(const void* reader) {
  constexpr uint8_t kKindMask = 0xF0;
  if (&RegisterCustomRmgr == nullptr) {
    const auto* old = static_cast<const ReaderOf14*>(reader);
    return {static_cast<uint8_t>(old->header->info & kKindMask), old->data};
  }
  const DecodedRecord* record = static_cast<const ReaderFrom15*>(reader)->record;
  return {static_cast<uint8_t>(record->header.info & kKindMask), record->data};
}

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

// One that was prepared before replay began has a file, and its locks were listed in its own name.
void RedoXlog(const void* reader) {
  xlog_redo(reader);
  if (const uint8_t kind = RecordOf(reader).kind; kind != kShutdownCheckpoint && kind != kEndOfRecovery)
    return;
  ForgetIf([](const Transaction& one) {
    if (one.prepared || StandbyTransactionIdIsPrepared(one.xid)) return false;
    StandbyReleaseLockTree(one.xid, 0, nullptr);
    return true;
  });
}

// Returns the function that it replaces. From access/xlog_internal.h: it is the second pointer of an entry.
Redo* Wrap(size_t manager, Redo* ours) {
  Redo*& redo = RmgrTable[manager * (&RegisterCustomRmgr == nullptr ? 7 : 8) + 1];
  MakeWritable(static_cast<void*>(&redo));
  return std::exchange(redo, ours);
}

// The library for faster replay takes locks without calling the function that it has replaced. It comes later
// in LD_PRELOAD, so it is set up before this.
[[gnu::constructor]] void WatchReplay() {
  if (&standbyState == nullptr) return;
  xlog_redo = Wrap(kXlog, RedoXlog);
  xact_redo = Wrap(kTransaction, RedoTransaction);
  standby_redo = Wrap(kStandby, RedoStandby);
}

}  // namespace
}  // namespace pgdiode
