// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "newer_catalogs.h"

#include <array>
#include <cstddef>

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

// PostgreSQL's own, which are the same in versions 14 to 18 but for last arguments that some lack.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern uint32_t MyDatabaseId;
[[gnu::weak]] bool LockHeldByMe(const void* tag, int mode, bool or_stronger);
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
[[gnu::weak]] void visibilitymap_count(void* table, uint32_t* all_visible, uint32_t* all_frozen);
[[gnu::weak]] char* get_rel_name(uint32_t relation);
[[gnu::weak]] char get_rel_relkind(uint32_t relation);
[[gnu::weak]] bool get_rel_relispartition(uint32_t relation);
[[gnu::weak]] uint32_t get_rel_namespace(uint32_t relation);
[[gnu::weak]] char* get_namespace_name(uint32_t schema);
[[gnu::weak]] int16_t get_attnum(uint32_t relation, const char* name);
[[gnu::weak]] uint32_t get_default_partition_oid(uint32_t parent);
[[gnu::weak]] void check_stack_depth();
[[gnu::weak]] void pfree(void* memory);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

constexpr int kAccessShareLock = 1;

// The numbers and the first columns are from the headers in catalog/.
constexpr uint32_t kOidsEqual = 184, kNamesEqual = 62;
struct Lookup {
  uint32_t catalog, index;
  int16_t column;
  uint32_t equal;
};
constexpr Lookup kRelationByOid{1259, 2662, 1, kOidsEqual}, kRelationsByName{1259, 2663, 2, kNamesEqual},
    kSchemaByName{2615, 2684, 2, kNamesEqual}, kColumnsOf{1249, 2659, 1, kOidsEqual},
    kRulesOf{2618, 2693, 3, kOidsEqual}, kParentsOf{2611, 2680, 1, kOidsEqual},
    kChildrenOf{2611, 2187, 2, kOidsEqual};
struct Named {  // pg_class, pg_namespace or pg_attribute.
  uint32_t oid;
  std::array<char, 64> name;
  uint32_t schema;
};
struct Link {  // pg_inherits.
  uint32_t child, parent, order;
  bool detach_pending;
};
constexpr char kTable = 'r', kPartitioned = 'p', kMaterialized = 'm', kView = 'v';

template <typename Columns>
const Columns& As(const StoredRow& row) {
  return *reinterpret_cast<const Columns*>(reinterpret_cast<const char*>(row.header) + row.header->bytes);
}

// The transaction that has since deleted or updated a row, or 0.
uint32_t Remover(const StoredRow& row) {
  constexpr uint16_t kOnlyLocked = 0x80;
  constexpr uint16_t kNone = 0x800;
  constexpr uint16_t kSeveral = 0x1000;
  const uint16_t flags = row.header->flags;
  if ((flags & (kOnlyLocked | kNone)) != 0) return 0;
  const uint32_t xid = (flags & kSeveral) != 0 ? HeapTupleGetUpdateXid(row.header) : row.header->remover;
  return xid != 0 && TransactionIdDidCommit(xid) ? xid : 0;
}

bool IsGone(const StoredRow& row) { return Remover(row) != 0; }
bool Exists(const StoredRow& /*row*/) { return true; }

// Tables nest, and PostgreSQL fails a statement that goes too deep.
// NOLINTBEGIN(misc-no-recursion)
bool AnyInScan(void* scan, auto test) {
  check_stack_depth();
  const StoredRow* row = systable_getnext(scan);
  while (row != nullptr && !test(*row)) row = systable_getnext(scan);
  systable_endscan(scan);
  return row != nullptr;
}

