#include "hub/fdw/query_tree.h"

#include <fnmatch.h>

extern "C" {
#include <catalog/pg_class.h>
#include <catalog/pg_collation.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
}

namespace pgdiode::hub {
namespace {

// The call that an item of FROM consists of, or null.
FuncExpr* CallIn(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_FUNCTION || list_length(entry.functions) != 1) return nullptr;
  Node* const call = As<RangeTblFunction>(linitial(entry.functions))->funcexpr;
  return IsA(call, FuncExpr) ? As<FuncExpr>(call) : nullptr;
}

// If `entry` calls a function from within that function's own body, the scope of that body.
const QueryScope* RecursesTo(const RangeTblEntry& entry, const QueryScope& scope) {
  const FuncExpr* const call = CallIn(entry);
  for (const QueryScope* each = &scope; call != nullptr && each != nullptr; each = each->outer) {
    if (each->function == call->funcid) return each;
  }
  return nullptr;
}

// The planner simplifies the arguments before it inlines a call. This has the same effect but evaluates
// nothing, since the call may be in a branch that the planner drops.
void PrepareArguments(FuncExpr& call) {
  HeapTuple function = SearchSysCache1(PROCOID, ObjectIdGetDatum(call.funcid));
  if (function == nullptr) elog(ERROR, "cache lookup failed for function %u", call.funcid);
  const List* const arguments = expand_function_arguments(call.args, false, call.funcresulttype, function);
  ReleaseSysCache(function);
  call.args = NIL;
  for (Node* value : Each<Node>(arguments)) {
    if (contain_volatile_functions(value) || contain_subplans(value))
      value = As(makeNullConst(exprType(value), exprTypmod(value), exprCollation(value)));
    call.args = lappend(call.args, value);
  }
}

// If `node` is a Query, `scope` is its own.
void VisitNode(Node* node, QueryScope scope, Callback<Node*, const QueryScope&> visit) {
  if (IsA(node, SubLink)) scope.sublink = As<SubLink>(node);
  visit(node, scope);
  VisitChildren(node, [&](Node* child) {
    VisitNode(child, IsA(child, Query) ? QueryScope{As<Query>(child), &scope} : scope, visit);
  });
  if (!IsA(node, RangeTblEntry)) return;
  const QueryScope body = InlinedBody(*As<RangeTblEntry>(node), scope);
  if (body.query != nullptr) VisitNode(As(body.query), body, visit);
}

// `collated` is what PlantColumn::gives_collation will be. A column's number is 0 for the whole row.
template <typename Hides>
class SourceFinder {
 public:
  SourceFinder(Callback<const PlantColumn&> visit, Hides hides) : visit_(visit), hides_(hides) {}

  void InValue(Node* node, QueryScope scope, bool collated) {
    if (node == nullptr || hides_(node, scope)) return;
    switch (nodeTag(node)) {
      case T_Var: {
        const auto* const var = As<Var>(node);
        const QueryScope& own = scope.Above(var->varlevelsup);
        if (own.query->setOperations == nullptr)
          return InColumn(*rt_fetch(var->varno, own.query->rtable), var->varattno, own, collated);
        for (const RangeTblEntry* branch : Each<RangeTblEntry>(own.query->rtable)) {
          if (branch->rtekind == RTE_SUBQUERY) InOutput({branch->subquery, &own}, var->varattno, collated);
        }
        return;
      }
      case T_Query:
        return InOutput({As<Query>(node), &scope}, 0, collated);
      case T_Param:
        if (As<Param>(node)->paramkind != PARAM_SUBLINK || scope.sublink == nullptr) return;
        return InOutput({As<Query>(scope.sublink->subselect), &scope}, As<Param>(node)->paramid, collated);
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
        return InOutput({entry.subquery, &scope}, number, collated);
      case RTE_VALUES:
        for (List* row : Each<List>(entry.values_lists)) in_list(row);
        return;
      case RTE_JOIN:
        return in_list(entry.joinaliasvars);
#if PG_VERSION_NUM >= 180000
      case RTE_GROUP:
        return in_list(entry.groupexprs);
#endif
      case RTE_CTE: {
        const QueryScope& own = scope.Above(entry.ctelevelsup);
        for (const CommonTableExpr* with : Each<CommonTableExpr>(own.query->cteList)) {
          if (strcmp(with->ctename, entry.ctename) == 0)
            InOutput({As<Query>(with->ctequery), &own}, number, collated);
        }
        return;
      }
      default:
        if (const QueryScope body = InlinedBody(entry, scope); body.query != nullptr)
          return InOutput(body, number, collated);
        if (const QueryScope* body = RecursesTo(entry, scope)) InOutput(*body, number, collated);
        InValue(As(entry.tablefunc), scope, collated);
        int before = 0;
        for (const RangeTblFunction* call : Each<RangeTblFunction>(entry.functions)) {
          if (number <= 0 || (number > before && number <= before + call->funccolcount))
            InValue(call->funcexpr, scope, collated);
          before += call->funccolcount;
        }
    }
  }

