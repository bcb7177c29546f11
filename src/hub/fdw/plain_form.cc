#include "hub/fdw/plain_form.h"

#include <utility>

#include "hub/fdw/stubs.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parse_clause.h>
#include <parser/parse_oper.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
}

namespace pgdiode::hub {
namespace {

// In a set of a subquery's columns, it stands for all.
constexpr int kWholeRow = 0;

bool CanInline(const CommonTableExpr& cte) {
  if (cte.cterecursive || cte.ctematerialized == CTEMaterializeAlways ||
      (cte.ctematerialized == CTEMaterializeDefault && cte.cterefcount > 1))
    return false;
  const auto has_effect = [](Node* node, Index /*depth*/) {
    if (IsA(node, RangeTblEntry)) return As<RangeTblEntry>(node)->self_reference;
    return IsA(node, Query) &&
           (As<Query>(node)->commandType != CMD_SELECT || As<Query>(node)->rowMarks != NIL);
  };
  return !Contains(cte.ctequery, has_effect) && !contain_volatile_functions(cte.ctequery);
}

// As inline_cte() in PostgreSQL.
void InlineCtes(Query& query) {
  if (query.hasRecursive) return;
  for (CommonTableExpr* cte : Each<CommonTableExpr>(list_copy(query.cteList))) {
    if (!CanInline(*cte)) continue;
    query.cteList = list_delete_ptr(query.cteList, cte);
    for (RangeTblEntry* use : Each<RangeTblEntry>(UsesOfCte(As(&query), *cte))) {
      use->rtekind = RTE_SUBQUERY;
      use->subquery = Copy(As<Query>(cte->ctequery));
      IncrementVarSublevelsUp(As(use->subquery), static_cast<int>(use->ctelevelsup), 1);
      use->ctename = nullptr;
      use->ctelevelsup = 0;
      use->coltypes = use->coltypmods = use->colcollations = NIL;
    }
  }
}

// As simplify_EXISTS_query() in PostgreSQL.
void KeepOnlyExistence(Query& query) {
  const auto* const limit = As<Const>(query.limitCount);
  if (query.setOperations != nullptr || IsGrouped(query) || query.hasWindowFuncs || query.hasTargetSRFs ||
      query.limitOffset != nullptr || query.rowMarks != NIL ||
      (limit != nullptr &&
       (!IsA(limit, Const) || (!limit->constisnull && DatumGetInt64(limit->constvalue) <= 0))))
    return;
  query.targetList = query.distinctClause = query.sortClause = query.windowClause = NIL;
  query.hasDistinctOn = false;
  query.limitCount = nullptr;
}

// As remove_unused_subquery_outputs() in PostgreSQL.
void DropUnusedColumns(Query& query, const Bitmapset* used) {
  if (bms_is_member(kWholeRow, used) || query.setOperations != nullptr ||
      (query.distinctClause != NIL && !query.hasDistinctOn))
    return;
  for (TargetEntry* target : Each<TargetEntry>(query.targetList)) {
    Node* const value = As(target->expr);
    if (target->ressortgroupref == 0 && !bms_is_member(target->resno, used) &&
        !expression_returns_set(value) && !contain_volatile_functions(value))
      target->expr = As<Expr>(makeNullConst(exprType(value), exprTypmod(value), exprCollation(value)));
  }
}

// A query that is grouped by a primary key may use the table's other columns. A mirror is sent a subquery in
// the table's place, so those must be keys too. `constraintDeps` stays if one of them has no equality.
void GroupByDependentColumns(Query& query) {
  const List* const keys = get_sortgrouplist_exprs(query.groupClause, query.targetList);
  Bitmapset* keyed = nullptr;
  for (Node* key : Each<Node>(keys))
    keyed = IsA(key, Var) ? bms_add_member(keyed, As<Var>(key)->varno) : keyed;
  List* columns = NIL;
  const auto find = [&](Node* node, Index depth, const auto& self) -> void {
    if ((depth == 0 && list_member(keys, node)) ||
        (IsA(node, Aggref) && As<Aggref>(node)->agglevelsup == depth))
      return;
    if (IsA(node, Var) && As<Var>(node)->varlevelsup == depth) {
      Var* const column = Copy(As<Var>(node));
      column->varlevelsup = 0;
      if (!list_member(keys, column)) columns = list_append_unique(columns, column);
    }
    VisitChildren(node, [&](Node* child) { self(child, depth + (IsA(node, Query) ? 1 : 0), self); });
  };
  find(As(ListOf({query.targetList, query.havingQual})), 0, find);
  List* clauses = NIL;
  for (const Var* column : Each<Var>(columns)) {
    auto* const key = makeNode(SortGroupClause);
    get_sort_group_operators(column->vartype, false, false, false, &key->sortop, &key->eqop, nullptr,
                             &key->hashable);
    if (column->varattno <= 0 || !OidIsValid(key->sortop) || !bms_is_member(column->varno, keyed)) return;
    clauses = lappend(clauses, key);
  }
  for (int i = 0; i < list_length(clauses); ++i) {
    auto* const column = As<Expr>(list_nth(columns, i));
    TargetEntry* target = tlist_member(column, query.targetList);
    if (target == nullptr) {
      target =
          makeTargetEntry(column, static_cast<AttrNumber>(list_length(query.targetList) + 1), nullptr, true);
      query.targetList = lappend(query.targetList, target);
    }
    As<SortGroupClause>(list_nth(clauses, i))->tleSortGroupRef = assignSortGroupRef(target, query.targetList);
  }
  query.groupClause = list_concat(query.groupClause, clauses);
  query.constraintDeps = NIL;
}

// Whether the subquery only joins, filters and computes, so that the planner would merge it.
bool IsSimple(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_SUBQUERY || entry.security_barrier || entry.lateral) return false;
  Query& query = *entry.subquery;
  if (query.setOperations != nullptr || IsGrouped(query) || query.hasWindowFuncs || query.hasTargetSRFs ||
      query.distinctClause != NIL || query.sortClause != NIL || query.limitCount != nullptr ||
      query.limitOffset != nullptr || query.rowMarks != NIL || query.cteList != NIL ||
      query.jointree->fromlist == NIL || HasNoRows(query))
    return false;
  return !contain_volatile_functions(As(&query));
}

// Any other is no obstacle.
bool IsWorthMerging(const RangeTblEntry& entry) {
  return ComputesLate(entry) ||
         (IsSimple(entry) && entry.subquery->jointree->quals != nullptr && ReadsPlants(As(entry.subquery)));
}

// Where the item of FROM is that has that place in the range table. Null if an outer join can fill it with
// nulls.
void** FindPreserved(void** item, int place) {
  check_stack_depth();
  if (IsA(*item, RangeTblRef)) return As<RangeTblRef>(*item)->rtindex == place ? item : nullptr;
  auto& join = *As<JoinExpr>(*item);
  const auto in = [&](Node** side, JoinType keeps) {
    return join.jointype == JOIN_INNER || join.jointype == keeps
               ? FindPreserved(reinterpret_cast<void**>(side), place)
               : nullptr;
  };
  void** const left = in(&join.larg, JOIN_LEFT);
  return left != nullptr ? left : in(&join.rarg, JOIN_RIGHT);
}

void** FindPreserved(const Query& query, int place) {
  void** found = nullptr;
  for (int i = 0; found == nullptr && i < list_length(query.jointree->fromlist); ++i)
    found = FindPreserved(&lfirst(list_nth_cell(query.jointree->fromlist, i)), place);
  return found;
}

// As pull_up_simple_subquery() in PostgreSQL. The hub can then work out what a view computes, after the
// mirrors have grouped or limited its rows.
void MergeSubquery(Query& query, int place) {
  Query* const inner = rt_fetch(place, query.rtable)->subquery;
  RetireEntry(*rt_fetch(place, query.rtable));
  OffsetVarNodes(As(inner), list_length(query.rtable), 0);
  IncrementVarSublevelsUp(As(inner), -1, 1);
  query = *As<Query>(ReplaceVarsFromTargetList(As(&query), place, 0, rt_fetch(place, query.rtable),
                                               inner->targetList, SINCE_18(0) REPLACEVARS_REPORT_ERROR, 0,
                                               nullptr));
  Node* joined = As(linitial(inner->jointree->fromlist));
  for (Node* item : Each<Node>(list_copy_tail(inner->jointree->fromlist, 1))) {
    auto* const pair = makeNode(JoinExpr);
    pair->jointype = JOIN_INNER;
    pair->larg = std::exchange(joined, As(pair));
    pair->rarg = item;
  }
  *FindPreserved(query, place) = joined;
  query.jointree->quals =
      AllOf(list_concat(Conjuncts(inner->jointree->quals), Conjuncts(query.jointree->quals)));
#if PG_VERSION_NUM >= 160000
  CombineRangeTables(&query.rtable, &query.rteperminfos, inner->rtable, inner->rteperminfos);
#else
  query.rtable = list_concat(query.rtable, inner->rtable);
#endif
  query.hasSubLinks |= inner->hasSubLinks;
  query.hasRowSecurity |= inner->hasRowSecurity;
}

class Simplifier {
 public:
  Simplifier(Query& query, PlannerGlobal* global)
      : query_(query),
        root_(makeNode(PlannerInfo)),
        used_(NewArray<Bitmapset*>(list_length(query.rtable) + 1)) {
    root_->glob = global;
    root_->parse = &query;
  }

