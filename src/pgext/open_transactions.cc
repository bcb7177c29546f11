#include "pgext/open_transactions.h"

#include <algorithm>
#include <utility>

#include "pgext/compat/processes.h"

namespace pgdiode {
namespace {

// pg_subtrans is searched at about 20 million a second.
constexpr uint64 kMostSearchedXids = 20'000'000;
constexpr uint64 kXidsBetweenLooks = 100'000;
constexpr size_t kMostAssignments = 20'000'000;  // 160 MB.

// A vector that needs no destructor.
template <typename T>
struct GrowingList {
  T* items = nullptr;
  size_t size = 0, capacity = 0;

  std::span<T> all() const { return {items, size}; }
  void Add(const T& item) {
    if (size == capacity) {
      capacity = std::max<size_t>(2 * capacity, 1024);
      const size_t bytes = capacity * sizeof(T);
      items = static_cast<T*>(items != nullptr ? repalloc(items, bytes)
                                               : MemoryContextAlloc(TopMemoryContext, bytes));
    }
    items[size++] = item;
  }
  void Clear() {
    if (items != nullptr) pfree(items);
    *this = {};
  }
};

// As of the last look.
struct {
  uint64 next = 0;     // The full ID of the next transaction.
  bool whole = false;  // The lists are.
  GrowingList<TransactionId> running;
  GrowingList<Assignment> assigned;
} last_look;

// The caller may sort its list.
const SnapshotData& TakeFreshSnapshot() {
  static SnapshotData snapshot;
  // PostgreSQL would reuse it until a transaction ends, even after subtransactions have overflowed.
  snapshot.snapXactCompletionCount = 0;
  GetSnapshotData(&snapshot);
  // That has set them, and replay would then conflict with itself.
  MyProc->xmin = TransactionXmin = InvalidTransactionId;
  return snapshot;
}

}  // namespace

const OpenTransactions* ListOpenTransactions() {
  const FullTransactionId next = TransactionCounters().nextXid;
  TransactionId newest = XidFromFullTransactionId(next);
  TransactionIdRetreat(newest);
  RecordKnownAssignedTransactionIds(newest);  // So that pg_subtrans has all its pages.
  const SnapshotData& snapshot = TakeFreshSnapshot();
  const std::span listed(snapshot.subxip, snapshot.subxcnt);
  std::ranges::sort(listed);
  const auto is_new = [&](TransactionId xid) { return TransactionIdFollowsOrEquals(xid, snapshot.xmax); };
  const auto is_listed = [&](TransactionId xid) { return std::ranges::binary_search(listed, xid); };
  const auto has_ended = [&](const Assignment& one) { return !is_new(one.top) && !is_listed(one.top); };

  // Whatever runs now and is not listed has either begun since the last look, or ran then.
  uint64 unseen = XidFromFullTransactionId(next) - (snapshot.suboverflowed ? snapshot.xmin : snapshot.xmax);
  const bool continues = last_look.whole && next.value - last_look.next < unseen;
  if (continues) unseen = next.value - last_look.next;
  GrowingList<TransactionId> ran = std::exchange(last_look.running, {});
  if (!continues) ran.Clear();
  GrowingList<Assignment>& assigned = last_look.assigned;
  assigned.size = std::remove_if(assigned.items, assigned.items + assigned.size, has_ended) - assigned.items;
  if (!continues || assigned.size == 0) assigned.Clear();

  const auto judge = [&](TransactionId xid) {
    if (!TransactionIdIsNormal(xid) || TransactionIdPrecedes(xid, snapshot.xmin) || is_listed(xid)) return;
    const Assignment one{xid, snapshot.suboverflowed ? SubTransGetParent(xid) : InvalidTransactionId};
    if (one.top == InvalidTransactionId && is_new(xid)) last_look.running.Add(xid);
    if (one.top != InvalidTransactionId && !has_ended(one)) assigned.Add(one);
  };
  last_look.next = next.value;
  last_look.whole = unseen <= kMostSearchedXids && assigned.size <= kMostAssignments;
  if (last_look.whole) {
    for (const TransactionId xid : listed) last_look.running.Add(xid);
    for (const TransactionId xid : ran.all()) judge(xid);
    for (uint64 xid = next.value - unseen; xid < next.value; ++xid) judge(static_cast<TransactionId>(xid));
  }
  ran.Clear();
  static constinit OpenTransactions open{};
  open = {snapshot.xmin, snapshot.xmax, last_look.running.all(), assigned.all()};
  return last_look.whole ? &open : nullptr;
}

void FollowOpenTransactions() {
  // Each look goes through all that is assigned.
  const uint64 between = std::max<uint64>(kXidsBetweenLooks, last_look.assigned.size / 4);
  if (TransactionCounters().nextXid.value >= last_look.next + between) ListOpenTransactions();
}

void ResumeOpenTransactions(const OpenTransactions& open, FullTransactionId next) {
  last_look.running.Clear();
  last_look.assigned.Clear();
  for (const TransactionId xid : open.running) last_look.running.Add(xid);
  for (const Assignment& one : open.assigned) last_look.assigned.Add(one);
  last_look.next = next.value;
  last_look.whole = true;
}

}  // namespace pgdiode
