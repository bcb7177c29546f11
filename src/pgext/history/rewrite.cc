#include "pgext/history/rewrite.h"

#include <utility>

#include "pgext/history/paths.h"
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
#include <utils/typcache.h>
}

namespace pgdiode::kept {
namespace {

struct {
  planner_hook_type plan;
  set_rel_pathlist_hook_type paths;
  ExecutorStart_hook_type start;
  ProcessUtility_hook_type utility;
  needs_fmgr_hook_type needs_fmgr;
  fmgr_hook_type fmgr;
} earlier;

// Each plan with history depends on a function of this hash, which is said to have changed whenever one runs.
// So none is used twice, and the next has the list's latest cut and decisions.
constexpr uint32 kListsHash = 0x68697374;

void NameAsLive(RangeTblEntry& entry) {
  entry.eref = makeAlias(kLiveName, entry.eref->colnames);
  entry.alias = makeAlias(kLiveName, entry.alias != nullptr ? entry.alias->colnames : NIL);
}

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

Expr* FromTheCutOn(const Table& table, const FormData_pg_attribute& column) {
  Expr* time = As<Expr>(makeVar(1, table.time, column.atttypid, column.atttypmod, InvalidOid, 0));
  if (column.atttypid != table.time_type)
    time = As<Expr>(makeRelabelType(time, table.time_type, -1, InvalidOid, COERCE_IMPLICIT_CAST));
  Const* const cut = table.ConstantAt(table.index().cut);
  const Oid at_least =
      get_opfamily_member(lookup_type_cache(table.time_type, TYPECACHE_BTREE_OPFAMILY)->btree_opf,
                          table.time_type, cut->consttype, BTGreaterEqualStrategyNumber);
  Expr* const condition =
      make_opclause(at_least, BOOLOID, false, time, As<Expr>(cut), InvalidOid, InvalidOid);
  set_opfuncid(As<OpExpr>(condition));
  return condition;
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
  if (!entry.inh) FailAsUnsupported(entry.relid, "with ONLY");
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
  live->securityQuals = lcons(FromTheCutOn(TableIn(table), *TupleDescAttr(columns, TableIn(table).time - 1)),
                              live->securityQuals);
  NameAsLive(*live);
  Query* const rest = SelectAll(list_make1(live), columns);
#if PG_VERSION_NUM >= 160000
  live->perminfoindex = 1;
  rest->rteperminfos = list_make1(rights);
#endif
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
    if (!changed_) return;
    PlanInvalItem* const lists = makeNode(PlanInvalItem);
    lists->cacheId = PROCOID;
    lists->hashValue = kListsHash;
    plan.invalItems = lappend(plan.invalItems, lists);
  }

  bool calls_deciding() const { return calls_deciding_; }

 private:
  bool NeedsHistory(const RangeTblEntry& entry) const {
    // From version 16 on, a view's only entry is its subquery.
    const bool has_relid = entry.rtekind == RTE_RELATION || entry.rtekind == RTE_SUBQUERY;
    return on_ && has_relid && strcmp(entry.eref->aliasname, kLiveName) != 0 && tables_.IsKept(entry.relid);
  }

  void VisitEntry(const Query& query, RangeTblEntry& entry, int index, const Surroundings& around) {
    List* const policies = std::exchange(entry.securityQuals, NIL);
    if (policies != NIL) Visit(As(policies), {.in_policy = true});
    const Surroundings inside = on_ && entry.rtekind == RTE_SUBQUERY ? around.Within(entry) : around;
    Walk([&](auto callback, void* context) { return range_table_entry_walker(&entry, callback, context, 0); },
         [&](Node* child) { return Visit(child, inside), false; });
    entry.securityQuals = policies;
    if (!NeedsHistory(entry)) return;
    if (around.in_policy) return NameAsLive(entry);
    around.RefuseIfClosed(entry);
    Substitute(query, entry, index, tables_.Load(entry.relid));
    changed_ = true;
  }

  bool on_ = IsHistoryOn();
  Tables tables_ = on_ ? Tables::Find() : Tables();
  bool calls_deciding_ = false;
  bool changed_ = false;
};

template <typename... Rest>
PlannedStmt* RewriteAndPlan(Query* query, const char* text, int options, Rest... rest) {
  // A reader can turn history on while a query runs, so the functions of policies are noted in any case.
  if (!IsHistoryOn() && !(query->hasRowSecurity && KeepsHistory()))
    return earlier.plan(query, text, options, rest...);
  Rewriter rewriter;
  rewriter.Visit(As(query), {});
  // A parallel worker would not know which functions are closed.
  if (IsHistoryOn() && (rewriter.calls_deciding() || IsInNotedFunction())) options &= ~CURSOR_OPT_PARALLEL_OK;
  PlannedStmt* const plan = earlier.plan(query, text, options, rest...);
  rewriter.Finish(*plan);
  return plan;
}

void StartAndForgetPlan(QueryDesc* query, int flags) {
  const auto is_lists = [](const PlanInvalItem* item) { return item->hashValue == kListsHash; };
  if (std::ranges::any_of(Items<PlanInvalItem>(query->plannedstmt->invalItems), is_lists))
    CallSyscacheCallbacks(PROCOID, kListsHash);
  earlier.start(query, flags);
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
  RegisterCustomScanMethods(&ScanMethods());
  earlier = {planner_hook != nullptr ? planner_hook : standard_planner,
             set_rel_pathlist_hook,
             ExecutorStart_hook != nullptr ? ExecutorStart_hook : standard_ExecutorStart,
             ProcessUtility_hook != nullptr ? ProcessUtility_hook : standard_ProcessUtility,
             needs_fmgr_hook,
             fmgr_hook};
  planner_hook = RewriteAndPlan;
  set_rel_pathlist_hook = [](PlannerInfo* root, RelOptInfo* rel, Index index, RangeTblEntry* entry) {
    if (earlier.paths != nullptr) earlier.paths(root, rel, index, entry);
    AddPaths(root, rel, *entry);
  };
  ExecutorStart_hook = StartAndForgetPlan;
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
