// An index-only scan copies a leaf's entries, and later takes each for a row if the visibility map calls its
// page all-visible. On the plant, a vacuum waits for the scan's pin on a B-tree's leaf before it frees any
// row. Replay does not, and no vacuum does for GiST or SP-GiST. So a dead row's entry can outlast the row,
// whose page is then all-visible.
//
// Here an index gives such a scan an entry only if its page has been all-visible since before the scan began,
// or else if the table has that row for its snapshot. The answer is then right whatever the executor finds in
// the map.
//
// The WAL can also bring a page of the map whole, with a wrong bit from the plant's disk. So that page must
// be one that the mirror has judged.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "builtin_calls.h"
#include "ledger_calls.h"

namespace pgdiode {
struct RowId {
  uint16_t page_high, page_low, line;
};
// The start of IndexScanDescData, from access/relscan.h.
struct IndexScan {
  void *table, *index;
  const int* snapshot_kind;
  std::array<void*, 3> keys;
  bool index_only;
  void* opaque;
  std::array<void*, 4> entry;  // Version 18 has one more.
};
}  // namespace pgdiode

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
using BeginScan = pgdiode::IndexScan*(void* index, int keys, int orderings);
[[gnu::weak]] BeginScan btbeginscan, gistbeginscan, spgbeginscan;
[[gnu::weak]] extern char* BufferBlocks;
[[gnu::weak]] void* repalloc(void* memory, size_t bytes);
[[gnu::weak]] uint64_t GetXLogReplayRecPtr(void* timeline);
[[gnu::weak]] uint8_t visibilitymap_get_status(void* table, uint32_t page, int* buffer);
[[gnu::weak]] void LockBuffer(int buffer, int mode);
[[gnu::weak]] void ReleaseBuffer(int buffer);
[[gnu::weak]] void* table_slot_create(void* table, void* list);
[[gnu::weak]] void ExecDropSingleTupleTableSlot(void* slot);
[[gnu::weak]] bool index_fetch_heap(pgdiode::IndexScan* scan, void* slot);
[[gnu::weak]] void OnlyFromVersion18() asm("ProcessStartupProcInterrupts");
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// Each scan is given room for ours behind PostgreSQL's own, which takes under 200 bytes.
struct Scan {
  union {
    IndexScan stock;
    std::array<char, 384> room;
  };
  struct Own {
    uint64_t trusted_to = 0;  // MapsTrustedTo() before the first entry was read.
    bool begun = false;
    int map = 0;  // A pinned buffer, if any.
    void* slot = nullptr;
  } own;
};

// A stretch of IndexAmRoutine, from access/amapi.h.
struct ScanCalls {
  BeginScan* begin;
  void* restart;
  bool (*next)(IndexScan*, int direction);
  void* bitmap;
  void (*end)(IndexScan*);
};

Scan::Own& OwnPart(IndexScan* scan) { return reinterpret_cast<Scan*>(scan)->own; }

uint64_t MapsTrustedTo() {
  const PageLedger* ledger = LedgerOfMirror();
  const uint64_t judged = ledger != nullptr ? ledger->maps_judged_to() : UINT64_MAX;
  return std::min(GetXLogReplayRecPtr(nullptr), judged);
}

// Replay stamps a page of the map as it sets a bit there, under that page's lock.
bool WasAllVisible(IndexScan* scan, RowId row) {
  constexpr int kAllVisible = 1;
  constexpr int kUnlock = 0;
  constexpr int kShare = 1;
  constexpr size_t kPageBytes = 8192;
  Scan::Own& own = OwnPart(scan);
  const uint32_t page = uint32_t{row.page_high} << 16 | row.page_low;
  if ((visibilitymap_get_status(scan->table, page, &own.map) & kAllVisible) == 0) return false;
  const auto* stamp = reinterpret_cast<const uint32_t*>(BufferBlocks + (own.map - 1) * kPageBytes);
  LockBuffer(own.map, kShare);
  const uint64_t changed = uint64_t{stamp[0]} << 32 | stamp[1];
  LockBuffer(own.map, kUnlock);
  return changed <= own.trusted_to;
}

bool HasRow(IndexScan* scan) {
  RowId& row =
      *reinterpret_cast<RowId*>(reinterpret_cast<void**>(scan + 1) + (&OnlyFromVersion18 != nullptr));
  const RowId first = row;
  if (WasAllVisible(scan, first)) return true;
  Scan::Own& own = OwnPart(scan);
  if (own.slot == nullptr) own.slot = table_slot_create(scan->table, nullptr);
  const bool found = index_fetch_heap(scan, own.slot);
  row = first;  // The fetch has moved it along the row's versions, and the executor may fetch it again.
  return found;
}

// For the kind of index whose scans begin with that function.
template <BeginScan* kStockBegin>
class IndexKind {
 public:
  static void Install(const char* handler) { ReplaceBuiltin(handler, Describe, &stock_describe_); }

 private:
  static uintptr_t Describe(SqlCall* call) {
    const uintptr_t routine = stock_describe_(call);
    auto* word = reinterpret_cast<BeginScan**>(routine);  // NOLINT(performance-no-int-to-ptr)
    while (*word != kStockBegin) ++word;
    ScanCalls& calls = *reinterpret_cast<ScanCalls*>(word);
    stock_ = calls;
    calls.begin = Begin;
    calls.next = Next;
    calls.end = End;
    return routine;
  }

  static IndexScan* Begin(void* index, int keys, int orderings) {
    auto* scan = static_cast<IndexScan*>(repalloc(kStockBegin(index, keys, orderings), sizeof(Scan)));
    OwnPart(scan) = {};
    return scan;
  }

  static bool Next(IndexScan* scan, int direction) {
    constexpr int kMvcc = 0;  // The planner looks at an index's ends with another kind.
    if (!scan->index_only || *scan->snapshot_kind != kMvcc) return stock_.next(scan, direction);
    if (!std::exchange(OwnPart(scan).begun, true)) OwnPart(scan).trusted_to = MapsTrustedTo();
    while (stock_.next(scan, direction)) {
      if (HasRow(scan)) return true;
    }
    return false;
  }

  static void End(IndexScan* scan) {
    const Scan::Own& own = OwnPart(scan);
    if (own.map != 0) ReleaseBuffer(own.map);
    if (own.slot != nullptr) ExecDropSingleTupleTableSlot(own.slot);
    stock_.end(scan);
  }

  static inline SqlFunction stock_describe_ = nullptr;
  static inline ScanCalls stock_{};
};

[[gnu::constructor]] void WrapIndexes() {
  IndexKind<btbeginscan>::Install("bthandler");
  IndexKind<gistbeginscan>::Install("gisthandler");
  IndexKind<spgbeginscan>::Install("spghandler");
}

}  // namespace
}  // namespace pgdiode
