// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "newer_columns.h"

#include "catalog_rows.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern int constraint_exclusion;
[[gnu::weak]] bool bms_is_member(int member, const void* set);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// The numbers and the first columns are from the headers in catalog/. Version 18 has moved conrelid.
constexpr Lookup kDefaultsOf{2604, 2656, 2, kOidsEqual};
Lookup ConstraintsOf() {
  constexpr uint32_t kConstraints = 2606;
  return {kConstraints, 2665, get_attnum(kConstraints, "conrelid"), kOidsEqual};
}
struct Default {  // pg_attrdef.
  uint32_t oid, table;
  int16_t column;
};

// It is 0 for a dropped column, which has no type, and negative for the system's.
int NumberOf(const StoredRow& column) {
  return As<Named>(column).schema == 0 ? 0 : get_attnum(As<Named>(column).oid, As<Named>(column).name.data());
}

bool SameColumn(const StoredRow& then, const StoredRow& now) {
  return Agree(kColumnsOf, then, now, {"attnum", "attname", "atttypid", "attcollation"});
}

// A virtual column is computed as it is read.
bool HasNewExpression(const StoredRow& column) {
  return Says(kColumnsOf, column, "attgenerated", 'v') &&
         AnyNow(kDefaultsOf, As<Named>(column).oid, [&](const StoredRow& row) {
           return As<Default>(row).column == NumberOf(column) && IsNewer(row);
         });
}

bool ColumnsDiffer(uint32_t relation, auto reads) {
  bool reads_all = true;
  bool dropped = false;
  const bool changed = AnyNow(kColumnsOf, relation, [&](const StoredRow& now) {
    const int number = NumberOf(now);
    if (number == 0) {
      dropped |= IsWithoutPast(now, kColumnsOf, relation, SameColumn) &&
                 (WasRebuilt(kColumnsOf.catalog) || AnyThen(kColumnsOf, relation, [&](const StoredRow& then) {
                    return Agree(kColumnsOf, then, now, {"attnum"});
                  }));
    }
    if (number <= 0) return false;
    if (!reads(number)) return reads_all = false;
    return IsNewer(now) && (IsWithoutPast(now, kColumnsOf, relation, SameColumn) || HasNewExpression(now));
  });
  return (changed || (dropped && reads_all)) && !IsNew(relation);
}

// Whether a row that the snapshot sees may have changed since. It scans the table, so it remembers a "no"
// until the snapshot or the `definition` is another.
bool MayHaveChangedRow(uint32_t relation, uint64_t definition) {
  struct Known {
    SnapshotKey snapshot;
    uint64_t definition;
    uint32_t relation;
    bool operator==(const Known&) const = default;
  };
  static std::array<Known, 1024> unchanged{};
  const Known asked{KeyOfSnapshot(), definition, relation};
  Known& known = unchanged[(relation + definition) % unchanged.size()];
  if (known == asked) return false;
  if (MayHaveRow(relation, IsGone)) return true;
  known = asked;
  return false;
}

// The sum of the transactions that have added or validated one since the snapshot, or 0. A unique one needs a
// new index, which counts as a rebuild, and foreign keys guide only estimates.
uint64_t NewConstraints(uint32_t table, bool with_checks) {
  uint64_t writers = 0;
  AnyNow(kColumnsOf, table, [&](const StoredRow& now) {
    const auto was_nullable = [&](const StoredRow& then) {
      return SameColumn(then, now) ? Says(kColumnsOf, then, "attnotnull", 'f')
                                   : Agree(kColumnsOf, then, now, {"attnum"});
    };
    if (IsNewer(now) && Says(kColumnsOf, now, "attnotnull", 't') &&
        (WasRebuilt(kColumnsOf.catalog) || AnyThen(kColumnsOf, table, was_nullable)))
      writers += now.header->writer;
    return false;
  });
  const Lookup lookup = ConstraintsOf();
  const auto is_valid = [&](const StoredRow& row) { return Says(lookup, row, "convalidated", 't'); };
  AnyNow(lookup, table, [&](const StoredRow& now) {
    if (!IsNewer(now) || !is_valid(now)) return false;
    const auto is_it = [&](const StoredRow& then) { return As<Named>(then).oid == As<Named>(now).oid; };
    const auto held = [&](const StoredRow& then, const StoredRow& /*now*/) {
      return is_it(then) && is_valid(then);
    };
    // From version 18, a column can be NOT NULL before that is validated.
    const bool guides = Says(lookup, now, "contype", 'n')
                            ? WasRebuilt(lookup.catalog) || AnyThen(lookup, table, is_it)
                            : with_checks && Says(lookup, now, "contype", 'c');
    if (guides && IsWithoutPast(now, lookup, table, held)) writers += now.header->writer;
    return false;
  });
  return writers;
}

}  // namespace

bool Reads(const NamedRelation& named, int column) {
  constexpr int kWholeRow = 7;  // Less FirstLowInvalidHeapAttributeNumber, from access/sysattr.h.
  return bms_is_member(kWholeRow, named.columns) || bms_is_member(kWholeRow + column, named.columns);
}

// Under READ COMMITTED, a command such as COPY takes its snapshot before it waits for a migration's lock. If
// that changed no row, the answer is the one after it. The statement's lock keeps the columns as they are.
bool HadOtherColumns(const NamedRelation& named) {
  const auto reads = [&](int number) { return Reads(named, number); };
  return named.oid >= kFirstUserOid && ColumnsDiffer(named.oid, reads) &&
         (KeepsOneSnapshot() || MayHaveChangedRow(named.oid, 0));
}

bool HadOtherFields(uint32_t relation) {
  return ColumnsDiffer(relation, [](int /*number*/) { return true; });
}

// The plant has checked every row that it still had. To scan all partitions would take longer than a retry.
// NOLINTNEXTLINE(misc-no-recursion)
bool HadFewerConstraints(const NamedRelation& named, bool alone) {
  constexpr int kAlways =
      1;  // From optimizer/cost.h. By default, checks count only for the parts of a union.
  if (named.oid < kFirstUserOid) return false;
  const uint64_t added = NewConstraints(named.oid, !alone || constraint_exclusion == kAlways);
  if (added != 0 &&
      ((KeepsOneSnapshot() && get_rel_relkind(named.oid) == kPartitioned && !IsNew(named.oid)) ||
       MayHaveChangedRow(named.oid, added)))
    return true;
  // NOLINTNEXTLINE(misc-no-recursion)
  return !alone && AnyNow(kChildrenOf, named.oid, [](const StoredRow& row) {
    return HasOpened(As<TableLink>(row).child) &&
           HadFewerConstraints({.oid = As<TableLink>(row).child}, false);
  });
}

}  // namespace pgdiode
