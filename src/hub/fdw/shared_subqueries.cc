#include "hub/fdw/shared_subqueries.h"

#include "hub/fdw/query_tree.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace pgdiode::hub {
namespace {

// Its own level is one below that of `link`.
bool StandsByItself(const SubLink& link) {
  const auto uses_row = [](Node* node, Index depth) {
    return (IsA(node, Var) && As<Var>(node)->varlevelsup == depth) ||
           (IsA(node, Aggref) && As<Aggref>(node)->agglevelsup >= depth) ||
           (IsA(node, GroupingFunc) && As<GroupingFunc>(node)->agglevelsup >= depth);
  };
  return link.subLinkType != MULTIEXPR_SUBLINK && !Contains(link.subselect, uses_row) &&
         !contain_volatile_functions(link.subselect);
}

// Adds `rows` to the CTEs of `owner`. Returns a subquery of that level which reads them.
Query* ReadByCte(Query* rows, int uses, Query& owner) {
  auto* const cte = makeNode(CommonTableExpr);
  // No name that has been parsed is so long.
  cte->ctename = psprintf("subquery %0*d", NAMEDATALEN, list_length(owner.cteList));
  cte->ctematerialized = CTEMaterializeAlways;
  cte->ctequery = As(rows);
  cte->cterefcount = uses;
  auto* const reader = New<Query>(Query{.type = T_Query, .commandType = CMD_SELECT});
  for (const TargetEntry* target : Each<TargetEntry>(rows->targetList)) {
    if (target->resjunk) continue;
    const Node* const value = As(target->expr);
    cte->ctecolnames = lappend(cte->ctecolnames, makeString(psprintf("c%d", target->resno)));
    cte->ctecoltypes = lappend_oid(cte->ctecoltypes, exprType(value));
    cte->ctecoltypmods = lappend_int(cte->ctecoltypmods, exprTypmod(value));
    cte->ctecolcollations = lappend_oid(cte->ctecolcollations, exprCollation(value));
    Var* const column =
        makeVar(1, target->resno, exprType(value), exprTypmod(value), exprCollation(value), 0);
    reader->targetList = lappend(reader->targetList, makeTargetEntry(As<Expr>(column), target->resno,
                                                                     strVal(llast(cte->ctecolnames)), false));
  }
  owner.cteList = lappend(owner.cteList, cte);

  auto* const entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_CTE;
  entry->ctename = cte->ctename;
  entry->ctelevelsup = 1;
  entry->coltypes = cte->ctecoltypes;
  entry->coltypmods = cte->ctecoltypmods;
  entry->colcollations = cte->ctecolcollations;
  entry->eref = makeAlias("subquery", cte->ctecolnames);
  entry->inFromCl = true;
  auto* const reference = makeNode(RangeTblRef);
  reference->rtindex = 1;
  reader->rtable = lappend(NIL, entry);
  reader->jointree = makeFromExpr(lappend(NIL, reference), nullptr);
  return reader;
}

}  // namespace

void ShareSubqueries(Query& query) {
  List* links = NIL;
  const auto find = [&](Node* node, const auto& self) -> void {
    if (IsA(node, Query)) return;
    if (IsA(node, SubLink) && StandsByItself(*As<SubLink>(node))) links = lappend(links, node);
    VisitChildren(node, [&](Node* child) { self(child, self); });
  };
  VisitChildren(As(&query), [&](Node* child) { find(child, find); });
  while (links != NIL) {
    Node* const rows = As<SubLink>(linitial(links))->subselect;
    List* copies = NIL;
    for (SubLink* link : Each<SubLink>(links)) {
      if (equal(link->subselect, rows)) copies = lappend(copies, link);
    }
    links = list_difference_ptr(links, copies);
    if (list_length(copies) == 1) continue;
    const Query* const reader = ReadByCte(As<Query>(rows), list_length(copies), query);
    for (SubLink* link : Each<SubLink>(copies)) link->subselect = As(Copy(reader));
  }
}

}  // namespace pgdiode::hub
