// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "newer_catalogs.h"

#include "catalog_rows.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18 but for last arguments that some lack.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern uint32_t MyDatabaseId;
[[gnu::weak]] bool LockHeldByMe(const void* tag, int mode, bool or_stronger);
[[gnu::weak]] void visibilitymap_count(void* table, uint32_t* all_visible, uint32_t* all_frozen);
[[gnu::weak]] bool has_subclass(uint32_t relation);
[[gnu::weak]] char get_rel_persistence(uint32_t relation);
[[gnu::weak]] bool get_rel_relispartition(uint32_t relation);
[[gnu::weak]] uint32_t get_rel_namespace(uint32_t relation);
[[gnu::weak]] char* get_namespace_name(uint32_t schema);
[[gnu::weak]] uint32_t get_default_partition_oid(uint32_t parent);
[[gnu::weak]] void* RelationGetPartitionQual(void* table);
[[gnu::weak]] void* CreateExecutorState();
[[gnu::weak]] void FreeExecutorState(void* executor);
[[gnu::weak]] void* ExecPrepareCheck(void* condition, void* executor);
[[gnu::weak]] void** MakePerTupleExprContext(void* executor);  // Its second word is the row to look at.
[[gnu::weak]] void ReScanExprContext(void** context);
[[gnu::weak]] bool ExecCheck(void* condition, void** context);
[[gnu::weak]] void* table_slot_create(void* table, void* list);
[[gnu::weak]] void ExecForceStoreHeapTuple(const pgdiode::StoredRow* row, void* slot, bool free_it);
[[gnu::weak]] void ExecDropSingleTupleTableSlot(void* slot);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// The numbers and the first columns are from the headers in catalog/.
constexpr Lookup kRulesOf{2618, 2693, 3, kOidsEqual}, kParentsOf{2611, 2680, 1, kOidsEqual};
constexpr char kUnlogged = 'u';

// It takes a name that PostgreSQL has allocated, or null.
bool AnyNamedThen(const Lookup& lookup, char* name, auto test) {
  if (name == nullptr) return true;
  const bool found = AnyThen(lookup, reinterpret_cast<uintptr_t>(name),
                             [&](const StoredRow& row) { return test(As<Named>(row)); });
  pfree(name);
  return found;
}

// A rebuilt catalog cannot tell whose name a newer row has taken. This counts those rows.
int UntracedNames(const Lookup& lookup, uint32_t oid) {
  if (!WasRebuilt(lookup.catalog)) return 0;
  const auto same = [&](const StoredRow& then, const StoredRow& now) {
    return As<Named>(then).name == As<Named>(now).name &&
           (lookup.catalog != kRelationByOid.catalog || As<Named>(then).schema == As<Named>(now).schema);
  };
  int rows = 0;
  AnyNow(lookup, oid,
         [&](const StoredRow& now) { return rows += IsWithoutPast(now, lookup, oid, same), false; });
  return rows;
}

bool TookAnothersName(uint32_t relation) {
  if (UntracedNames(kRelationByOid, relation) > 0 ||
      UntracedNames(kSchemaByOid, get_rel_namespace(relation)) > 0)
    return true;
  return AnyNamedThen(
      kSchemaByName, get_namespace_name(get_rel_namespace(relation)), [&](const Named& schema) {
        return AnyNamedThen(kRelationsByName, get_rel_name(relation), [&](const Named& owner) {
          return owner.schema == schema.oid && owner.oid != relation;
        });
      });
}

// The index lists them by number, and a dropped one keeps its place. For a name to pass on, two rows change.
bool ColumnTookAnothersName(uint32_t relation) {
  int then = 0;
  return UntracedNames(kColumnsOf, relation) > 1 || AnyThen(kColumnsOf, relation, [&](const StoredRow& row) {
           const int now = get_attnum(relation, As<Named>(row).name.data());
           if (now < 0) return false;
           ++then;
           return now != 0 && now != then;
         });
}

// Tables nest, and PostgreSQL fails a statement that goes too deep.
// NOLINTBEGIN(misc-no-recursion)

// Whether the snapshot may see a row in a default partition that is now outside its bounds. Below the top of
// a partitioned one, PostgreSQL may still have the older bounds.
bool MayHaveStrayRow(uint32_t rest) {
  if (!MayHaveRow(rest, IsGone)) return false;
  void* const table = try_table_open(rest, kAccessShareLock);
  if (table == nullptr) return true;
  bool found = get_rel_relkind(rest) != kTable || get_rel_persistence(rest) == kUnlogged || WasRebuilt(rest);
  if (!found) {
    void* const executor = CreateExecutorState();
    void* const bounds = ExecPrepareCheck(RelationGetPartitionQual(table), executor);
    void** const context = MakePerTupleExprContext(executor);
    void* const slot = context[1] = table_slot_create(table, nullptr);
    found = AnyInTable(table, GetActiveSnapshot(), [&](const StoredRow& row) {
      if (!IsGone(row)) return false;
      ReScanExprContext(context);
      ExecForceStoreHeapTuple(&row, slot, false);
      return !ExecCheck(bounds, context);
    });
    ExecDropSingleTupleTableSlot(slot);
    FreeExecutorState(executor);
  }
  table_close(table, kAccessShareLock);
  return found;
}

