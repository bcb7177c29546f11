#include "hub/fdw/stub_check.h"

#include "hub/fdw/query_tree.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace pgdiode::hub {
namespace {

// A person may not name even those of these functions that a view or policy may use. A mirror of 0.6.0 would
// run whatever a body leads to. The languages 12 and 13 are `internal` and C.
constexpr const char* kNeedsRouteSql = R"sql(
  SELECT format('only a person whose mapping has "direct = true" may call %%1$s, since %%1$s is %%2$s', proname, why)
  FROM pg_proc, LATERAL (SELECT CASE WHEN provolatile = 'v' THEN 'VOLATILE'
    WHEN provolatile = 'i' AND prolang IN (12, 13) THEN NULL
    WHEN prosqlbody IS NULL THEN 'neither written with RETURN or BEGIN ATOMIC, nor compiled and IMMUTABLE'
    WHEN current_setting('%s', true) IS NULL THEN 'on a mirror that must be upgraded to check it' END) o (why)
  WHERE oid IN (%s) AND why IS NOT NULL)sql";

// Null unless `node` calls a stub that can be sent. Any other fails with its own reason.
const Stub* StubCalledBy(Node* node) {
  const Stub* const stub = FindStub(FunctionUse::Of(node).function);
  return stub != nullptr && *stub->refusal == '\0' ? stub : nullptr;
}

void RefuseCallOnGroup(const Stub& stub) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("the plants' own %s runs only on a plant, so it cannot take a value from a group of rows "
                 "that the hub makes",
                 stub.kind == Stub::Kind::kCast ? "cast" : stub.name_sql),
          errhint("Apply it before any GROUP BY, DISTINCT, window or set operation, or make historian one of "
                  "their keys."));
}

// `node` is in the select list or the HAVING clause of a query that groups by `keys`.
void RequireNoCallAboveGroups(Node* node, const List* keys) {
  if (node == nullptr || IsA(node, Aggref) || IsA(node, Query) || list_member(keys, node)) return;
  if (const Stub* stub = StubCalledBy(node)) RefuseCallOnGroup(*stub);
  VisitChildren(node, [&](Node* child) { RequireNoCallAboveGroups(child, keys); });
}

// UNION ALL is the only set operation that has no groups.
bool ComparesRows(Node* operation) {
  check_stack_depth();
  if (operation == nullptr || !IsA(operation, SetOperationStmt)) return false;
  const auto& both = *As<SetOperationStmt>(operation);
  return both.groupClauses != NIL || ComparesRows(both.larg) || ComparesRows(both.rarg);
}

bool GroupsRows(const Query& query) {
  return query.groupClause != NIL || query.distinctClause != NIL || query.hasWindowFuncs ||
         ComparesRows(query.setOperations);
}

// Whether `value` uses a column of a subquery that groups its rows. A recursive query leads back to `seen`.
bool ComesFromGroups(Node* value, const QueryScope& scope, List*& seen) {
  if (IsA(value, Query) || list_member_ptr(seen, value)) return false;
  seen = lappend(seen, value);
  bool found = false;
  if (!IsA(value, Var)) {
    VisitChildren(value, [&](Node* child) { found = found || ComesFromGroups(child, scope, seen); });
    return found;
  }
  const Query* const own = scope.Above(As<Var>(value)->varlevelsup).query;
  VisitOrigins(
      value, scope, [](const PlantColumn& /*column*/) {},
      [&](Node* origin, const QueryScope& from) {
        found =
            found || (from.query != own && GroupsRows(*from.query)) || ComesFromGroups(origin, from, seen);
      });
  return found;
}

}  // namespace

void RequireStubsInPlace(Query* query, bool reads_plants) {
  List* in_from = NIL;  // An item of FROM is visited before its call.
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    if (const auto* const entry = As<RangeTblEntry>(node); IsA(node, RangeTblEntry)) {
      if (list_length(entry->functions) == 1 && !entry->funcordinality)
        in_from = lappend(in_from, As<RangeTblFunction>(linitial(entry->functions))->funcexpr);
    } else if (const auto* const level = As<Query>(node);
               reads_plants && IsA(node, Query) && level->groupClause != NIL) {
      const List* const keys = get_sortgrouplist_exprs(level->groupClause, level->targetList);
      for (Node* part : {As(level->targetList), level->havingQual}) RequireNoCallAboveGroups(part, keys);
    }
    const Stub* const stub = StubCalledBy(node);
    if (stub == nullptr) return;
    if (!get_func_retset(stub->function)) {
      List* seen = NIL;
      if (reads_plants && ComesFromGroups(node, scope, seen)) RefuseCallOnGroup(*stub);
    } else if (!list_member_ptr(in_from, node)) {
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("the plants' own function %s returns rows from every historian, so it must be a plain "
                     "item of FROM",
                     stub->name_sql),
              errhint("Call it in FROM, by itself and without WITH ORDINALITY."));
    }
  });
}

// A plant that lacks the stub's very definition may find another of that name.
const char* FunctionsBehindSql(const Stub& stub) {
  if (stub.kind == Stub::Kind::kCast) {
    return psprintf(
        "SELECT castfunc FROM pg_cast WHERE oid >= 16384 AND castsource = to_regtype(%s) AND casttarget = %u",
        quote_literal_cstr(As<char>(linitial(stub.types_sql))), get_func_rettype(stub.function));
  }
  return psprintf(stub.kind == Stub::Kind::kOperator
                      ? "SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND oprname = %s"
                      : "SELECT oid FROM pg_proc WHERE oid >= 16384 AND proname = %s",
                  quote_literal_cstr(stub.name));
}

const char* RouteObjectionsSql(const char* functions_sql) {
  return psprintf(kNeedsRouteSql, kChecksCallsSetting, functions_sql);
}

}  // namespace pgdiode::hub