bool Any(void* snapshot, const Lookup& lookup, uintptr_t value, auto test) {
  constexpr uint16_t kEqual = 3;
  std::array<uint64_t, 16> key{};  // Room for a ScanKeyData.
  ScanKeyInit(key.data(), lookup.column, kEqual, lookup.equal, value);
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

// It takes a name that PostgreSQL has allocated, or null.
bool AnyNamedThen(const Lookup& lookup, char* name, auto test) {
  if (name == nullptr) return true;
  const bool found = AnyThen(lookup, reinterpret_cast<uintptr_t>(name),
                             [&](const StoredRow& row) { return test(As<Named>(row)); });
  pfree(name);
  return found;
}

bool IsNew(uint32_t relation) { return !AnyThen(kRelationByOid, relation, Exists); }

bool TookAnothersName(uint32_t relation) {
  return AnyNamedThen(
      kSchemaByName, get_namespace_name(get_rel_namespace(relation)), [&](const Named& schema) {
        return AnyNamedThen(kRelationsByName, get_rel_name(relation), [&](const Named& owner) {
          return owner.schema == schema.oid && owner.oid != relation;
        });
      });
}

// The index lists them by number, and a dropped one keeps its place.
bool ColumnTookAnothersName(uint32_t relation) {
  int then = 0;
  return AnyThen(kColumnsOf, relation, [&](const StoredRow& row) {
    const int now = get_attnum(relation, As<Named>(row).name.data());
    if (now < 0) return false;
    ++then;
    return now != 0 && now != then;
  });
}

// Whether the snapshot may see such a row there, or in a descendant.
bool MayHaveRow(uint32_t relation, bool (*test)(const StoredRow&)) {
  void* const table = try_table_open(relation, kAccessShareLock);
  if (table == nullptr) return true;
  const char kind = get_rel_relkind(relation);
  bool found = kind != kPartitioned;
  if (kind == kTable) {
    // In a table that is newer than the snapshot, it sees only what COPY FREEZE wrote.
    uint32_t all_visible = 0;
    visibilitymap_count(table, &all_visible, nullptr);
    found = (all_visible > 0 || !IsNew(relation)) &&
            AnyInScan(systable_beginscan(table, 0, false, GetActiveSnapshot(), 0, nullptr), test);
  }
  table_close(table, kAccessShareLock);
  return found || AnyNow(kChildrenOf, relation,
                         [&](const StoredRow& row) { return MayHaveRow(As<Link>(row).child, test); });
}

// PostgreSQL itself goes by the snapshot while a detach is pending. A child that has left and come back
// counts, since its bounds may be others.
bool HasLeft(const StoredRow& row) {
  const Link& link = As<Link>(row);
  const uint32_t remover = Remover(row);
  return remover != 0 && !link.detach_pending && !AnyNow(kParentsOf, link.child, [&](const StoredRow& next) {
           return As<Link>(next).detach_pending && next.header->writer == remover;
         });
}

bool HasJoined(const StoredRow& newest) {
  const Link& now = As<Link>(newest);
  return XidInMVCCSnapshot(newest.header->writer, GetActiveSnapshot()) &&
         !AnyThen(kParentsOf, now.child, [&](const StoredRow& row) {
           return As<Link>(row).parent == now.parent && (now.detach_pending || !As<Link>(row).detach_pending);
         });
}

bool IsLeaf(uint32_t child) {
  return get_rel_relispartition(child) && get_rel_relkind(child) != kPartitioned;
}

// A child that the plan has no use for is not opened. One that has joined may have brought rows, or have
// taken them from the default partition.
bool HadOtherChildren(uint32_t parent) {
  if (AnyThen(kChildrenOf, parent, HasLeft)) return true;
  bool joined = false;
  const bool differs = AnyNow(kChildrenOf, parent, [&](const StoredRow& row) {
    const Link& link = As<Link>(row);
    if (!HasOpened(link.child)) return false;
    if (!HasJoined(row)) return !IsLeaf(link.child) && HadOtherChildren(link.child);
    joined = true;
    return MayHaveRow(link.child, Exists);
  });
  const uint32_t rest = joined ? get_default_partition_oid(parent) : 0;
  return differs || (rest != 0 && MayHaveRow(rest, IsGone));
}
// NOLINTEND(misc-no-recursion)

}  // namespace

bool HasOpened(uint32_t relation) {
  struct Tag {  // LOCKTAG, from storage/lock.h.
    uint32_t database, relation;
    std::array<uint8_t, 7> zeros{};
    uint8_t method = 1;
  };
  const Tag own{MyDatabaseId, relation};
  const Tag shared{0, relation};
  return LockHeldByMe(&own, kAccessShareLock, false) || LockHeldByMe(&shared, kAccessShareLock, false);
}

bool MeantOtherRows(uint32_t relation) {
  constexpr uint32_t kFirstUserOid = 16384;
  if (relation < kFirstUserOid) return false;
  if (TookAnothersName(relation) || ColumnTookAnothersName(relation)) return true;
  const char kind = get_rel_relkind(relation);
  if (kind == kView) return AnyThen(kRulesOf, relation, IsGone);
  // A new table would pass for an empty one. A new partition was an empty part of its parent.
  const bool stores_rows = kind == kTable || kind == kPartitioned || kind == kMaterialized;
  return (stores_rows && IsNew(relation) && !get_rel_relispartition(relation)) || HadOtherChildren(relation);
}

}  // namespace pgdiode
