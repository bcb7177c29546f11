// Reads PostgreSQL's catalogs as they were at the active snapshot ("then"), or as they are now.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <new>
#include <span>

#include "snapshot_calls.h"

namespace pgdiode {
// The start of HeapTupleData and HeapTupleHeaderData, from access/htup.h and access/htup_details.h.
struct StoredRow {
  struct Header {
    uint32_t writer, remover, command;
    std::array<uint16_t, 4> place_and_width;
    uint16_t flags;
    uint8_t bytes;
  };
  std::array<uint32_t, 4> size_and_place;
  const Header* header;
};
}  // namespace pgdiode

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern int XactIsoLevel;
[[gnu::weak]] extern uint64_t SharedInvalidMessageCounter;
[[gnu::weak]] extern void* ActivePortal;
[[gnu::weak]] extern int ParallelWorkerNumber;
[[gnu::weak]] void AcceptInvalidationMessages();
[[gnu::weak]] bool ActiveSnapshotSet();
[[gnu::weak]] void* GetActiveSnapshot();
[[gnu::weak]] bool XidInMVCCSnapshot(uint32_t xid, void* snapshot);
[[gnu::weak]] void* try_table_open(uint32_t table, int lock);
[[gnu::weak]] void table_close(void* table, int lock);
[[gnu::weak]] void ScanKeyInit(void* key, int16_t column, uint16_t strategy, uint32_t function,
                               uintptr_t value);
[[gnu::weak]] void* systable_beginscan(void* table, uint32_t index, bool use_index, void* snapshot, int keys,
                                       void* key);