  void InOutput(const QueryScope& scope, int number, bool collated) {
    const Query* const query = scope.query;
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
  Hides hides_;
  std::array<List*, 2> seen_{};  // TargetEntries, by `collated`. A recursive query leads back to its own.
};

bool FitsAny(const char* text, std::initializer_list<const char*> patterns) {
  for (const char* pattern : patterns) {
    if (fnmatch(pattern, text, 0) != FNM_NOMATCH) return true;
  }
  return false;
}

}  // namespace

void VisitChildren(Node* node, Callback<Node*> visit) {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  const auto walker = AsWalker([](Node* child, void* context) {
    if (child != nullptr) (*As<Callback<Node*>>(context))(child);
    return false;
  });
  if (IsA(node, Query)) {
    query_tree_walker(As<Query>(node), walker, &visit, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
  } else if (!IsA(node, RangeTblEntry)) {
    expression_tree_walker(node, walker, &visit);
  }
}

QueryScope InlinedBody(const RangeTblEntry& entry, const QueryScope& caller) {
  const FuncExpr* const call = CallIn(entry);
  if (call == nullptr || RecursesTo(entry, caller) != nullptr) return {};
  auto* const copy = As<RangeTblEntry>(copyObjectImpl(&entry));
  PrepareArguments(*CallIn(*copy));
  auto* const root = makeNode(PlannerInfo);
  root->glob = makeNode(PlannerGlobal);
  root->parse = caller.query;
  return {.query = InlineFunction(root, copy), .outer = &caller, .function = call->funcid};
}

Query* InlineFunction(PlannerInfo* root, RangeTblEntry* entry) {
#if PG_VERSION_NUM >= 190000
  return inline_function_in_from(root, entry);
#else
  return inline_set_returning_function(root, entry);
#endif
}

List* Conjuncts(Node* clause) {
  if (!is_andclause(clause)) return clause == nullptr ? NIL : lappend(NIL, clause);
  List* all = NIL;
  for (Node* part : Each<Node>(As<BoolExpr>(clause)->args)) all = list_concat(all, Conjuncts(part));
  return all;
}

Node* AllOf(List* conditions) { return conditions == NIL ? nullptr : As(make_ands_explicit(conditions)); }

bool IsGrouped(const Query& query) {
  return query.hasAggs || query.groupClause != NIL || query.groupingSets != NIL ||
         query.havingQual != nullptr;
}

bool ReadsPlants(Node* node) {
  return Contains(node, [](Node* part, Index /*depth*/) {
    return IsA(part, RangeTblEntry) && IsPlantTable(*As<RangeTblEntry>(part));
  });
}

CommonTableExpr* CteOf(const RangeTblEntry& entry, const Query& owner) {
  for (CommonTableExpr* cte : Each<CommonTableExpr>(owner.cteList)) {
    if (strcmp(cte->ctename, entry.ctename) == 0) return cte;
  }
  elog(ERROR, "could not find CTE \"%s\"", entry.ctename);
}

Node* JoinedValue(const Var& column, const RangeTblEntry& join) {
  Node* const value = Copy(As(list_nth(join.joinaliasvars, column.varattno - 1)));
  IncrementVarSublevelsUp(value, static_cast<int>(column.varlevelsup), 0);
  return value;
}

bool IsPlantTable(const RangeTblEntry& entry) {
  return entry.rtekind == RTE_RELATION && entry.relkind == RELKIND_FOREIGN_TABLE;
}

void VisitQuery(Query* query, Callback<Node*, const QueryScope&> visit) {
  VisitNode(As(query), {query, nullptr}, visit);
}

bool IsPassedOn(Node* node, const QueryScope& scope) {
  if (!IsA(node, Var) || As<Var>(node)->varattno == 0 || scope.outer == nullptr) return false;
  for (const TargetEntry* output : Each<TargetEntry>(scope.query->targetList)) {
    if (As(output->expr) == node) return true;
  }
  return false;
}

bool MakesValue(Node* node) {
  return OidIsValid(FunctionUse::Of(node).function) || IsA(node, Var) || IsA(node, Const) ||
         IsA(node, Param) || IsA(node, CoerceViaIO) || IsA(node, RelabelType) ||
         IsA(node, SQLValueFunction) || IsA(node, SubLink) || IsA(node, XmlExpr);
}

void VisitSources(Node* value, const QueryScope& scope, Callback<const PlantColumn&> visit,
                  bool (*hides)(Node*)) {
  SourceFinder(visit, [=](Node* node, const QueryScope&) { return hides(node); }).InValue(value, scope, true);
}

void VisitSourceCalls(Node* value, const QueryScope& scope, Callback<const FunctionUse&> visit) {
  const auto pass_over = [](const PlantColumn& /*column*/) {};
  SourceFinder(pass_over, [&](Node* node, const QueryScope& /*own*/) {
    if (const FunctionUse use = FunctionUse::Of(node); OidIsValid(use.function)) visit(use);
    return NamesCollation(node);
  }).InValue(value, scope, true);
}

void VisitOrigins(Node* reference, const QueryScope& scope, Callback<const PlantColumn&> visit_column,
                  Callback<Node*, const QueryScope&> visit_value) {
  SourceFinder(visit_column, [&](Node* node, const QueryScope& own) {
    if (node == reference || IsA(node, Query) || IsA(node, List)) return false;
    if (!IsA(node, TableFunc)) visit_value(node, own);
    return true;
  }).InValue(reference, scope, true);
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
