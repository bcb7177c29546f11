#include "hub/fdw/halves.h"

#include "hub/fdw/query_tree.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_aggregate.h>
#include <nodes/plannodes.h>
#include <parser/parse_coerce.h>
#include <parser/parse_func.h>
#include <parser/parser.h>
#include <utils/fmgroids.h>
}

namespace pgdiode::hub {
namespace {

// A name in the schema pgdiode has one function.
Oid OwnFunction(const char* name) {
  return LookupFuncName(ListOf({makeString(pstrdup("pgdiode")), makeString(pstrdup(name))}), -1, nullptr,
                        false);
}

Oid BuiltinAggregate(const char* name, Oid type) {
  if (IsOneOf(name, {"count"})) return F_COUNT_ANY;
  return LookupFuncName(SystemFuncName(pstrdup(name)), 1, &type, false);
}

Aggref* NewAggregate(Oid function, Oid type, std::initializer_list<Node*> arguments) {
  auto* const call = makeNode(Aggref);
  call->aggfnoid = function;
  call->aggtype = type;
  call->aggkind = AGGKIND_NORMAL;
  call->aggno = call->aggtransno = call->location = -1;
  for (Node* argument : arguments) {
    call->aggargtypes = lappend_oid(call->aggargtypes, exprType(argument));
    const auto number = static_cast<AttrNumber>(list_length(call->args) + 1);
    call->args = lappend(call->args, makeTargetEntry(As<Expr>(argument), number, nullptr, false));
  }
  return call;
}

Aggref* NewAggregate(const char* name, Node* value) {
  const Oid function = BuiltinAggregate(name, getBaseType(exprType(value)));
  return NewAggregate(function, get_func_rettype(function), {value});
}

Node* FirstHalf(const Aggref& like, const char* name, Node* value) {
  Aggref* const half = NewAggregate(name, value);
  half->aggfilter = like.aggfilter;
  return As(half);
}

Node* NewCall(Oid function, std::initializer_list<Node*> arguments) {
  List* list = NIL;
  for (Node* argument : arguments) list = lappend(list, argument);
  return As(
      makeFuncExpr(function, get_func_rettype(function), list, InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
}

Node* CastTo(Oid type, Node* value) {
  return coerce_to_target_type(nullptr, value, exprType(value), type, -1, COERCION_EXPLICIT,
                               COERCE_EXPLICIT_CAST, -1);
}

Node* OrZero(Node* count) {
  auto* const either = makeNode(CoalesceExpr);
  either->coalescetype = INT8OID;
  either->args = ListOf({count, makeConst(INT8OID, -1, InvalidOid, 8, Int64GetDatum(0), false, true)});
  return As(either);
}

Node* Squared(Node* number) {
  Node* const square =
      As(make_opclause(OpernameGetOprid(SystemFuncName(pstrdup("*")), NUMERICOID, NUMERICOID), NUMERICOID,
                       false, As<Expr>(number), As<Expr>(number), InvalidOid, InvalidOid));
  set_opfuncid(As<OpExpr>(square));
  return square;
}

bool IsItsOwnSecondHalf(const char* name) {
  return IsOneOf(name, {"min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or"});
}

bool MeasuresSpread(const char* name) {
  return IsOneOf(name, {"variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"});
}

}  // namespace

bool Halves::CanSplit(const Aggref& call) {
  if (call.aggfnoid >= FirstGenbkiObjectId || call.aggdistinct != NIL || call.aggorder != NIL) return false;
  const char* const name = get_func_name(call.aggfnoid);
  return IsOneOf(name, {"count", "sum", "avg"}) || IsItsOwnSecondHalf(name) || MeasuresSpread(name);
}

Node* Halves::Total(const Aggref& like, const char* first_half, Node* value, Oid type) const {
  return CastTo(type, As(NewAggregate("sum", on_hub_(context_, FirstHalf(like, first_half, value)))));
}

// Floats go by PostgreSQL's own state, since a sum of their squares would lose most digits.
Node* Halves::Spread(const Aggref& call, Node* value) const {
  const char* const name = get_func_name(call.aggfnoid);
  const bool of_sample = strstr(name, "_pop") == nullptr;
  const bool is_deviation = strstr(name, "stddev") != nullptr;
  value = CastTo(call.aggtype, value);
  if (call.aggtype == FLOAT8OID) {
    const auto half = [&](const char* first) { return on_hub_(context_, FirstHalf(call, first, value)); };
    const Oid finish = is_deviation ? (of_sample ? F_FLOAT8_STDDEV_SAMP : F_FLOAT8_STDDEV_POP)
                                    : (of_sample ? F_FLOAT8_VAR_SAMP : F_FLOAT8_VAR_POP);
    return NewCall(finish, {As(NewAggregate(OwnFunction("spread"), FLOAT8ARRAYOID,
                                            {half("count"), half("sum"), half("var_pop")}))});
  }
  Node* const variance =
      NewCall(OwnFunction("variance_of"),
              {Total(call, "count", value, NUMERICOID), Total(call, "sum", value, NUMERICOID),
               Total(call, "sum", Squared(value), NUMERICOID),
               As(makeConst(INT4OID, -1, InvalidOid, 4, Int32GetDatum(of_sample ? 1 : 0), false, true))});
  return is_deviation ? NewCall(OwnFunction("deviation_of"), {variance}) : variance;
}

Node* Halves::Split(Aggref* call) const {
  const char* const name = get_func_name(call->aggfnoid);
  if (IsOneOf(name, {"count"}))
    return OrZero(CastTo(INT8OID, As(NewAggregate("sum", on_hub_(context_, As(call))))));
  if (sole_ || IsItsOwnSecondHalf(name)) {
    Aggref* const second = NewAggregate(sole_ ? OwnFunction("sole") : call->aggfnoid, call->aggtype,
                                        {on_hub_(context_, As(call))});
    second->aggcollid = call->aggcollid;
    second->inputcollid = call->aggcollid;
    return As(second);
  }
  Node* const value = As(As<TargetEntry>(linitial(call->args))->expr);
  if (MeasuresSpread(name)) return Spread(*call, value);
  if (IsOneOf(name, {"sum"})) return Total(*call, "sum", value, call->aggtype);
  const bool exact = call->aggtype == NUMERICOID;
  const Oid divide = exact ? F_NUMERIC_DIV : call->aggtype == INTERVALOID ? F_INTERVAL_DIV : F_FLOAT8DIV;
  return NewCall(divide, {Total(*call, "sum", exact ? value : CastTo(call->aggtype, value), call->aggtype),
                          Total(*call, "count", value, exact ? NUMERICOID : FLOAT8OID)});
}

void ForgetHalves(List*& dependencies) {
  if (dependencies == NIL) return;
  List* ours = NIL;
  for (const char* name : {"sole", "spread", "variance_of", "deviation_of"})
    ours = lappend_oid(ours, GetSysCacheHashValue1(PROCOID, ObjectIdGetDatum(OwnFunction(name))));
  List* others = NIL;
  for (PlanInvalItem* item : Each<PlanInvalItem>(dependencies)) {
    if (item->cacheId != PROCOID || !list_member_oid(ours, item->hashValue)) others = lappend(others, item);
  }
  dependencies = others;
}

}  // namespace pgdiode::hub