// PostgreSQL itself goes by the snapshot while a detach is pending. A child that has left and come back
// counts, since its bounds may be others.
bool HasLeft(const StoredRow& row) {
  const auto& link = As<TableLink>(row);
  const uint32_t remover = Remover(row);
  return remover != 0 && !link.detach_pending && !AnyNow(kParentsOf, link.child, [&](const StoredRow& next) {
           return As<TableLink>(next).detach_pending && next.header->writer == remover;
         });
}

bool HasJoined(const StoredRow& newest) {
  const auto& now = As<TableLink>(newest);
  return XidInMVCCSnapshot(newest.header->writer, GetActiveSnapshot()) &&
         !AnyThen(kParentsOf, now.child, [&](const StoredRow& row) {
           return As<TableLink>(row).parent == now.parent &&
                  (now.detach_pending || !As<TableLink>(row).detach_pending);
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
    const auto& link = As<TableLink>(row);
    if (!HasOpened(link.child)) return false;
    if (!HasJoined(row)) return !IsLeaf(link.child) && HadOtherChildren(link.child);
    joined = true;
    return MayHaveRow(link.child, Exists);
  });
  const uint32_t rest = joined ? get_default_partition_oid(parent) : 0;
  return differs || (rest != 0 && MayHaveStrayRow(rest));
}
// NOLINTEND(misc-no-recursion)

// ANALYZE takes the mark from a table whose last child has left.
bool MayHaveHadChildren(uint32_t relation) {
  return has_subclass(relation) || AnyThen(kRelationByOid, relation, [](const StoredRow& row) {
           return Says(kRelationByOid, row, "relhassubclass", 't');
         });
}

// The planner also marks a table as read alone if its row says that it has no children.
bool SaidOnly(const NamedRelation& named) {
  return !named.with_children && has_subclass(named.oid) && !AnyThen(kRelationByOid, named.oid, IsGone);
}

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

// NOLINTBEGIN(misc-no-recursion)
bool MayHaveRow(uint32_t relation, bool (*test)(const StoredRow&)) {
  if (get_rel_persistence(relation) == kUnlogged || WasRebuilt(relation)) return true;
  void* const table = try_table_open(relation, kAccessShareLock);
  if (table == nullptr) return true;
  const char kind = get_rel_relkind(relation);
  bool found = kind != kPartitioned;
  if (kind == kTable) {
    // In a table that is newer than the snapshot, it sees only what COPY FREEZE wrote.
    uint32_t all_visible = 0;
    visibilitymap_count(table, &all_visible, nullptr);
    found = (all_visible > 0 || !IsNew(relation) || WasRebuilt(kRelationByOid.catalog)) &&
            AnyInTable(table, GetActiveSnapshot(), test);
  }
  table_close(table, kAccessShareLock);
  return found || AnyNow(kChildrenOf, relation,
                         [&](const StoredRow& row) { return MayHaveRow(As<TableLink>(row).child, test); });
}
// NOLINTEND(misc-no-recursion)

bool MeantOtherRows(const NamedRelation& named) {
  const uint32_t relation = named.oid;
  if (relation < kFirstUserOid) return false;
  if (TookAnothersName(relation) || ColumnTookAnothersName(relation)) return true;
  const char kind = get_rel_relkind(relation);
  if (kind == kView)
    return AnyThen(kRulesOf, relation, IsGone) ||
           (WasRebuilt(kRulesOf.catalog) && AnyNow(kRulesOf, relation, IsNewer));
  // A new table would pass for an empty one. A new partition was an empty part of its parent.
  const bool stores_rows = kind == kTable || kind == kPartitioned || kind == kMaterialized;
  if (stores_rows && IsNew(relation) && !get_rel_relispartition(relation)) return true;
  if (SaidOnly(named)) return false;
  // A rebuilt pg_inherits has no trace of a child that has left.
  return HadOtherChildren(relation) || (WasRebuilt(kChildrenOf.catalog) && MayHaveHadChildren(relation));
}

bool ChildrenChangedSince(void* older, bool count_empty) {
  // pg_inherits also has the parts of an index.
  const auto matters = [](const TableLink& link) {
    return HasOpened(link.parent) && get_rel_relkind(link.parent) != kPartitionedIndex;
  };
  const auto has_left = [&](const StoredRow& row) {
    return IsGone(row) && matters(As<TableLink>(row)) && HasOpened(As<TableLink>(row).child);
  };
  const auto has_joined = [&](const StoredRow& row) {
    const auto& link = As<TableLink>(row);
    return !Sees(row.header->writer, older) && matters(link) && !HasOpened(link.child) &&
           (count_empty || MayHaveRow(link.child, Exists));
  };
  void* const links = try_table_open(kChildrenOf.catalog, kAccessShareLock);
  const bool changed = AnyInTable(links, older, has_left) || AnyInTable(links, nullptr, has_joined);
  table_close(links, kAccessShareLock);
  return changed;
}

}  // namespace pgdiode
