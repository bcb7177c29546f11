#include "pgext/checked_calls.h"

#include <algorithm>
#include <array>

#include "pgext/hub_sessions.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/pg_attrdef.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_language.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_trigger.h>
#include <catalog/pg_type.h>
#include <tcop/pquery.h>
}

namespace pgdiode {
namespace {

int watched_calls = 0;   // Those that are running.
int outermost_lent = 0;  // The place among them of the first that only a view or policy may call, from 1 on.

// The last few of those functions that this statement has met.
std::array<Oid, 16> lent{};
size_t lent_count = 0;
TimestampTz lent_in = 0;

// Only the declaration of a cursor may come before the comment.
bool IsMarked(const char* text) {
  constexpr size_t kWithin = 128;
  return text != nullptr &&
         memmem(text, strnlen(text, kWithin), kCheckedCallsComment, strlen(kCheckedCallsComment)) != nullptr;
}

// A cursor's statement runs within a FETCH.
bool ChecksCalls() {
  return outermost_lent == 0 && ServesHubsScans() &&
         (IsMarked(debug_query_string) || (ActivePortal != nullptr && IsMarked(ActivePortal->sourceText)));
}

// Each built-in function that changes a setting or runs SQL from a text is VOLATILE. These are so too.
bool OnlyReadsClockOrChance(const char* name) {
  return std::ranges::any_of(
      std::array{"clock_timestamp", "timeofday", "random", "random_normal", "gen_random_uuid", "pg_sleep"},
      [&](const char* harmless) { return strcmp(name, harmless) == 0; });
}

// What is wrong with the function, or null. An aggregate is judged by the functions that it consists of.
const char* Objection(Oid function, bool* is_compiled = nullptr) {
  HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return nullptr;
  const auto& found = *reinterpret_cast<Form_pg_proc>(GETSTRUCT(row));
  const bool built_in = function < FirstNormalObjectId;
  const bool compiled = found.prolang == INTERNALlanguageId || found.prolang == ClanguageId;
  if (is_compiled != nullptr) *is_compiled = compiled;
  bool lacks_body = true;
  SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosqlbody, &lacks_body);
  const char* objection = nullptr;
  if (found.provolatile == PROVOLATILE_VOLATILE) {
    if (!built_in || !OnlyReadsClockOrChance(NameStr(found.proname))) objection = "VOLATILE";
  } else if (!built_in && lacks_body && !(compiled && found.provolatile == PROVOLATILE_IMMUTABLE)) {
    objection = "neither written with RETURN or BEGIN ATOMIC, nor compiled and IMMUTABLE";
  }
  ReleaseSysCache(row);
  return objection;
}

// A parallel worker does not lock the views of its leader's statement.
bool IsInUse(Oid relation) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation);
  return IsParallelWorker() || HoldsLock(tag, AccessShareLock);
}

// Calls `visit` with each row of pg_depend that has the object on one side.
template <typename Visit>
void ForEachDependency(const ObjectAddress& object, bool as_referenced, const Visit& visit) {
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(keys.data(), as_referenced ? Anum_pg_depend_refclassid : Anum_pg_depend_classid,
              BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object.classId));
  ScanKeyInit(&keys[1], as_referenced ? Anum_pg_depend_refobjid : Anum_pg_depend_objid, BTEqualStrategyNumber,
              F_OIDEQ, ObjectIdGetDatum(object.objectId));
  Relation catalog = table_open(DependRelationId, AccessShareLock);
  SysScanDesc scan =
      systable_beginscan(catalog, as_referenced ? DependReferenceIndexId : DependDependerIndexId, true,
                         nullptr, keys.size(), keys.data());
  while (HeapTuple row = systable_getnext(scan)) visit(*reinterpret_cast<Form_pg_depend>(GETSTRUCT(row)));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
}

// Whether a part of a relation that is in use, such as a view's query or a policy, depends on the function.
// It may do so through other functions, operators, aggregates and domains.
bool ServesRelationInUse(Oid function) {
  List* catalogs = lappend_oid(NIL, ProcedureRelationId);
  List* objects = lappend_oid(NIL, function);
  const auto add = [&](Oid catalog, Oid object) {
    if (list_member_oid(objects, object)) return;
    catalogs = lappend_oid(catalogs, catalog);
    objects = lappend_oid(objects, object);
  };
  bool serves = false;
  for (int next = 0; !serves && next < list_length(objects); ++next) {
    const ObjectAddress object{list_nth_oid(catalogs, next), list_nth_oid(objects, next), 0};
    if (object.classId == RelationRelationId) {
      serves = IsInUse(object.objectId);
      continue;
    }
    ForEachDependency(object, true, [&](const FormData_pg_depend& user) {
      // No trigger, default or check of a domain runs when a column is read.
      if (user.classid != TriggerRelationId && user.classid != AttrDefaultRelationId &&
          (user.classid != RelationRelationId || object.classId != TypeRelationId))
        add(user.classid, user.objid);
    });
    if (next == 0) continue;
    ForEachDependency(object, false, [&](const FormData_pg_depend& whole) {
      if (whole.deptype == DEPENDENCY_AUTO || whole.deptype == DEPENDENCY_INTERNAL)
        add(whole.refclassid, whole.refobjid);
    });
  }
  return serves;
}

bool IsLent(Oid function) {
  if (lent_in != GetCurrentStatementStartTimestamp()) lent = {};
  lent_in = GetCurrentStatementStartTimestamp();
  if (std::ranges::count(lent, function) > 0) return true;
  if (!ServesRelationInUse(function)) return false;
  lent[lent_count++ % lent.size()] = function;
  return true;
}

}  // namespace

void RefuseUncheckedCall(Oid function) {
  const char* const objection = ChecksCalls() ? Objection(function) : nullptr;
  if (objection == nullptr || IsLent(function)) return;
  ereport(
      ERROR, errcode(ERRCODE_FDW_ERROR),
      errmsg_internal("only a person whose mapping has \"direct = true\" may run this query, since %s is %s",
                      get_func_name(function), objection));
}

// The planner calls an operator's function by itself, so fmgr_hook also sees those that are to be refused.
// But it calls compiled ones too that no query can name, such as estimators.
bool NeedsWatchOnCalls(Oid function) {
  bool compiled = false;
  return function >= FirstNormalObjectId && ChecksCalls() && Objection(function, &compiled) != nullptr &&
         (!compiled || IsLent(function));
}

void WatchCalls(FmgrHookEventType event, Oid function) {
  if (event != FHET_START) {
    if (watched_calls-- == outermost_lent) outermost_lent = 0;
    return;
  }
  if (ChecksCalls() && Objection(function) != nullptr) outermost_lent = watched_calls + 1;
  ++watched_calls;
}

}  // namespace pgdiode
