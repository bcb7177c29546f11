#include "hub/fdw/plant_numbers.h"

#include "hub/fdw/options.h"
#include "hub/fdw/written_types.h"

extern "C" {
#include <foreign/foreign.h>
#include <parser/parse_func.h>
#include <parser/parse_oper.h>
}

namespace pgdiode::hub {
namespace {

constexpr Magnitudes kAnyMagnitude{0, HUGE_VAL};

// Of two types, a plant takes the one with the higher rank. It is 0 for a type that is no number.
int RankOf(Oid type) {
  int rank = 0;
  for (const Oid each : {UNKNOWNOID, INT2OID, INT4OID, INT8OID, NUMERICOID, FLOAT4OID, FLOAT8OID}) {
    ++rank;
    if (each == type) return rank;
  }
  return 0;
}

bool HasFractions(Oid type) { return RankOf(type) >= RankOf(NUMERICOID); }

double AsDouble(Oid type, Datum value) {
  switch (type) {
    case INT2OID:
      return DatumGetInt16(value);
    case INT4OID:
      return DatumGetInt32(value);
    case INT8OID:
      return static_cast<double>(DatumGetInt64(value));
    case NUMERICOID:
      return DatumGetFloat8(DirectFunctionCall1(numeric_float8_no_overflow, value));
    case FLOAT4OID:
      return DatumGetFloat4(value);
    case FLOAT8OID:
      return DatumGetFloat8(value);
    default:
      return NAN;
  }
}

PlantNumber NumberOf(Oid type, Datum value, bool is_null) {
  PlantNumber number{.type = ItemType(type)};
  const auto add = [&] {
    const double exact = is_null ? NAN : fabs(AsDouble(number.type, value));
    const double real = static_cast<float>(exact);
    if (std::isnan(exact)) return;
    number.possible.Add({exact, exact});
    if (real != exact) number.rounded.Add({fmin(real, exact), fmax(real, exact)});
  };
  if (is_null || !type_is_array_domain(type)) {
    add();
  } else {
    ArrayIterator items = array_create_iterator(DatumGetArrayTypeP(value), 0, nullptr);
    while (array_iterate(items, &value, &is_null)) add();
  }
  return number;
}

void RefuseWidened(const PlantNumber& number, const char* action) {
  const PlantColumn& column = number.column;
  const List* const narrower =
      ListOption(GetForeignColumnOptions(column.table, column.number), "widened_from");
  ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
          errmsg(R"(column "%s" of "%s" is %s on some plants only, so they would %s differently)",
                 get_attname(column.table, column.number, false),
                 TextOption(GetForeignTable(column.table)->options, "table_name"), As<char>(llast(narrower)),
                 action),
          errhint("Cast the column to the type that you mean, such as %s.",
                  format_type_be(get_atttype(column.table, column.number))));
}

List* QualifiedName(const char* schema, const char* name) {
  return lappend(lappend(NIL, makeString(pstrdup(schema))), makeString(pstrdup(name)));
}

// The function that a plant finds by the call's name, or InvalidOid. One that is not built in is the hub's
// alone.
Oid PlantsFunction(Node* call, Oid hubs, const List* arguments, std::span<const PlantNumber> numbers) {
  if (hubs >= FirstNormalObjectId) return hubs;
  const auto types = NewArray<Oid>(numbers.size());
  List* names = NIL;
  int count = 0;
  for (Node* argument : Each<Node>(arguments)) {
    types[count] = type_is_array_domain(exprType(argument)) ? exprType(argument) : numbers[count].type;
    ++count;
    if (IsA(argument, NamedArgExpr)) names = lappend(names, As<NamedArgExpr>(argument)->name);
  }
  Oid function = InvalidOid;
  if (IsA(call, OpExpr)) {
    List* const name = QualifiedName("pg_catalog", get_opname(As<OpExpr>(call)->opno));
    Operator found = count == 1 ? left_oper(nullptr, name, types[0], true, -1)
                                : oper(nullptr, name, types[0], types[1], true, -1);
    if (found == nullptr) return InvalidOid;
    function = oprfuncid(found);
    ReleaseSysCache(found);
    return function;
  }
  Oid unused_type = InvalidOid;
  bool unused_flag = false;
  int unused_number = 0;
  Oid* unused_types = nullptr;
  func_get_detail(
      QualifiedName("pg_catalog", get_func_name(hubs)), NIL, names, count, types.data(), true, true, false,
#if PG_VERSION_NUM >= 190000
      &unused_number,
#endif
      &function, &unused_type, &unused_flag, &unused_number, &unused_type, &unused_types, nullptr);
  return function;
}

// The type in which a function works: the highest of the numbers that it takes, or ANYOID if it takes any
// type.
Oid WorkingType(Oid function) {
  Oid* types = nullptr;
  int count = 0;
  get_func_signature(function, &types, &count);
  Oid highest = InvalidOid;
  for (const Oid type : std::span(types, count)) {
    if (get_typtype(type) == TYPTYPE_PSEUDO) return ANYOID;
    if (RankOf(type) > RankOf(highest)) highest = type;
  }
  return highest;
}

// Whether the function only picks, moves or counts its arguments, or changes their sign.
bool PassesOn(const FunctionUse& use) {
  return (use.function < FirstNormalObjectId && IsPolymorphicType(get_func_rettype(use.function))) ||
         use.IsNamed({"min", "max", "*abs", "float?u[mp]", "int8u[mp]", "numeric_u*us", "float4", "count",
                      "num_*nulls", "cardinality", "array_length", "array_lower", "array_upper",
                      "array_*dims", "pg_typeof"});
}

bool MakesWhole(const FunctionUse& use) {
  return list_length(use.arguments) == 1 &&
         use.IsNamed({"ceil", "ceiling", "floor", "trunc", "sign", "round"});
}

bool IsExactArithmetic(const FunctionUse& use) {
  return use.IsNamed({"sum", "mod", "gcd", "lcm", "generate_series", "numeric_add", "numeric_sub",
                      "numeric_mul", "numeric_mod", "float8pl", "float8mi", "float8mul"});
}

// Whether a function that works in the type `hubs` gives what the plant's does in the type `plants`.
// `narrow` stands for the arguments whose type differs, and `all` for all of them.
bool GivesTheSame(const FunctionUse& use, Oid hubs, Oid plants, const PlantNumber& narrow,
                  const PlantNumber& all) {
  if (hubs == ANYOID) return narrow.whole && use.function < FirstNormalObjectId;
  if (hubs == plants || use.IsNamed({"float8", "avg", "stddev*", "var*", "ceil*", "floor", "trunc", "sign"}))
    return true;
  if (narrow.type == FLOAT4OID) return use.IsNamed({"int[248]"});
  // A float rounds a half to the even number, and a numeric rounds it away from zero.
  if (use.IsNamed({"int[248]", "round", "to_char", "money", "pg_size_pretty"})) return narrow.whole;
  if (use.IsNamed({"numeric"})) return hubs == INT8OID || hubs == FLOAT8OID;
  if (hubs == INT8OID) {
    return IsExactArithmetic(use) || use.IsNamed({"int*pl", "int*mi", "int*mul", "int*div", "int8mod",
                                                  "int8and", "int8*or", "int8not", "int8shr", "bit_*"});
  }
  // A double precision holds the whole numbers up to 2^53, and their products with what has few binary
  // digits.
  if (hubs == FLOAT4OID ||
      ((hubs == FLOAT8OID || plants == FLOAT8OID) && plants != INT4OID && !all.rounded.empty()))
    return false;
  return IsExactArithmetic(use) || (HasFractions(plants) && use.IsNamed({"numeric_div", "float8div"}));
}

}  // namespace

