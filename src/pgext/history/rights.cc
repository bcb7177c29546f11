#include "pgext/history/rights.h"

#include "pgext/history/tables.h"

extern "C" {
#include <parser/parsetree.h>
#include <utils/rel.h>
#include <utils/rls.h>
}

namespace pgdiode::kept {
namespace {

List* deciding_functions = NIL;  // For the session, since a cached plan is not looked at again.
std::array<Oid, 256> running_functions;
size_t running_count = 0;

// Before version 16, the view is the first entry of its own query.
Oid ViewOf(const RangeTblEntry& entry) {
  if (PG_VERSION_NUM >= 160000) return entry.relid;
  const auto inner = Items<RangeTblEntry>(entry.subquery->rtable);
  const bool is_view =
      !inner.empty() && inner[0]->rtekind == RTE_RELATION && inner[0]->relkind == RELKIND_VIEW;
  return is_view ? inner[0]->relid : InvalidOid;
}

bool HasInvokersRights([[maybe_unused]] Oid view) {
#if PG_VERSION_NUM >= 150000
  Relation relation = table_open(view, NoLock);
  const bool invokers = RelationHasSecurityInvoker(relation);
  table_close(relation, NoLock);
  return invokers;
#else
  return false;
#endif
}

// Whether a condition goes by the reader's roles alone, and by no row, table or setting.
bool IsBlind(Node* node) {
  const auto may_look = [](Oid function, void* /*context*/) {
    return function >= FirstNormalObjectId || (func_volatile(function) != PROVOLATILE_IMMUTABLE &&
                                               strcmp(get_func_name(function), "pg_has_role") != 0);
  };
  return node == nullptr ||
         (!IsA(node, Var) && !IsA(node, SubLink) && !check_functions_in_node(node, may_look, nullptr) &&
          !AnyChild(node, [](Node* child) { return !IsBlind(child); }));
}

// Whether it passes on columns of one table as they are.
bool IsPlain(const Query& query) {
  const auto from = Items(query.jointree->fromlist);
  const auto is_column = [](const TargetEntry* target) { return IsA(target->expr, Var); };
  if (from.size() != 1 || !IsA(from[0], RangeTblRef) || !IsBlind(query.jointree->quals) ||
      !std::ranges::all_of(Items<TargetEntry>(query.targetList), is_column) || query.groupClause != NIL ||
      query.groupingSets != NIL || query.havingQual != nullptr || query.distinctClause != NIL ||
      query.sortClause != NIL || query.limitCount != nullptr || query.limitOffset != nullptr)
    return false;
  const RangeTblEntry* const source = rt_fetch(As<RangeTblRef>(from[0])->rtindex, query.rtable);
  return source->rtekind == RTE_RELATION || (source->rtekind == RTE_SUBQUERY && IsPlain(*source->subquery));
}

bool MayReadInFull(Oid table) {
  return pg_class_aclcheck(table, GetUserId(), ACL_SELECT) == ACLCHECK_OK &&
         DatumGetBool(DirectFunctionCall2(has_schema_privilege_id, ObjectIdGetDatum(get_rel_namespace(table)),
                                          CStringGetTextDatum("USAGE"))) &&
         check_enable_rls(table, InvalidOid, /*noError=*/true) != RLS_ENABLED;
}

bool ReadsMoreThanReader(Node* node) {
  if (!IsA(node, RangeTblEntry)) return AnyChild(node, ReadsMoreThanReader, QTW_EXAMINE_RTES_BEFORE);
  const auto& entry = *As<RangeTblEntry>(node);
  return entry.rtekind == RTE_RELATION && entry.relkind != RELKIND_VIEW && !MayReadInFull(entry.relid);
}

bool IsRelationOpened(Oid relation) { return IsOpened(get_rel_namespace(relation), get_rel_name(relation)); }

bool IsClosedFunction(Oid function) {
  HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return true;
  const auto* const found = As<FormData_pg_proc>(GETSTRUCT(row));
  return (found->prosecdef || DecidesOnRows(function)) &&
         !IsOpened(found->pronamespace, NameStr(found->proname));
}

void FailAsClosed(const char* kind, const char* name) {
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg_internal("permission denied for the history of %s %s", kind, name),
          errdetail_internal("It may show what the plant hides today."),
          errhint("The mirror's operator can name it in history.open."));
}

}  // namespace

Surroundings Surroundings::Within(const RangeTblEntry& entry) const {
  const Oid view = ViewOf(entry);
  if (view == InvalidOid || in_policy || in_opened_view || closed_view != InvalidOid) return *this;
  if (IsRelationOpened(view)) return {.in_opened_view = true};
  const bool open =
      HasInvokersRights(view) || IsPlain(*entry.subquery) || !ReadsMoreThanReader(As(entry.subquery));
  return {.closed_view = open ? InvalidOid : view};
}

bool Surroundings::NoteCalls(Node* node) const {
  if (!in_policy && closed_view == InvalidOid) return false;
  bool calls = false;
  const auto note = [](Oid function, void* found) {
    if (function < FirstNormalObjectId) return false;
    *As<bool>(found) = true;
    MemoryContext caller = MemoryContextSwitchTo(TopMemoryContext);
    deciding_functions = list_append_unique_oid(deciding_functions, function);
    MemoryContextSwitchTo(caller);
    return false;
  };
  check_functions_in_node(node, note, &calls);
  return calls;
}

void Surroundings::RefuseIfClosed(const RangeTblEntry& entry) const {
  if (superuser_arg(GetOuterUserId())) return;
  if (running_count > running_functions.size()) FailAsClosed("so deep a call in", get_rel_name(entry.relid));
  for (const Oid function : std::span(running_functions).first(running_count)) {
    if (IsClosedFunction(function)) FailAsClosed("function", get_func_name(function));
  }
  if (closed_view != InvalidOid) FailAsClosed("view", get_rel_name(closed_view));
  if (!in_opened_view && !IsBlind(As(entry.securityQuals)) && !MayReadInFull(entry.relid) &&
      !IsRelationOpened(entry.relid))
    FailAsClosed("table", get_rel_name(entry.relid));
}

bool DecidesOnRows(Oid function) { return list_member_oid(deciding_functions, function); }

bool IsInNotedFunction() { return running_count > 0; }

void NoteFunction(FmgrHookEventType event, Oid function) {
  if (event != FHET_START) {
    --running_count;
  } else if (running_count++ < running_functions.size()) {
    running_functions[running_count - 1] = function;
  }
}

}  // namespace pgdiode::kept
