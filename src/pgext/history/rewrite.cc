#include "pgext/history/rewrite.h"

#include <utility>

#include "pgext/history/changed_days.h"
#include "pgext/history/live_rows.h"
#include "pgext/history/paths.h"
#include "pgext/history/rewritten.h"
#include "pgext/history/rights.h"
#include "pgext/history/scan.h"
#include "pgext/history/tables.h"

extern "C" {
#include <catalog/pg_language.h>
#include <optimizer/paths.h>
#include <optimizer/planner.h>
#include <parser/parse_relation.h>
#include <rewrite/rewriteManip.h>
#include <utils/rel.h>
}

namespace pgdiode::kept {
namespace {

struct {
  planner_hook_type plan;
  set_rel_pathlist_hook_type paths;
  ExecutorStart_hook_type start;
  ExecutorRun_hook_type run;
  ProcessUtility_hook_type utility;
  needs_fmgr_hook_type needs_fmgr;
  fmgr_hook_type fmgr;
} earlier;

// Each plan with history depends on a function of this hash, which is said to have changed whenever one runs.
// So none is used twice, and the next has the list's latest cut and decisions.
constexpr uint32 kListsHash = 0x68697374;
// Another such hash, which marks a plan that was made without history and has a view or a policy.
constexpr uint32 kUnjudgedHash = 0x68697375;

// How many of those are under way. Nothing has noted which of their functions decide on rows.
int unjudged_queries = 0;

void Mark(PlannedStmt& plan, uint32 hash) {
  PlanInvalItem* const mark = makeNode(PlanInvalItem);
  mark->cacheId = PROCOID;
  mark->hashValue = hash;
  plan.invalItems = lappend(plan.invalItems, mark);
}

bool IsMarked(const PlannedStmt& plan, uint32 hash) {
  return std::ranges::count(Items<PlanInvalItem>(plan.invalItems), hash, &PlanInvalItem::hashValue) > 0;
}

void AsUnjudged(const auto& work) {
  ++unjudged_queries;
  PG_TRY();
  { work(); }
  PG_FINALLY();
  { --unjudged_queries; }
  PG_END_TRY();
}

void FailAsTurnedOnLate() {
  ereport(
      ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
      errmsg_internal("pgdiode.history was turned on during a query of a view or of a table with policies"),
      errhint("Turn it on before that query begins."));
}

// For an entry of a kept table that is meant to have only today's rows. PostgreSQL uses that field only for a
// CTE, so no SQL can set it here. Partitions inherit it.
void MarkAsLive(RangeTblEntry& entry) { entry.self_reference = true; }
bool IsLive(const RangeTblEntry& entry) { return entry.self_reference; }

void FailAsUnsupported(Oid table, const char* use) {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg_internal("the history of %s cannot be read %s", get_rel_name(table), use),
          errhint("Use a plain SELECT from that table, or SET pgdiode.history = off."));
}

Node* Reference(int index) {
  RangeTblRef* const reference = makeNode(RangeTblRef);
  reference->rtindex = index;
  return As(reference);
}

// SELECT * FROM one source, or from the UNION ALL of two. A dropped column is a null.
Query* SelectAll(List* sources, TupleDesc columns) {
  const bool one = list_length(sources) == 1;
  Query* const query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->rtable = sources;
  query->jointree = makeFromExpr(one ? list_make1(Reference(1)) : NIL, nullptr);
  SetOperationStmt* const both = makeNode(SetOperationStmt);
  for (int place = 0; place < columns->natts; ++place) {
    const FormData_pg_attribute& column = *TupleDescAttr(columns, place);
    const AttrNumber number = column.attnum;
    Node* value = As(makeVar(1, number, column.atttypid, column.atttypmod, column.attcollation, 0));
    if (column.attisdropped)
      value = one ? As(makeNullConst(INT4OID, -1, InvalidOid))
                  : As(makeVar(1, number, INT4OID, -1, InvalidOid, 0));
    query->targetList = lappend(
        query->targetList, makeTargetEntry(As<Expr>(value), number, pstrdup(NameStr(column.attname)), false));
    both->colTypes = lappend_oid(both->colTypes, exprType(value));
    both->colTypmods = lappend_int(both->colTypmods, exprTypmod(value));
    both->colCollations = lappend_oid(both->colCollations, exprCollation(value));
  }
  both->op = SETOP_UNION;
  both->all = true;
  both->larg = Reference(1);
  both->rarg = Reference(2);
  query->setOperations = one ? nullptr : As(both);
  query->hasSubLinks = checkExprHasSubLink(As(linitial_node(RangeTblEntry, sources)->securityQuals));
  return query;
}

RangeTblEntry* Subquery(Query* query, const RangeTblEntry& like) {
  RangeTblEntry* const entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = query;
  entry->inFromCl = true;
  entry->alias = CopyOf(like.alias);
  entry->eref = CopyOf(like.eref);
  return entry;
}

// A call that has the table's row type. AddPaths() takes its place, so it is never made.
RangeTblEntry* FilesEntry(Const* table, Relation relation, const RangeTblEntry& original) {
  FuncExpr* const call = makeFuncExpr(F_JSON_OBJECT_KEYS, relation->rd_rel->reltype, list_make1(table),
                                      InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL);
  call->funcretset = true;
  RangeTblFunction* const function = makeNode(RangeTblFunction);
  function->funcexpr = As(call);
  function->funccolcount = RelationGetNumberOfAttributes(relation);
  RangeTblEntry* const entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_FUNCTION;
  entry->functions = list_make1(function);
  entry->eref = CopyOf(original.eref);
  entry->securityQuals = CopyOf(original.securityQuals);
  return entry;
}

bool HasSystemColumn(const Bitmapset* columns) {
  const int first = bms_next_member(columns, -1);
  return first >= 0 && first + FirstLowInvalidHeapAttributeNumber < 0;
}

void Substitute(const Query& query, RangeTblEntry& entry, int index, Const* table) {
#if PG_VERSION_NUM >= 160000
  RTEPermissionInfo* const rights = CopyOf(getRTEPermissionInfo(query.rteperminfos, &entry));
#else
  const RangeTblEntry* const rights = &entry;
#endif
  // TimescaleDB clears that flag, to find a hypertable's chunks itself.
  if (!entry.inh && !TableIn(table).IsOneFile()) FailAsUnsupported(entry.relid, "with ONLY");
  if (entry.tablesample != nullptr) FailAsUnsupported(entry.relid, "with TABLESAMPLE");
  if (HasSystemColumn(rights->selectedCols)) FailAsUnsupported(entry.relid, "with system columns");
  if (query.commandType != CMD_SELECT || query.rowMarks != NIL)
    FailAsUnsupported(entry.relid, "for a change");
  ChangeVarNodes(As(entry.securityQuals), index, 1, 0);

  Relation relation = table_open(entry.relid, NoLock);
  TupleDesc columns = RelationGetDescr(relation);
  Query* const files = SelectAll(list_make1(FilesEntry(table, relation, entry)), columns);
  // The cut is a security qual, since a WHERE would keep joins from the table's indexes.
  RangeTblEntry* const live = CopyOf(&entry);
  live->securityQuals = lcons(TableIn(table).FromTheCutOn(*TupleDescAttr(columns, TableIn(table).time - 1)),
                              live->securityQuals);
  MarkAsLive(*live);
  Query* const rest = SelectAll(list_make1(live), columns);
#if PG_VERSION_NUM >= 160000
  live->perminfoindex = 1;
  rest->rteperminfos = list_make1(rights);
#endif
  if (TableIn(table).IsOneFile()) rest->jointree->quals = makeBoolConst(false, false);
  // The files come first, so that a day in doubt fails the query before it gives a row.
  entry = *Subquery(SelectAll(list_make2(Subquery(files, entry), Subquery(rest, entry)), columns), entry);
  table_close(relation, NoLock);
}

class Rewriter {
 public:
  void Visit(Node* node, const Surroundings& around) {
    check_stack_depth();
    calls_deciding_ |= !IsA(node, Query) && around.NoteCalls(node);
    AnyChild(
        node, [&](Node* child) { return Visit(child, around), false; }, QTW_IGNORE_RANGE_TABLE);
    if (!IsA(node, Query)) return;
    int index = 0;
    for (RangeTblEntry* entry : Items<RangeTblEntry>(As<Query>(node)->rtable))
      VisitEntry(*As<Query>(node), *entry, ++index, around);
  }