PlantNumber PlantNumber::OfType(Oid type, PlantColumn widened) {
  return {type, widened, !HasFractions(type), kAnyMagnitude,
          type == NUMERICOID ? kAnyMagnitude : Magnitudes()};
}

PlantNumber PlantNumber::OfConstant(const Const& constant, bool has_own_type) {
  PlantNumber number = NumberOf(constant.consttype, constant.constvalue, constant.constisnull);
  // An integer's place takes no fraction in quotes, and nothing that is too large for it.
  if (constant.consttype == NUMERICOID && !constant.constisnull)
    has_own_type |=
        strchr(DatumGetCString(DirectFunctionCall1(numeric_out, constant.constvalue)), '.') != nullptr;
  has_own_type |= number.type == INT8OID && number.possible.high > PG_INT32_MAX;
  if (MayBeWidened(number.type) && !has_own_type) number.type = UNKNOWNOID;
  number.whole = !HasFractions(number.type);
  return number;
}

PlantNumber PlantNumber::OfUntyped(RelabelType* mark) {
  return {.type = UNKNOWNOID, .possible = kAnyMagnitude, .untyped = lappend(NIL, mark)};
}

void PlantNumber::Unite(const PlantNumber& other) {
  if (RankOf(other.type) == 0) return;
  circular = other.circular && (circular || !OidIsValid(type));
  if (RankOf(other.type) > RankOf(type)) type = other.type;
  if (other.is_narrow()) column = other.column;
  whole &= other.whole;
  possible.Add(other.possible);
  rounded.Add(other.rounded);
  untyped = list_concat(untyped, other.untyped);
}