[[gnu::weak]] const pgdiode::StoredRow* systable_getnext(void* scan);
[[gnu::weak]] void systable_endscan(void* scan);
[[gnu::weak]] uint32_t HeapTupleGetUpdateXid(const void* header);
[[gnu::weak]] bool TransactionIdDidCommit(uint32_t xid);
[[gnu::weak]] uint64_t ReadNextFullTransactionId();
[[gnu::weak]] uint32_t get_rel_type_id(uint32_t relation);
[[gnu::weak]] char get_rel_relkind(uint32_t relation);
[[gnu::weak]] char* get_rel_name(uint32_t relation);
[[gnu::weak]] int16_t get_attnum(uint32_t relation, const char* name);
[[gnu::weak]] void* lookup_rowtype_tupdesc(uint32_t type, int32_t modifier);
[[gnu::weak]] void DecrTupleDescRefCount(void* layout);
[[gnu::weak]] int SPI_fnumber(void* layout, const char* column);
[[gnu::weak]] char* SPI_getvalue(const pgdiode::StoredRow* row, void* layout, int column);
[[gnu::weak]] void check_stack_depth();
[[gnu::weak]] void* palloc(size_t bytes);
[[gnu::weak]] void pfree(void* memory);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {

inline constexpr int kAccessShareLock = 1;
inline constexpr uint32_t kFirstUserOid = 16384;

// The numbers and the first columns are from the headers in catalog/.
inline constexpr uint32_t kOidsEqual = 184, kNamesEqual = 62, kOidsAtLeast = 1639;
inline constexpr uint16_t kAtLeast = 4;
struct Lookup {
  uint32_t catalog, index;
  int16_t column;
  uint32_t compare;
  uint16_t strategy = 3;  // "Equal", from access/stratnum.h.
};
inline constexpr Lookup kRelationByOid{1259, 2662, 1, kOidsEqual}, kColumnsOf{1249, 2659, 1, kOidsEqual},
    kChildrenOf{2611, 2187, 2, kOidsEqual}, kFunctionByOid{1255, 2690, 1, kOidsEqual},
    kSchemaByOid{2615, 2685, 1, kOidsEqual}, kSchemaByName{2615, 2684, 2, kNamesEqual},
    kRelationsByName{1259, 2663, 2, kNamesEqual}, kFunctionsByName{1255, 2691, 2, kNamesEqual},
    kOperatorsFrom{2617, 2688, 1, kOidsAtLeast, kAtLeast}, kCastsFrom{2605, 2660, 1, kOidsAtLeast, kAtLeast};
struct Named {  // pg_class, pg_namespace, pg_proc, pg_constraint or pg_attribute.
  uint32_t oid;
  std::array<char, 64> name;
  uint32_t schema;  // Or a column's type.
};
struct Operator {
  Named named;
  uint32_t owner, flags, left, right, result, commutator, negator, function;
};
struct Cast {
  uint32_t oid, source, target, function;
};
struct TableLink {  // pg_inherits.
  uint32_t child, parent, order;
  bool detach_pending;
};
inline constexpr char kTable = 'r', kPartitioned = 'p', kMaterialized = 'm', kView = 'v',
                      kPartitionedIndex = 'I';

template <typename Columns>
const Columns& As(const StoredRow& row) {
  return *reinterpret_cast<const Columns*>(reinterpret_cast<const char*>(row.header) + row.header->bytes);
}

inline uintptr_t NameOf(const StoredRow& row) {
  return reinterpret_cast<uintptr_t>(As<Named>(row).name.data());
}

// A copy in PostgreSQL's current memory context.
template <typename Value>
Value* Allocated(const Value& value) {
  return new (palloc(sizeof value)) Value(value);
}

// Of one of PostgreSQL's lists, which is null if it is empty.
template <typename Item>
std::span<const Item* const> ItemsOf(const void* list) {
  struct List {  // From nodes/pg_list.h.
    int tag, length, room;
    const Item* const* items;
  };
  if (list == nullptr) return {};
  const auto& header = *static_cast<const List*>(list);
  return {header.items, static_cast<size_t>(header.length)};
}

// The transaction that has since deleted or updated a row, or 0.
inline uint32_t Remover(const StoredRow& row) {
  constexpr uint16_t kOnlyLocked = 0x80;
  constexpr uint16_t kNone = 0x800;
  constexpr uint16_t kSeveral = 0x1000;
  const uint16_t flags = row.header->flags;
  if ((flags & (kOnlyLocked | kNone)) != 0) return 0;
  const uint32_t xid = (flags & kSeveral) != 0 ? HeapTupleGetUpdateXid(row.header) : row.header->remover;
  return xid != 0 && TransactionIdDidCommit(xid) ? xid : 0;
}

inline bool IsGone(const StoredRow& row) { return Remover(row) != 0; }
inline bool Exists(const StoredRow& /*row*/) { return true; }

inline bool KeepsOneSnapshot() {
  constexpr int kRepeatableRead = 2;
  return XactIsoLevel >= kRepeatableRead;
}

// It tells the active snapshot from others, for what is remembered about it.
struct SnapshotKey {
  uint64_t transaction;
  uint32_t xmin, xmax, running;
  bool operator==(const SnapshotKey&) const = default;
};
inline SnapshotKey KeyOfSnapshot() {
  const auto* words = static_cast<const uint32_t*>(GetActiveSnapshot());  // From utils/snapshot.h.
  return {began_after, words[1], words[2], words[10]};
}

inline bool Sees(uint32_t commit, void* snapshot = GetActiveSnapshot()) {
  // One that seems to be in the future is from before the IDs wrapped around.
  return !XidInMVCCSnapshot(commit, snapshot) ||
         static_cast<int32_t>(commit - static_cast<uint32_t>(ReadNextFullTransactionId())) >= 0;
}

// A rebuild of a catalog drops its older rows, and freezes the rest so that any snapshot finds them. But each
// still names its writer.
inline bool IsNewer(const StoredRow& row) { return !Sees(row.header->writer); }

// It passes `test` the column as text, which is empty for a null.
bool WithText(const Lookup& lookup, const StoredRow& row, const char* column, auto test) {
  void* const layout = lookup_rowtype_tupdesc(get_rel_type_id(lookup.catalog), -1);
  char* const text = SPI_getvalue(&row, layout, SPI_fnumber(layout, column));
  DecrTupleDescRefCount(layout);
  const bool result = test(text != nullptr ? text : "");
  if (text != nullptr) pfree(text);
  return result;
}

inline bool Says(const Lookup& lookup, const StoredRow& row, const char* column, char letter) {
  return WithText(lookup, row, column, [&](const char* text) { return *text == letter; });
}

// A parsed expression also has each part's place in the statement that made it, up to version 16.
inline bool SameButForPlaces(const char* one, const char* other) {
  constexpr const char* kPlace = " :location ";
  constexpr const char* kNumber = "-0123456789";
  while (const char* place = strstr(one, kPlace)) {
    const size_t bytes = place - one + strlen(kPlace);
    if (strncmp(one, other, bytes) != 0) return false;
    one += bytes + strspn(one + bytes, kNumber);
    other += bytes + strspn(other + bytes, kNumber);
  }
  return strcmp(one, other) == 0;
}

inline bool Agree(const Lookup& lookup, const StoredRow& then, const StoredRow& now,
                  std::initializer_list<const char*> columns) {
  return std::ranges::all_of(columns, [&](const char* column) {
    return WithText(lookup, then, column, [&](const char* old_text) {
      return WithText(lookup, now, column,
                      [&](const char* text) { return SameButForPlaces(old_text, text); });
    });
  });
}

// Tables and types nest, and PostgreSQL fails a statement that goes too deep.
// NOLINTBEGIN(misc-no-recursion)
bool AnyInScan(void* scan, auto test) {
  check_stack_depth();
  const StoredRow* row = systable_getnext(scan);
  while (row != nullptr && !test(*row)) row = systable_getnext(scan);
  systable_endscan(scan);
  return row != nullptr;
}

bool AnyInTable(void* table, void* snapshot, auto test) {
  return AnyInScan(systable_beginscan(table, 0, false, snapshot, 0, nullptr), test);
}

bool Any(void* snapshot, const Lookup& lookup, uintptr_t value, auto test) {
  std::array<uint64_t, 16> key{};  // Room for a ScanKeyData.
  ScanKeyInit(key.data(), lookup.column, lookup.strategy, lookup.compare, value);
  void* const catalog = try_table_open(lookup.catalog, kAccessShareLock);
  const bool found =
      AnyInScan(systable_beginscan(catalog, lookup.index, true, snapshot, 1, key.data()), test);
  table_close(catalog, kAccessShareLock);
  return found;
}

bool AnyThen(const Lookup& lookup, uintptr_t value, auto test) {
  return Any(GetActiveSnapshot(), lookup, value, test);
}
bool AnyNow(const Lookup& lookup, uintptr_t value, auto test) { return Any(nullptr, lookup, value, test); }

// Whether a row is newer than the snapshot, which has none that was the `same`.
bool IsWithoutPast(const StoredRow& now, const Lookup& lookup, uintptr_t value, auto same) {
  return IsNewer(now) &&
         !AnyThen(lookup, value, [&](const StoredRow& then) { return !IsNewer(then) && same(then, now); });
}
// NOLINTEND(misc-no-recursion)

inline bool IsNew(uint32_t relation) { return !AnyThen(kRelationByOid, relation, Exists); }

}  // namespace pgdiode