  // Whatever has brought a kept table into the plan by another way would leave its history out.
  void Finish(PlannedStmt& plan) const {
    for (const RangeTblEntry* entry : Items<RangeTblEntry>(plan.rtable)) {
      if (NeedsHistory(*entry)) FailAsUnsupported(entry->relid, "through its parent");
    }
    if (changed_) Mark(plan, kListsHash);
  }

  bool calls_deciding() const { return calls_deciding_; }

 private:
  bool NeedsHistory(const RangeTblEntry& entry) const {
    // From version 16 on, a view's only entry is its subquery.
    const bool has_relid = entry.rtekind == RTE_RELATION || entry.rtekind == RTE_SUBQUERY;
    return has_relid && !IsLive(entry) && tables_.IsKept(entry.relid);
  }

  void VisitEntry(const Query& query, RangeTblEntry& entry, int index, const Surroundings& around) {
    List* const policies = std::exchange(entry.securityQuals, NIL);
    if (policies != NIL) Visit(As(policies), {.in_policy = true});
    const Surroundings inside = entry.rtekind == RTE_SUBQUERY ? around.Within(entry) : around;
    Walk([&](auto callback, void* context) { return range_table_entry_walker(&entry, callback, context, 0); },
         [&](Node* child) { return Visit(child, inside), false; });
    entry.securityQuals = policies;
    if (!NeedsHistory(entry)) return;
    if (around.in_policy) return MarkAsLive(entry);
    if (unjudged_queries > 0) FailAsTurnedOnLate();
    around.RefuseIfClosed(entry);
    Substitute(query, entry, index, tables_.Load(entry.relid));
    changed_ = true;
  }

