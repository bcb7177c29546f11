#include "pgext/index_only_scans.h"

#include <algorithm>
#include <array>
#include <utility>

#include "pgext/replay/visibility_clears.h"
#include "pgext/self_test.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

// Each scan is given room for our part behind PostgreSQL's own, which may grow at its end in a minor release.
struct Scan {
  union {
    IndexScanDescData stock;
    std::array<char, 2 * sizeof(IndexScanDescData)> room;
  };
  struct Own {
    XLogRecPtr trusted_to = 0;  // MapsTrustedTo() before the first entry was read.
    bool begun = false;
    Buffer map = InvalidBuffer;  // It is pinned.
    TupleTableSlot* slot = nullptr;
  } own;
};

Scan::Own& OwnPart(IndexScanDesc scan) { return reinterpret_cast<Scan*>(scan)->own; }

XLogRecPtr MapsTrustedTo() {
  const PageLedger* ledger = LedgerOfMirror();
  const XLogRecPtr judged = ledger != nullptr ? ledger->maps_judged_to() : UINT64_MAX;
  return std::min(GetXLogReplayRecPtr(nullptr), judged);
}

// Replay stamps a page of the map as it sets a bit there, under that page's lock.
bool WasAllVisible(IndexScanDesc scan) {
  Scan::Own& own = OwnPart(scan);
  if (!VM_ALL_VISIBLE(scan->heapRelation, ItemPointerGetBlockNumber(&scan->xs_heaptid), &own.map))
    return false;
  LockBuffer(own.map, BUFFER_LOCK_SHARE);
  const XLogRecPtr changed = PageGetLSN(PageOf(own.map));
  LockBuffer(own.map, BUFFER_LOCK_UNLOCK);
#if PG_VERSION_NUM >= 150000
  if (changed > own.trusted_to) return replay::LastBitSetAt(own.map, changed) <= own.trusted_to;
#endif
  return changed <= own.trusted_to;
}

bool HasRow(IndexScanDesc scan) {
  if (WasAllVisible(scan)) return true;
  Scan::Own& own = OwnPart(scan);
  if (own.slot == nullptr) own.slot = table_slot_create(scan->heapRelation, nullptr);
  const ItemPointerData first = scan->xs_heaptid;
  const bool found = index_fetch_heap(scan, own.slot);
  // The fetch has moved it along the row's versions, and the executor may fetch it again.
  scan->xs_heaptid = first;
  return found;
}

// For the access method whose scans have these three functions.
template <ambeginscan_function kBegin, amgettuple_function kNext, amendscan_function kEnd>
class IndexKind {
 public:
  static Datum Describe(Datum stock) {
    auto* routine = reinterpret_cast<IndexAmRoutine*>(stock);  // NOLINT(performance-no-int-to-ptr)
#if PG_VERSION_NUM >= 190000
    static IndexAmRoutine copy;  // The server's is constant, and callers keep the pointer.
    routine = &(copy = *routine);
#endif
    RequireLayout(
        routine->ambeginscan == kBegin && routine->amgettuple == kNext && routine->amendscan == kEnd,
        "index access methods");
    routine->ambeginscan = Begin;
    routine->amgettuple = Next;
    routine->amendscan = End;
    return PointerGetDatum(routine);
  }

 private:
  static IndexScanDesc Begin(Relation index, int keys, int orderings) {
    auto* scan = static_cast<IndexScanDesc>(repalloc(kBegin(index, keys, orderings), sizeof(Scan)));
    OwnPart(scan) = {};
    return scan;
  }

  static bool Next(IndexScanDesc scan, ScanDirection direction) {
    // The planner looks at an index's ends with another type of snapshot.
    if (!scan->xs_want_itup || scan->xs_snapshot->snapshot_type != SNAPSHOT_MVCC)
      return kNext(scan, direction);
    if (!std::exchange(OwnPart(scan).begun, true)) OwnPart(scan).trusted_to = MapsTrustedTo();
    while (kNext(scan, direction)) {
      if (HasRow(scan)) return true;
    }
    return false;
  }

  static void End(IndexScanDesc scan) {
    const Scan::Own& own = OwnPart(scan);
    if (own.map != InvalidBuffer) ReleaseBuffer(own.map);
    if (own.slot != nullptr) ExecDropSingleTupleTableSlot(own.slot);
    kEnd(scan);
  }
};

}  // namespace

Datum DescribeBtree(FunctionCallInfo call, PGFunction stock) {
  return IndexKind<btbeginscan, btgettuple, btendscan>::Describe(stock(call));
}

Datum DescribeGist(FunctionCallInfo call, PGFunction stock) {
  return IndexKind<gistbeginscan, gistgettuple, gistendscan>::Describe(stock(call));
}

Datum DescribeSpGist(FunctionCallInfo call, PGFunction stock) {
  return IndexKind<spgbeginscan, spggettuple, spgendscan>::Describe(stock(call));
}

}  // namespace pgdiode