PlantNumber RequireSameCall(Node* call, const List* arguments, std::span<const PlantNumber> numbers) {
  const FunctionUse use = FunctionUse::Of(call);
  const Oid hubs = WorkingType(use.function);
  PlantNumber narrow;
  PlantNumber all;
  int i = 0;
  for (const PlantNumber& number : numbers) {
    if (number.is_narrow()) narrow.Unite(number);
    const Oid type = ItemType(As(list_nth(arguments, i++)));
    if (IsA(call, Aggref) && i <= list_length(As<Aggref>(call)->aggdirectargs)) continue;
    if (hubs != ANYOID || type == ItemType(call) || number.is_narrow() || number.type == UNKNOWNOID)
      all.Unite(number);
  }
  if (use.IsNamed({"array_remove", "array_replace", "mode"})) RequireNotRounded(all);
  if (PassesOn(use)) return use.IsNamed({"float4", "count"}) ? PlantNumber() : all;
  const Oid function = hubs == ANYOID ? use.function : PlantsFunction(call, use.function, arguments, numbers);
  if (!GivesTheSame(use, hubs, OidIsValid(function) ? WorkingType(function) : narrow.type, narrow, all)) {
    RefuseWidened(narrow, psprintf("work out \"%s\"", IsA(call, OpExpr) ? get_opname(As<OpExpr>(call)->opno)
                                                                        : get_func_name(use.function)));
  }
  for (const PlantNumber& number : numbers) RequireNotRounded(number);
  if (function == use.function || !OidIsValid(function)) return {};
  PlantNumber result = PlantNumber::OfType(get_func_rettype(function), narrow.column);
  result.whole |= MakesWhole(use);
  if (result.type != exprType(call))
    result.rounded = result.whole || IsExactArithmetic(use) ? Magnitudes() : kAnyMagnitude;
  return result;
}

void RequireSameComparison(const PlantNumber& first, const PlantNumber& second, bool is_list) {
  for (const auto& [one, other] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    PlantNumber side = *one;
    // Other operands of two types are compared as double precision.
    if ((side.type == UNKNOWNOID || (is_list && one == &second)) && RankOf(other->type) > RankOf(side.type)) {
      side.type = other->type;
      side.column = other->column;
    }
    Magnitudes others = other->possible;
    others.Add(other->rounded);
    if (!side.rounded.Overlaps(others)) side.rounded = {};
    RequireNotRounded(side);
  }
}

void RequireSameConversion(const PlantNumber& number) {
  if (number.is_narrow() && !number.whole) RefuseWidened(number, "convert it");
}

void RequireNotRounded(const PlantNumber& number) {
  if (!number.is_narrow() || number.type != FLOAT4OID) return;
  if (!number.rounded.empty()) RefuseWidened(number, "round a number beside it");
  for (RelabelType* mark : Each<RelabelType>(number.untyped)) {
    if (!IsA(mark->arg, Param)) continue;
    const Oid any = ANYELEMENTOID;
    mark->arg = As<Expr>(makeFuncExpr(
        LookupFuncName(QualifiedName("pgdiode", "exact_as_real"), 1, &any, false), mark->resulttype,
        lappend(NIL, mark->arg), InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
  }
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_exact_as_real);
Datum pgdiode_exact_as_real(PG_FUNCTION_ARGS) {
  if (!pgdiode::hub::NumberOf(get_fn_expr_argtype(fcinfo->flinfo, 0), PG_GETARG_DATUM(0), false)
           .rounded.empty()) {
    ereport(
        ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
        errmsg("a parameter without a type is real on some plants only, so they would round it differently"),
        errhint("Cast it to the type that you mean."));
  }
  return PG_GETARG_DATUM(0);
}

}  // extern "C"
#pragma GCC visibility pop
