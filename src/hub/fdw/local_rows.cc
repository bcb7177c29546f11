#include "hub/fdw/local_rows.h"

#include "hub/fdw/plain_form.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/stubs.h"

extern "C" {
#include <executor/executor.h>
#include <optimizer/optimizer.h>
#include <optimizer/planner.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <utils/typcache.h>
}

namespace pgdiode::hub {
namespace {

// Beyond it, a join runs on the hub, and sends its keys.
constexpr double kMostLocalRows = 10'000;

// SELECT FROM the entry WHERE conditions
Query* QueryOf(const LocalRows& rows) {
  const Query& level = *rows.level;
  RangeTblEntry* const entry = Copy(rt_fetch(rows.place, level.rtable));
  Node* const conditions = Copy(AllOf(rows.conditions));
  for (Node* part : {conditions, As(entry->securityQuals)}) ChangeVarNodes(part, rows.place, 1, 0);
  auto* const query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->rtable = lappend(NIL, entry);
#if PG_VERSION_NUM >= 160000
  if (entry->perminfoindex != 0) {
    query->rteperminfos = lappend(NIL, Copy(getRTEPermissionInfo(level.rteperminfos, entry)));
    entry->perminfoindex = 1;
  }
#endif
  auto* const reference = makeNode(RangeTblRef);
  reference->rtindex = 1;
  query->jointree = makeFromExpr(lappend(NIL, reference), conditions);
  query->hasSubLinks = level.hasSubLinks;
  return query;
}

}  // namespace

// A subquery without FROM is left to the mirror, whose planner then sees its values. So is one that
// computes, which may fail for a row that the join leaves out.
bool LocalRows::AreIn(RangeTblEntry& entry) {
  if (entry.rtekind == RTE_CTE || entry.tablesample != nullptr || ComputesLate(entry) ||
      (entry.rtekind == RTE_SUBQUERY && entry.subquery->rtable == NIL && !entry.subquery->hasTargetSRFs))
    return false;
  if (entry.rtekind == RTE_RELATION) return !IsPlantTable(entry);
  Query query{.type = T_Query, .rtable = lappend(NIL, &entry)};
  const auto needs_more = [](Node* node, Index depth) {
    if (IsA(node, Var)) return As<Var>(node)->varlevelsup + 1 >= depth;
    if (IsA(node, Aggref)) return As<Aggref>(node)->agglevelsup + 1 >= depth;
    if (IsA(node, Query)) return As<Query>(node)->rowMarks != NIL;
    if (const auto* const call = As<FuncExpr>(node); IsA(node, FuncExpr)) {
      // The planner cannot tell how many rows code will return.
      return call->funcid >= FirstNormalObjectId && (call->funcretset || FindStub(call->funcid) != nullptr);
    }
    const auto* const inner = As<RangeTblEntry>(node);
    return IsA(node, RangeTblEntry) &&
           (IsPlantTable(*inner) || (inner->rtekind == RTE_CTE && inner->ctelevelsup + 1 >= depth));
  };
  return !Contains(As(&query), needs_more) && !contain_volatile_functions(As(&query));
}

bool LocalRows::AreFew() const {
#if PG_VERSION_NUM >= 190000
  return standard_planner(QueryOf(*this), nullptr, 0, nullptr, nullptr)->planTree->plan_rows <=
         kMostLocalRows;
#else
  return standard_planner(QueryOf(*this), nullptr, 0, nullptr)->planTree->plan_rows <= kMostLocalRows;
#endif
}

Node* LocalRows::AsValue(const List* columns) const {
  auto* const record = makeNode(RowExpr);
  record->row_typeid = RECORDOID;
  record->row_format = COERCE_EXPLICIT_CALL;
  for (Node* field : Each<Node>(columns)) {
    if (const auto* const column = As<Var>(field); IsA(field, Var))
      field = As(makeVar(1, column->varattno, column->vartype, column->vartypmod, column->varcollid, 0));
    record->args = lappend(record->args, field);
    record->colnames = lappend(record->colnames, makeString(psprintf("f%d", list_length(record->args))));
  }
  Query* const query = QueryOf(*this);
  query->targetList = lappend(NIL, makeTargetEntry(As<Expr>(record), 1, pstrdup("row"), false));
  auto* const array = makeNode(SubLink);
  array->subLinkType = ARRAY_SUBLINK;
  array->subselect = As(query);
  return As(array);
}

LocalArrays::LocalArrays(const LocalRowsUse& use, Datum records, std::span<Historian*> historians)
    : use_(use), groups_(NewArray<std::span<ArrayBuildState*>>(use.has_key ? historians.size() : 1)) {
  ArrayType* const all = DatumGetArrayTypeP(records);
  if (ARR_SIZE(all) * (use.has_key ? 1 : historians.size()) / 1024 >
      static_cast<size_t>(settings.max_pull_kb)) {
    ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED),
            errmsg("this query would send the mirrors more local rows than pgdiode.max_pull (%d kB)",
                   settings.max_pull_kb),
            errdetail("The planner has expected few."),
            errhint("ANALYZE the table, or SET pgdiode.pushdown = off."));
  }
  ArrayIterator items = array_create_iterator(all, 0, nullptr);
  Datum item = 0;
  for (bool is_null = false; array_iterate(items, &item, &is_null);) {
    CHECK_FOR_INTERRUPTS();
    auto* const record = reinterpret_cast<HeapTupleHeader>(PG_DETOAST_DATUM(item));
    AttrNumber field = 0;
    int group = 0;
    if (use.has_key) {
      const Datum name = GetAttributeByNum(record, ++field, &is_null);
      group = is_null ? -1 : PlaceOfHistorian(name, historians);
      if (group < 0) continue;
    }
    if (groups_[group].empty()) groups_[group] = NewArray<ArrayBuildState*>(use.columns);
    TupleDesc fields = lookup_rowtype_tupdesc(RECORDOID, HeapTupleHeaderGetTypMod(record));
    for (ArrayBuildState*& array : groups_[group]) {
      const Oid type = getBaseType(TupleDescAttr(fields, field)->atttypid);
      const Datum value = GetAttributeByNum(record, ++field, &is_null);
      if (array == nullptr) array = initArrayResult(type, CurrentMemoryContext, false);
      accumArrayResult(array, value, is_null, type, CurrentMemoryContext);
    }
    ReleaseTupleDesc(fields);
  }
}

bool LocalArrays::SetParameters(size_t historian, const Parameters& parameters) const {
  const std::span<ArrayBuildState*> arrays = groups_[use_.has_key ? historian : 0];
  for (int i = 0; i < use_.columns; ++i) {
    const int place = use_.rows_parameter + 1 + i;
    if (arrays.empty()) {
      parameters.Set(place, parameters.types[place], 0, true);
    } else if (ArrayBuildState* array = std::exchange(arrays[i], nullptr)) {
      parameters.Set(place, parameters.types[place], makeArrayResult(array, CurrentMemoryContext), false);
    }
  }
  return !arrays.empty() || !use_.needed;
}

}  // namespace pgdiode::hub
