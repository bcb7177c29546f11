// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "newer_definitions.h"

#include <cstdlib>
#include <cstring>
#include <utility>

#include "catalog_rows.h"
#include "newer_columns.h"
#include "newer_names.h"
#include "newer_searches.h"
#include "snapshot_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] uint32_t GetUserId();
[[gnu::weak]] bool has_privs_of_role(uint32_t member, uint32_t role);
[[gnu::weak]] int check_enable_rls(uint32_t relation, uint32_t role, bool no_error);
[[gnu::weak]] uint32_t getBaseType(uint32_t type);
[[gnu::weak]] uint32_t get_element_type(uint32_t type);
[[gnu::weak]] uint32_t get_range_subtype(uint32_t type);
[[gnu::weak]] uint32_t get_multirange_range(uint32_t type);
[[gnu::weak]] uint32_t get_typ_typrelid(uint32_t type);
[[gnu::weak]] char get_typtype(uint32_t type);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// The numbers and the first columns are from the headers in catalog/.
constexpr Lookup kLabelsOf{3501, 3503, 2, kOidsEqual}, kPoliciesOf{3256, 3258, 3, kOidsEqual},
    kAggregateByOid{2600, 2650, 1, kOidsEqual};
struct Label {  // pg_enum.
  uint32_t oid, type;
  float order;
  std::array<char, 64> name;
};
struct Policy {
  uint32_t oid;
  std::array<char, 64> name;
  uint32_t table;
  char command;
};

bool SameAggregate(uint32_t old_one, uint32_t new_one) {
  return AnyThen(kAggregateByOid, old_one, [&](const StoredRow& then) {
    return !IsNewer(then) && AnyNow(kAggregateByOid, new_one, [&](const StoredRow& now) {
      return Agree(kAggregateByOid, then, now,
                   {"aggtransfn", "aggfinalfn", "aggcombinefn", "aggserialfn", "aggdeserialfn", "aggmtransfn",
                    "aggminvtransfn", "aggmfinalfn", "aggsortop", "aggtranstype", "aggmtranstype",
                    "agginitval", "aggminitval"});
    });
  });
}

bool SameFunction(const StoredRow& then, const StoredRow& now) {
  return Agree(kFunctionByOid, then, now,
               {"prolang", "prosecdef", "proisstrict", "prorettype", "proargtypes", "proargnames",
                "proargdefaults", "prosrc", "probin", "prosqlbody", "proconfig"}) &&
         (!Says(kFunctionByOid, now, "prokind", 'a') ||
          SameAggregate(As<Named>(then).oid, As<Named>(now).oid));
}

// Whether its schema has taken the name of another, in which the function's name meant other words.
bool SchemaTookName(const StoredRow& schema, const StoredRow& function) {
  return IsNewer(schema) && AnyThen(kSchemaByName, NameOf(schema), [&](const StoredRow& owner) {
           const auto in_it = [&](const StoredRow& then) {
             return As<Named>(then).schema == As<Named>(owner).oid;
           };
           const auto same = [&](const StoredRow& then) {
             return in_it(then) && SameFunction(then, function);
           };
           return As<Named>(owner).oid != As<Named>(schema).oid &&
                  AnyThen(kFunctionsByName, NameOf(function), in_it) &&
                  !AnyThen(kFunctionsByName, NameOf(function), same);
         });
}

bool SamePolicy(const StoredRow& then, const StoredRow& now) {
  return Agree(kPoliciesOf, then, now, {"polpermissive", "polqual"});
}

bool LimitsReading(const StoredRow& policy, uint32_t reader) {
  const char command = As<Policy>(policy).command;
  return (command == 'r' || command == '*') &&
         WithText(kPoliciesOf, policy, "polroles", [&](const char* list) {
           for (; list != nullptr; list = strchr(list + 1, ',')) {
             const uint32_t role = strtoul(list + 1, nullptr, 10);
             if (role == 0 || has_privs_of_role(reader, role)) return true;  // 0 is PUBLIC.
           }
           return false;
         });
}