  // `wanted` has the columns that the query around it uses.
  void Run(const Bitmapset* wanted, bool tests_existence = false) {
    check_stack_depth();
    InlineCtes(query_);
    if (query_.commandType == CMD_SELECT && query_.groupingSets == NIL) {
      query_.limitCount = Simple(query_.limitCount);
      if (tests_existence) KeepOnlyExistence(query_);
      FlattenGroups();
      DropUnusedColumns(query_, wanted);
      if (query_.constraintDeps != NIL) GroupByDependentColumns(query_);
      SimplifyExpressions();
    }
    if (HasNoRows(query_)) return;
    // A subquery's own references to this query count only once it is plain. Those in FROM refer to the left.
    const auto walker =
        AsWalker([](Node* node, void* self) { return As<Simplifier>(self)->Visit(node), false; });
    if (!IsUnionAll(query_) || query_.sortClause != NIL) wanted = bms_make_singleton(kWholeRow);
    query_tree_walker(&query_, walker, this, QTW_IGNORE_RT_SUBQUERIES | QTW_IGNORE_JOINALIASES);
    for (int place = list_length(query_.rtable); place > 0; --place) {
      RangeTblEntry& entry = *rt_fetch(place, query_.rtable);
      if (entry.rtekind == RTE_FUNCTION && !bms_is_member(kWholeRow, used_[place])) InlineIfOfPlants(entry);
      if (entry.rtekind != RTE_SUBQUERY) continue;
      Simplifier(*entry.subquery, root_->glob).Run(query_.setOperations != nullptr ? wanted : used_[place]);
      if (entry.lateral) NoteUses(As(entry.subquery));
    }
    MergeSubqueries();
  }

