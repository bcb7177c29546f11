#include "hub/fdw/query_tree.h"

#include <fnmatch.h>

extern "C" {
#include <catalog/pg_class.h>
#include <catalog/pg_collation.h>
#include <optimizer/clauses.h>
#include <optimizer/tlist.h>
#include <parser/parsetree.h>
}

namespace pgdiode::hub {
namespace {

void VisitChildren(Node* node, Callback<Node*> visit) {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  bool (*const typed)(Node*, void*) = [](Node* child, void* context) {
    if (child != nullptr) (*As<Callback<Node*>>(context))(child);
    return false;
  };
#if PG_VERSION_NUM >= 160000
  const auto walker = typed;
#else
  const auto walker = reinterpret_cast<bool (*)()>(reinterpret_cast<void (*)()>(typed));
#endif
  if (IsA(node, Query)) {
    query_tree_walker(As<Query>(node), walker, &visit, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
  } else if (!IsA(node, RangeTblEntry)) {
    expression_tree_walker(node, walker, &visit);
  }
}

// The query that the planner will put in place of a function in FROM, or null.
Query* InlinedBody(const RangeTblEntry& entry, Query* caller) {
  if (entry.rtekind != RTE_FUNCTION) return nullptr;
  auto* const root = makeNode(PlannerInfo);
  root->glob = makeNode(PlannerGlobal);
  root->parse = caller;
#if PG_VERSION_NUM >= 190000
  return inline_function_in_from(root, As<RangeTblEntry>(copyObjectImpl(&entry)));
#else
  return inline_set_returning_function(root, As<RangeTblEntry>(copyObjectImpl(&entry)));
#endif
}

void VisitNode(Node* node, QueryScope scope, Callback<Node*, const QueryScope&> visit) {
  const QueryScope outer = scope;
  if (IsA(node, Query)) scope = {As<Query>(node), &outer};
  if (IsA(node, SubLink)) scope.sublink = As<SubLink>(node);
  visit(node, scope);
  VisitChildren(node, [&](Node* child) { VisitNode(child, scope, visit); });
  if (!IsA(node, RangeTblEntry)) return;
  if (Query* body = InlinedBody(*As<RangeTblEntry>(node), scope.query)) VisitNode(As(body), scope, visit);
}

const QueryScope& ScopeAbove(const QueryScope& scope, Index levels) {
  return levels == 0 ? scope : ScopeAbove(*scope.outer, levels - 1);
}

// `collated` is what PlantColumn::gives_collation will be. A column's number is 0 for the whole row.
class SourceFinder {
 public:
  explicit SourceFinder(Callback<const PlantColumn&> visit) : visit_(visit) {}

  void InValue(Node* node, QueryScope scope, bool collated) {
    if (node == nullptr || NamesCollation(node)) return;
    switch (nodeTag(node)) {
      case T_Var: {
        const auto* const var = As<Var>(node);
        const QueryScope& own = ScopeAbove(scope, var->varlevelsup);
        if (own.query->setOperations == nullptr)
          return InColumn(*rt_fetch(var->varno, own.query->rtable), var->varattno, own, collated);
        for (const RangeTblEntry* branch : Each<RangeTblEntry>(own.query->rtable)) {
          if (branch->rtekind == RTE_SUBQUERY) InOutput(branch->subquery, var->varattno, own, collated);
        }
        return;
      }
      case T_Query:
        return InOutput(As<Query>(node), 0, scope, collated);
      case T_Param:
        if (As<Param>(node)->paramkind != PARAM_SUBLINK || scope.sublink == nullptr) return;
        return InOutput(As<Query>(scope.sublink->subselect), As<Param>(node)->paramid, scope, collated);
      case T_SubLink:
        scope.sublink = As<SubLink>(node);
        break;
      case T_CollateExpr:
        collated = false;
        break;
      case T_Aggref:
      case T_CoerceViaIO:
      case T_FuncExpr:
      case T_NullTest:
      case T_OpExpr:
      case T_ScalarArrayOpExpr:
        collated &= type_is_collatable(exprType(node)) || type_is_rowtype(exprType(node)) ||
                    type_is_array(exprType(node));
        break;
      default:
        break;
    }
    VisitChildren(node, [&](Node* child) { InValue(child, scope, collated); });
  }

 private:
  void InColumn(const RangeTblEntry& entry, int number, const QueryScope& scope, bool collated) {
    const auto in_list = [&](List* columns) {
      InValue(As(number <= 0 ? columns : list_nth(columns, number - 1)), scope, collated);
    };
    switch (entry.rtekind) {
      case RTE_RELATION:
        // The first column is the historian's name, which is the hub's own.
        for (AttrNumber each = 2; IsPlantTable(entry) && each <= list_length(entry.eref->colnames); ++each) {
          if (number == 0 || number == each) visit_({entry.relid, each, collated});
        }
        return;
      case RTE_SUBQUERY:
        return InOutput(entry.subquery, number, scope, collated);
      case RTE_JOIN:
        return in_list(entry.joinaliasvars);
#if PG_VERSION_NUM >= 180000
      case RTE_GROUP:
        return in_list(entry.groupexprs);
#endif
      case RTE_CTE: {
        const QueryScope& own = ScopeAbove(scope, entry.ctelevelsup);
        for (const CommonTableExpr* with : Each<CommonTableExpr>(own.query->cteList)) {
          if (strcmp(with->ctename, entry.ctename) == 0)
            InOutput(As<Query>(with->ctequery), number, own, collated);
        }
        return;
      }
      default:
        if (Query* body = InlinedBody(entry, scope.query)) return InOutput(body, number, scope, collated);
        for (Node* part : {As(entry.functions), As(entry.tablefunc), As(entry.values_lists)})
          InValue(part, scope, collated);
    }
  }

  void InOutput(Query* query, int number, const QueryScope& outer, bool collated) {
    const QueryScope scope{query, &outer};
    List*& seen = seen_[collated ? 1 : 0];
    for (TargetEntry* output :
         Each<TargetEntry>(query->returningList != NIL ? query->returningList : query->targetList)) {
      if (output->resjunk || (number != 0 && number != output->resno) || list_member_ptr(seen, output))
        continue;
      seen = lappend(seen, output);
      InValue(As(output->expr), scope, collated);
    }
  }

  Callback<const PlantColumn&> visit_;
  std::array<List*, 2> seen_{};  // TargetEntries, by `collated`. A recursive query leads back to its own.
};

bool FitsAny(const char* text, std::initializer_list<const char*> patterns) {
  for (const char* pattern : patterns) {
    if (fnmatch(pattern, text, 0) != FNM_NOMATCH) return true;
  }
  return false;
}

}  // namespace

bool IsPlantTable(const RangeTblEntry& entry) {
  return entry.rtekind == RTE_RELATION && entry.relkind == RELKIND_FOREIGN_TABLE;
}

void VisitQuery(Query* query, Callback<Node*, const QueryScope&> visit) { VisitNode(As(query), {}, visit); }

void VisitSources(Node* value, const QueryScope& scope, Callback<const PlantColumn&> visit) {
  SourceFinder(visit).InValue(value, scope, true);
}

bool NamesCollation(Node* value) {
  return IsA(value, CollateExpr) && As<CollateExpr>(value)->collOid != DEFAULT_COLLATION_OID;
}

FunctionUse FunctionUse::Of(Node* node) {
  switch (nodeTag(node)) {
    case T_FuncExpr:
      return {As<FuncExpr>(node)->funcid, exprInputCollation(node), As<FuncExpr>(node)->args};
    case T_OpExpr:
      return {get_opcode(As<OpExpr>(node)->opno), exprInputCollation(node), As<OpExpr>(node)->args};
    case T_ScalarArrayOpExpr: {
      const auto* const test = As<ScalarArrayOpExpr>(node);
      return {get_opcode(test->opno), test->inputcollid, test->args};
    }
    case T_Aggref:
      return {As<Aggref>(node)->aggfnoid, exprInputCollation(node),
              get_tlist_exprs(As<Aggref>(node)->args, false)};
    case T_WindowFunc:
      return {As<WindowFunc>(node)->winfnoid, exprInputCollation(node), As<WindowFunc>(node)->args};
    default:
      return {};
  }
}

bool FunctionUse::IsNamed(std::initializer_list<const char*> patterns) const {
  return OidIsValid(function) && function < FirstNormalObjectId && FitsAny(get_func_name(function), patterns);
}

bool FunctionUse::ArgumentMayFit(int place, std::initializer_list<const char*> patterns) const {
  if (place >= list_length(arguments)) return false;
  const auto* const constant = As<Const>(list_nth(arguments, place));
  if (!IsA(constant, Const)) return true;
  Oid output = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(constant->consttype, &output, &is_varlena);
  return !constant->constisnull && FitsAny(OidOutputFunctionCall(output, constant->constvalue), patterns);
}

}  // namespace pgdiode::hub