// Who is exempt counts as it is now, like any right. A rebuilt pg_policy has no trace of one that is dropped.
bool HadOtherPolicies(const NamedRelation& named) {
  constexpr int kOff = 0;  // From utils/rls.h.
  constexpr int kExempt = 1;
  const uint32_t table = named.oid;
  const int security = check_enable_rls(table, named.role, true);
  if (security == kExempt) return false;
  const bool switched = AnyThen(kRelationByOid, table, [&](const StoredRow& then) {
    return IsGone(then) && AnyNow(kRelationByOid, table, [&](const StoredRow& now) {
             return !Agree(kRelationByOid, then, now, {"relrowsecurity"});
           });
  });
  if (switched || security == kOff) return switched;
  const uint32_t reader = named.role != 0 ? named.role : GetUserId();
  const auto lacks = [&](void* snapshot, const StoredRow& policy) {
    return LimitsReading(policy, reader) && !Any(snapshot, kPoliciesOf, table, [&](const StoredRow& other) {
             return LimitsReading(other, reader) && SamePolicy(policy, other);
           });
  };
  return WasRebuilt(kPoliciesOf.catalog) ||
         AnyThen(kPoliciesOf, table,
                 [&](const StoredRow& then) { return IsGone(then) && lacks(nullptr, then); }) ||
         AnyNow(kPoliciesOf, table,
                [&](const StoredRow& now) { return IsNewer(now) && lacks(GetActiveSnapshot(), now); });
}

// No row of the snapshot has a label that was added since.
bool HadOtherLabels(uint32_t type) {
  struct Known {
    SnapshotKey snapshot;
    uint64_t heard;
    uint32_t type;
    bool operator==(const Known&) const = default;
  };
  static std::array<Known, 251> unchanged{};
  const Known asked{KeyOfSnapshot(), SharedInvalidMessageCounter, type};
  Known& known = unchanged[type % unchanged.size()];
  if (known == asked) return false;
  const bool changed = AnyNow(kLabelsOf, type, [&](const StoredRow& now) {
    const auto is_it = [&](const StoredRow& then) { return As<Label>(then).oid == As<Label>(now).oid; };
    const auto same = [&](const StoredRow& then, const StoredRow& /*now*/) {
      return is_it(then) && As<Label>(then).name == As<Label>(now).name;
    };
    return IsWithoutPast(now, kLabelsOf, type, same) &&
           (AnyThen(kLabelsOf, type, is_it) || WasRebuilt(kLabelsOf.catalog));
  });
  if (!changed) known = asked;
  return changed;
}

// It passes `test` each enum and each composite type that a value can hold, with its kind.
// NOLINTBEGIN(misc-no-recursion)
bool AnyPartOf(uint32_t type, const auto& test) {
  if (type < kFirstUserOid) return false;
  switch (get_typtype(type)) {
    case 'e':
      return test(type, 'e');
    case 'c':
      return test(type, 'c') || AnyNow(kColumnsOf, get_typ_typrelid(type), [&](const StoredRow& row) {
               return AnyPartOf(As<Named>(row).schema, test);
             });
    case 'd':
      return AnyPartOf(getBaseType(type), test);
    case 'r':
      return AnyPartOf(get_range_subtype(type), test);
    case 'm':
      return AnyPartOf(get_multirange_range(type), test);
    default:
      return AnyPartOf(get_element_type(type), test);
  }
}
// NOLINTEND(misc-no-recursion)

bool WasOtherType(uint32_t type) {
  return AnyPartOf(type, [](uint32_t part, char kind) {
    return kind == 'e' ? HadOtherLabels(part) : HadOtherFields(get_typ_typrelid(part));
  });
}

bool HadOtherTypes(uint32_t relation) {
  return AnyNow(kColumnsOf, relation,
                [](const StoredRow& row) { return WasOtherType(As<Named>(row).schema); });
}