 private:
  template <typename T>
  T* Simple(T* expression) {
    Node* const simple = eval_const_expressions(root_, As(expression));
    if (ContainsStub(simple)) RemoveAnchors(simple);
    return As<T>(simple);
  }

  // From PostgreSQL 18 on, a query refers to its groups' keys by an entry of the range table, which is the
  // last.
  void FlattenGroups() {
#if PG_VERSION_NUM >= 180000
    if (!query_.hasGroupRTE || As<RangeTblEntry>(llast(query_.rtable))->rtekind != RTE_GROUP) return;
    query_.targetList = As<List>(flatten_group_exprs(nullptr, &query_, As(query_.targetList)));
    query_.havingQual = flatten_group_exprs(nullptr, &query_, query_.havingQual);
    query_.rtable = list_delete_last(query_.rtable);
    query_.hasGroupRTE = false;
#endif
  }

  void SimplifyExpressions() {
    query_.jointree = Simple(query_.jointree);
    query_.targetList = Simple(query_.targetList);
    query_.havingQual = Simple(query_.havingQual);
    query_.limitOffset = Simple(query_.limitOffset);
    for (WindowClause* window : Each<WindowClause>(query_.windowClause)) {
      window->startOffset = Simple(window->startOffset);
      window->endOffset = Simple(window->endOffset);
    }
  }

  void MergeSubqueries() {
    if (query_.commandType != CMD_SELECT || query_.groupingSets != NIL || query_.rowMarks != NIL) return;
    bool merged = false;
    for (int place = 1; static_cast<size_t>(place) < used_.size() && place <= list_length(query_.rtable);
         ++place) {
      if (bms_is_member(kWholeRow, used_[place]) || !IsWorthMerging(*rt_fetch(place, query_.rtable)) ||
          FindPreserved(query_, place) == nullptr)
        continue;
      MergeSubquery(query_, place);
      merged = true;
    }
    if (merged) SimplifyExpressions();
  }