  Tables tables_ = Tables::Find();
  bool calls_deciding_ = false;
  bool changed_ = false;
};

// A reader can turn history on while it is planned or runs.
PlannedStmt* PlanWithoutHistory(const Query& query, const auto& make) {
  const bool has_policies = query.hasRowSecurity;
  PlannedStmt* plan = nullptr;
  AsUnjudged([&] { plan = make(); });
  if (has_policies || plan->dependsOnRole ||
      std::ranges::count(Items<RangeTblEntry>(plan->rtable), RELKIND_VIEW, &RangeTblEntry::relkind) > 0)
    Mark(*plan, kUnjudgedHash);
  return plan;
}

template <typename... Rest>
PlannedStmt* RewriteAndPlan(Query* query, const char* text, int options, Rest... rest) {
  const auto make = [&] { return earlier.plan(query, text, options, rest...); };
  if (IsLiveQuery(text)) return make();
  if (!IsHistoryOn()) return KeepsHistory() ? PlanWithoutHistory(*query, make) : make();
  Rewriter rewriter;
  rewriter.Visit(As(query), {});
  // A parallel worker would not know which functions are closed.
  if (rewriter.calls_deciding() || IsInNotedFunction()) options &= ~CURSOR_OPT_PARALLEL_OK;
  PlannedStmt* const plan = make();
  rewriter.Finish(*plan);
  return plan;
}

void StartAndForgetPlan(QueryDesc* query, int flags) {
  if (IsMarked(*query->plannedstmt, kListsHash)) CallSyscacheCallbacks(PROCOID, kListsHash);
  if (!IsMarked(*query->plannedstmt, kUnjudgedHash)) return earlier.start(query, flags);
  AsUnjudged([&] { earlier.start(query, flags); });
}

template <typename... Rest>
void RunPlan(QueryDesc* query, Rest... rest) {
  if (!IsMarked(*query->plannedstmt, kUnjudgedHash)) return earlier.run(query, rest...);
  // Its workers would not know.
  if (IsHistoryOn() && query->plannedstmt->parallelModeNeeded) FailAsTurnedOnLate();
  AsUnjudged([&] { earlier.run(query, rest...); });
}

// COPY of a table has no plan.
template <typename... Rest>
void RefuseCopy(PlannedStmt* statement, Rest... rest) {
  if (IsHistoryOn() && IsA(statement->utilityStmt, CopyStmt)) {
    const RangeVar* const name = As<CopyStmt>(statement->utilityStmt)->relation;
    const Oid table = name == nullptr ? InvalidOid : RangeVarGetRelid(name, NoLock, true);
    if (Tables::Find().IsKept(table)) FailAsUnsupported(table, "by COPY without a query");
  }
  earlier.utility(statement, rest...);
}

// The planner would put such a function's query in its place, after the rewrite.
bool MayBeInlinedAsTable(Oid function) {
  HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
  const auto* const found = row == nullptr ? nullptr : As<FormData_pg_proc>(GETSTRUCT(row));
  return found != nullptr && found->prolang == SQLlanguageId && found->proretset;
}

}  // namespace

void InstallHistory() {
  DefineColumnSetting();
  if (KeepsHistory()) ShareChangedDays();
  RegisterCustomScanMethods(&ScanMethods());
  earlier = {planner_hook != nullptr ? planner_hook : standard_planner,
             set_rel_pathlist_hook,
             ExecutorStart_hook != nullptr ? ExecutorStart_hook : standard_ExecutorStart,
             ExecutorRun_hook != nullptr ? ExecutorRun_hook : standard_ExecutorRun,
             ProcessUtility_hook != nullptr ? ProcessUtility_hook : standard_ProcessUtility,
             needs_fmgr_hook,
             fmgr_hook};
  planner_hook = RewriteAndPlan;
  set_rel_pathlist_hook = [](PlannerInfo* root, RelOptInfo* rel, Index index, RangeTblEntry* entry) {
    if (earlier.paths != nullptr) earlier.paths(root, rel, index, entry);
    AddPaths(root, rel, *entry);
  };
  ExecutorStart_hook = StartAndForgetPlan;
  ExecutorRun_hook = RunPlan;
  ProcessUtility_hook = RefuseCopy;
  needs_fmgr_hook = [](Oid function) {
    return (earlier.needs_fmgr != nullptr && earlier.needs_fmgr(function)) || DecidesOnRows(function) ||
           (IsHistoryOn() && MayBeInlinedAsTable(function));
  };
  fmgr_hook = [](FmgrHookEventType event, FmgrInfo* function, Datum* state) {
    if (earlier.fmgr != nullptr) earlier.fmgr(event, function, state);
    NoteFunction(event, function->fn_oid);
  };
}

}  // namespace pgdiode::kept