// Whether a row is newer than the snapshot, which had another function under the same `key`.
bool TookPlace(const Lookup& lookup, const StoredRow& now, std::initializer_list<const char*> key,
               const char* function, bool new_counts) {
  const auto in_place = [&](const StoredRow& then) { return Agree(lookup, then, now, key); };
  const auto same = [&](const StoredRow& then, const StoredRow& /*now*/) {
    return in_place(then) && Agree(lookup, then, now, {function});
  };
  return IsWithoutPast(now, lookup, kFirstUserOid, same) &&
         (new_counts || WasRebuilt(lookup.catalog) || AnyThen(lookup, kFirstUserOid, in_place));
}

// No hook names an operator or a cast, so each counts as used with its function. Where a cast is new, the
// snapshot may have converted by text.
bool ServesOtherOperator(uint32_t function) {
  static std::pair<SnapshotKey, uint64_t> none_newer{};
  const std::pair asked{KeyOfSnapshot(), SharedInvalidMessageCounter};
  if (asked == none_newer) return false;
  if (!AnyNow(kOperatorsFrom, kFirstUserOid, IsNewer) && !AnyNow(kCastsFrom, kFirstUserOid, IsNewer)) {
    none_newer = asked;
    return false;
  }
  return AnyNow(kOperatorsFrom, kFirstUserOid,
                [&](const StoredRow& now) {
                  return As<Operator>(now).function == function &&
                         TookPlace(kOperatorsFrom, now, {"oprname", "oprnamespace", "oprleft", "oprright"},
                                   "oprcode", false);
                }) ||
         AnyNow(kCastsFrom, kFirstUserOid, [&](const StoredRow& now) {
           return As<Cast>(now).function == function &&
                  TookPlace(kCastsFrom, now, {"castsource", "casttarget"}, "castfunc",
                            function >= kFirstUserOid);
         });
}

}  // namespace

bool HadOtherDefinitions(const NamedRelation& named) {
  return named.oid >= kFirstUserOid && (HadOtherPolicies(named) || HadOtherTypes(named.oid));
}

bool ReadsOtherTypes(const NamedRelation& named) {
  return AnyNow(kColumnsOf, named.oid, [&](const StoredRow& row) {
    const auto& column = As<Named>(row);
    return column.schema >= kFirstUserOid && Reads(named, get_attnum(named.oid, column.name.data())) &&
           WasOtherType(column.schema);
  });
}

void ForEachLabel(uint32_t type, void (*take)(uint32_t label, const char* name)) {
  AnyPartOf(type, [&](uint32_t part, char kind) {
    return kind == 'e' && AnyThen(kLabelsOf, part, [&](const StoredRow& then) {
             take(As<Label>(then).oid, As<Label>(then).name.data());
             return false;
           });
  });
}

// One that is new under a name that none had is as good as the same words in the statement.
bool WasOtherFunction(uint32_t function) {
  if (ServesOtherOperator(function) || SearchedOtherwise(function) || BodyMeantOtherThings(function))
    return true;
  // Some callers look a function up for each row. Its writer changes only with an invalidation.
  struct Known {
    uint32_t function, writer, schema_writer;
    uint64_t heard;
  };
  static std::array<Known, 16> recent{};
  Known& known = recent[function % recent.size()];
  if (function < kFirstUserOid || (known.function == function && known.heard == SharedInvalidMessageCounter &&
                                   Sees(known.writer) && Sees(known.schema_writer)))
    return false;
  const uint64_t heard = SharedInvalidMessageCounter;
  return AnyNow(kFunctionByOid, function, [&](const StoredRow& now) {
    if (AnyNow(kSchemaByOid, As<Named>(now).schema, [&](const StoredRow& schema) {
          known = {function, now.header->writer, schema.header->writer, heard};
          return SchemaTookName(schema, now);
        }))
      return true;
    const uintptr_t name = NameOf(now);
    const auto same = [](const StoredRow& then, const StoredRow& next) {
      return As<Named>(then).schema == As<Named>(next).schema && SameFunction(then, next);
    };
    return IsWithoutPast(now, kFunctionsByName, name, same) &&
           (AnyThen(kFunctionsByName, name, Exists) || WasRebuilt(kFunctionByOid.catalog) ||
            AnyThen(kFunctionByOid, function,
                    [&](const StoredRow& then) { return !SameFunction(then, now); }));
  });
}

}  // namespace pgdiode