  void InlineIfOfPlants(RangeTblEntry& entry) {
    RangeTblEntry* const copy = Copy(&entry);
    copy->functions = As<List>(eval_const_expressions(root_, As(copy->functions)));
    Query* const body = InlineFunction(root_, copy);
    if (body == nullptr) return;
    bool of_plants = false;
    VisitQuery(body, [&](Node* node, const QueryScope& /*scope*/) {
      of_plants |= IsA(node, RangeTblEntry) && IsPlantTable(*As<RangeTblEntry>(node));
    });
    if (!of_plants) return;
    entry.rtekind = RTE_SUBQUERY;
    entry.subquery = body;
    entry.functions = NIL;
  }

  void Visit(Node* node) {
    if (node == nullptr) return;
    if (IsA(node, Var)) return NoteUses(node);
    const bool is_link = IsA(node, SubLink);
    if (!is_link && !IsA(node, Query)) return VisitChildren(node, [&](Node* child) { Visit(child); });
    auto* const subquery = As<Query>(is_link ? As<SubLink>(node)->subselect : node);
    if (is_link) Visit(As<SubLink>(node)->testexpr);
    Simplifier(*subquery, root_->glob)
        .Run(bms_make_singleton(kWholeRow), is_link && As<SubLink>(node)->subLinkType == EXISTS_SUBLINK);
    NoteUses(As(subquery));
  }

  void NoteUses(Node* within) {
    Contains(within, [&](Node* node, Index depth) {
      const auto* const column = As<Var>(node);
      if (!IsA(node, Var) || column->varlevelsup != depth) return false;
      used_[column->varno] = bms_add_member(used_[column->varno], Max(column->varattno, kWholeRow));
      const RangeTblEntry& entry = *rt_fetch(column->varno, query_.rtable);
      if (entry.rtekind == RTE_JOIN)
        NoteUses(As(column->varattno > 0 ? list_nth(entry.joinaliasvars, column->varattno - 1)
                                         : entry.joinaliasvars));
      return false;
    });
  }

  Query& query_;
  PlannerInfo* root_;
  std::span<Bitmapset*> used_;  // Each entry's columns, by its place in the range table.
};

}  // namespace

void MakePlain(Query* query, PlannerGlobal* global) {
  Simplifier(*query, global).Run(bms_make_singleton(kWholeRow));
}

bool ComputesLate(const RangeTblEntry& entry) {
  bool computes = false;
  for (const TargetEntry* target : Each<TargetEntry>(IsSimple(entry) ? entry.subquery->targetList : NIL))
    computes |= !IsA(target->expr, Var) && !IsA(target->expr, Const);
  return computes;
}

void RetireEntry(RangeTblEntry& entry) {
  entry.rtekind = entry.rellockmode == NoLock ? RTE_RESULT : RTE_RELATION;
  entry.subquery = nullptr;
  entry.securityQuals = NIL;
  entry.inh = entry.lateral = entry.inFromCl = entry.security_barrier = false;
}

bool HasNoRows(const Query& query) {
  const auto* const condition = As<Const>(query.jointree == nullptr ? nullptr : query.jointree->quals);
  return condition != nullptr && IsA(condition, Const) &&
         (condition->constisnull || !DatumGetBool(condition->constvalue));
}

bool IsUnionAll(const Query& query) {
  return query.setOperations != nullptr && !Contains(query.setOperations, [](Node* node, Index /*depth*/) {
           const auto* const both = As<SetOperationStmt>(node);
           return IsA(node, SetOperationStmt) && (both->op != SETOP_UNION || !both->all);
         });
}

List* UsesOfCte(Node* node, const CommonTableExpr& cte) {
  List* uses = NIL;
  const Index own = node != nullptr && IsA(node, Query) ? 1 : 0;
  Contains(node, [&](Node* part, Index depth) {
    auto* const entry = As<RangeTblEntry>(part);
    if (IsA(part, RangeTblEntry) && entry->rtekind == RTE_CTE && entry->ctelevelsup + own == depth &&
        strcmp(entry->ctename, cte.ctename) == 0)
      uses = lappend(uses, entry);
    return false;
  });
  return uses;
}

}  // namespace pgdiode::hub
