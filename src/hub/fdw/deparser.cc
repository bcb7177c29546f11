#include "hub/fdw/deparser.h"

#include "hub/fdw/disputed_times.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/stubs.h"

extern "C" {
#include <catalog/pg_collation.h>
#include <catalog/pg_proc.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <parser/scansup.h>
#include <pgtime.h>
#include <rewrite/rewriteManip.h>
#include <utils/datetime.h>
#include <utils/fmgroids.h>
#undef USE_ICU  // Or pg_locale.h would need ICU's headers. No field that is used here depends on it.
#include <utils/pg_locale.h>
}

namespace pgdiode::hub {
namespace {

// Whether `node` has no value outside the innermost `depth` + 1 queries around it. `inner` counts the
// subqueries of its own that have been entered, and `in_test` says that it has the value that a placeholder
// stands for.
bool DependsOnRow(Node* node, Index depth, Index inner = 0, bool in_test = false) {
  switch (nodeTag(node)) {
    case T_Var:
      return As<Var>(node)->varlevelsup >= inner && As<Var>(node)->varlevelsup <= inner + depth;
    case T_Param:
      return inner == 0 && !in_test && As<Param>(node)->paramkind == PARAM_SUBLINK;
    case T_PlaceHolderVar:
    case T_SubPlan:
    case T_AlternativeSubPlan:
      return true;
    case T_CaseTestExpr:
      return inner == 0 && !in_test;
    case T_RangeTblEntry: {  // The hub keeps the CTEs of the query that has the scan.
      const auto* const entry = As<RangeTblEntry>(node);
      return entry->rtekind == RTE_CTE && entry->ctelevelsup >= inner && entry->ctelevelsup < inner + depth;
    }
    default:
      break;
  }
  if (IsA(node, Aggref) && As<Aggref>(node)->agglevelsup >= inner) return true;
  if (IsA(node, GroupingFunc) && As<GroupingFunc>(node)->agglevelsup >= inner) return true;
  if (inner == 0 && IsA(node, WindowFunc)) return true;
  in_test |= IsA(node, SubLink) || IsA(node, CaseExpr) || IsA(node, ArrayCoerceExpr);
  bool depends = false;
  VisitChildren(node, [&](Node* child) {
    depends = depends || DependsOnRow(child, depth, inner + (IsA(node, Query) ? 1 : 0), in_test);
  });
  return depends;
}

// Whether a mirror would have to choose between the collations of two columns.
bool CombinesCollations(Node* node) {
  List* parts = FunctionUse::Of(node).arguments;
  if (IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) parts = As<OpExpr>(node)->args;
  if (IsA(node, CoalesceExpr)) parts = As<CoalesceExpr>(node)->args;
  if (IsA(node, MinMaxExpr)) parts = As<MinMaxExpr>(node)->args;
  int count = 0;
  for (Node* part : Each<Node>(parts))
    count += !IsA(part, Const) && type_is_collatable(exprType(part)) ? 1 : 0;
  return count > 1 || IsA(node, CaseExpr);
}

bool OrdersByBytes(Oid collation) {
#if PG_VERSION_NUM >= 180000
  return pg_newlocale_from_collation(collation)->collate_is_c;
#else
  return lc_collate_is_c(collation);
#endif
}

bool IsImmutableBuiltin(Oid function) {
  return function < FirstGenbkiObjectId && func_volatile(function) == PROVOLATILE_IMMUTABLE;
}

bool ComparesLabels(Oid op) { return get_opcode(op) == F_ENUM_EQ || get_opcode(op) == F_ENUM_NE; }

bool IsReference(Node* node) {
  return IsA(node, Var) || IsA(node, SubLink) || IsA(node, Aggref) || IsA(node, WindowFunc) ||
         (IsA(node, Param) && As<Param>(node)->paramkind == PARAM_SUBLINK);
}

// Whether it is a column that a mirror's statement has already cast to text.
bool CrossesAsText(Node* node) {
  const Oid type = exprType(node);
  return IsReference(node) && !IsPortable(type) &&
         (type_is_enum(type) || type == XMLOID || type == OpaqueType());
}

Node* Argument(const List* arguments, int place) { return As(list_nth(arguments, place)); }

// The value of a text constant, and otherwise "".
const char* ConstantText(Node* node) {
  const auto* const constant = As<Const>(node);
  if (!IsA(node, Const) || constant->consttype != TEXTOID || constant->constisnull) return "";
  return TextDatumGetCString(constant->constvalue);
}

// Whether the hub knows the zone, and it is sure not to be an abbreviation, whose meaning is a setting.
bool IsZoneName(const char* zone) { return strchr(zone, '/') != nullptr && pg_tzset(zone) != nullptr; }

// PostgreSQL can compare such a date with a timestamp, but cannot convert it to one.
bool IsBeyondTimestamps(Node* node) {
  const auto* const constant = As<Const>(node);
  if (!IsA(node, Const) || constant->consttype != DATEOID || constant->constisnull) return false;
  const int32 day = DatumGetInt32(constant->constvalue);
  return day >= TIMESTAMP_END_JULIAN - POSTGRES_EPOCH_JDATE && day != PG_INT32_MAX;  // That is infinity.
}

// For SQL that is written more than once, which nesting would make grow exponentially.
const char* IfShort(const char* sql) { return sql != nullptr && strlen(sql) <= 4096 ? sql : nullptr; }

// CASE WHEN condition THEN value END
Node* NullUnless(Expr* condition, Node* value) {
  auto* const branch = makeNode(CaseWhen);
  branch->expr = condition;
  branch->result = As<Expr>(value);
  auto* const choice = makeNode(CaseExpr);
  choice->casetype = exprType(value);
  choice->casecollid = exprCollation(value);
  choice->args = lappend(NIL, branch);
  choice->defresult = As<Expr>(makeNullConst(choice->casetype, -1, choice->casecollid));
  return As(choice);
}

// The condition of a branch, which for CASE x WHEN y is x = y.
Node* BranchCondition(const CaseExpr& choice, const CaseWhen& branch) {
  if (choice.arg == nullptr || !IsA(branch.expr, OpExpr)) return As(branch.expr);
  auto* const equality = As<OpExpr>(copyObjectImpl(branch.expr));
  void*& left = linitial(equality->args);
  if (IsA(left, CaseTestExpr)) {
    left = choice.arg;
  } else if (IsA(left, RelabelType) && IsA(As<RelabelType>(left)->arg, CaseTestExpr)) {
    As<RelabelType>(left)->arg = choice.arg;
  }
  return As(equality);
}

bool CountsCharacters(const FuncExpr& call) {
  return IsOneOf(get_func_name(call.funcid), {"length", "char_length", "substr", "left", "right"});
}

// Whether the operator is LIKE or NOT LIKE, and its pattern may have the wildcard for one character.
bool CountsCharacters(Oid op, const List* sides) {
  if (!IsOneOf(get_opname(op), {"~~", "!~~"})) return false;
  const char* const pattern = ConstantText(As(llast(sides)));
  return *pattern == '\0' || strchr(pattern, '_') != nullptr;
}

// Whether a regular expression has no class of characters, no option and no escape but of a sign, so that
// neither the locale nor the version counts.
bool IsPlainPattern(const char* pattern) {
  for (const char* escape = pattern; (escape = strchr(escape, '\\')) != nullptr; escape += 2) {
    if (escape[1] == '\0' || strchr(R"(\.^$|?*+()[]{}/-)", escape[1]) == nullptr) return false;
  }
  for (const char* special : {"[:", "[=", "[.", "(?", "***"}) {
    if (strstr(pattern, special) != nullptr) return false;
  }
  return *pattern != '\0';
}

// Whether every supported version has the function, and gives the same result whatever the locale.
bool IsPortableCall(const FuncExpr& call) {
  if (call.funcid == F_TIMEZONE_TEXT_TIMESTAMPTZ || call.funcid == F_TIMEZONE_TEXT_TIMESTAMP)
    return pg_strcasecmp(ConstantText(Argument(call.args, 0)), "UTC") == 0;
  if (call.funcid == F_DATE_TRUNC_TEXT_TIMESTAMPTZ_TEXT)
    return pg_strcasecmp(ConstantText(Argument(call.args, 2)), "UTC") == 0;
  if (call.funcid == F_NUMERIC_NUMERIC_INT4) {  // In PostgreSQL 14, the scale is from 0 to the precision.
    const int32 typmod = exprTypmod(reinterpret_cast<const Node*>(&call)) - VARHDRSZ;
    return (typmod & 0xffff) <= typmod >> 16;
  }
  if (call.funcid == F_EXTRACT_TEXT_TIMESTAMPTZ || call.funcid == F_DATE_PART_TEXT_TIMESTAMPTZ ||
      call.funcid == F_EXTRACT_TEXT_INTERVAL || call.funcid == F_DATE_PART_TEXT_INTERVAL)
    return IsOneOf(ConstantText(Argument(call.args, 0)), {"epoch"});
  if (call.funcid == F_TO_TIMESTAMP_FLOAT8) return true;
  if (!IsImmutableBuiltin(call.funcid) || !EqualsByBytes(call.inputcollid)) return false;
  const char* const name = get_func_name(call.funcid);
  if (IsOneOf(name, {"date_bin"})) return true;
  for (const Node* argument : Each<Node>(call.args)) {
    const Oid type = exprType(argument);
    if (type == BYTEAOID || type == JSONBOID || type == INTERVALOID) return false;  // These changed in 18.
  }
  return IsOneOf(
      name, {"int2",        "int4",   "int8",      "float4", "float8",      "numeric",   "bool",    "text",
             "date",        "time",   "timestamp", "abs",    "ceil",        "ceiling",   "floor",   "round",
             "trunc",       "sign",   "sqrt",      "mod",    "date_trunc",  "date_part", "extract", "length",
             "char_length", "substr", "left",      "right",  "starts_with", "split_part"});
}

}  // namespace

Node* HubValue(Node* node, Index depth) {
  if (IsA(node, Const)) return node;
  if (DependsOnRow(node, depth) || contain_volatile_functions(node) || expression_returns_set(node) ||
      ContainsStub(node))
    return nullptr;
  if (depth == 0) return node;
  Node* const value = Copy(node);
  IncrementVarSublevelsUp(value, -static_cast<int>(depth), static_cast<int>(depth));
  return value;
}

bool IsFixedInterval(Node* node) {
  const auto* const constant = As<Const>(node);
  if (!IsA(node, Const) || constant->consttype != INTERVALOID || constant->constisnull) return false;
  const Interval& span = *DatumGetIntervalP(constant->constvalue);
  return span.month == 0 && span.day == 0;
}

bool EqualsByBytes(Oid collation) {
  return !OidIsValid(collation) || get_collation_isdeterministic(collation);
}

Deparser::Deparser(const Needs& needs) : needs_(needs) {
  for (List** list : {&needs_.parameters, &needs_.stubs, &needs_.zones}) *list = list_copy(*list);
}

const char* Deparser::Sql(Node* node) {
  const bool outer = names_collation_;
  names_collation_ = outer || CombinesCollations(node);
  const char* const sql = NodeSql(node);
  names_collation_ = outer;
  return sql;
}

// All that is sent goes by the bytes of text, so C can stand for the query's own collation. A column by
// itself keeps the plant's, which its indexes have.
const char* Deparser::CollatedSql(Node* reference, const char* sql) {
  const bool may_clash =
      names_collation_ && type_is_collatable(exprType(reference)) && HasOwnCollation(reference);
  return may_clash ? Compose("(%s%s)", sql, kByBytes) : sql;
}

const char* Deparser::NodeSql(Node* node) {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  if (!IsPortable(getBaseType(exprType(node)))) return nullptr;
  if (Node* value = ValueOnHub(node)) return ParameterSql(value);
  if (const char* key = GroupKeySql(node)) return CollatedSql(node, key);
  if (IsReference(node)) return CollatedSql(node, ReferenceSql(node));
  switch (nodeTag(node)) {
    case T_RelabelType:
      return Compose("%s::%s", EquatedSql(As(As<RelabelType>(node)->arg)),
                     TypeSql(getBaseType(exprType(node))));
    case T_CoerceViaIO: {
      Node* const value = As(As<CoerceViaIO>(node)->arg);
      return exprType(node) == TEXTOID && CrossesAsText(value) ? EquatedSql(value) : nullptr;
    }
    case T_OpExpr:
      return OperationSql(*As<OpExpr>(node));
    case T_ScalarArrayOpExpr: {
      const auto* const test = As<ScalarArrayOpExpr>(node);
      if (ComparesLabels(test->opno))
        return LabelTestSql(test->opno, test->args, test->useOr ? "ANY " : "ALL ");
      if (CountsCharacters(test->opno, test->args) && !needs_.encodings.CountCharacters()) return nullptr;
      return OperatorSql(test->opno, test->inputcollid, Argument(test->args, 0),
                         Compose(test->useOr ? "ANY (%s)" : "ALL (%s)", Sql(Argument(test->args, 1))));
    }
    case T_DistinctExpr: {  // The syntax of this and of NULLIF would look for "=" in the search path.
      const auto* const test = As<OpExpr>(node);
      const char* const equal = IfShort(OperationSql(*test));
      if (equal == nullptr) return nullptr;
      return Compose("(NOT COALESCE(%s, %s IS NULL AND %s IS NULL))", equal, Sql(Argument(test->args, 0)),
                     Sql(Argument(test->args, 1)));
    }
    case T_NullIfExpr: {
      const auto* const test = As<OpExpr>(node);
      const char* const equal = IfShort(OperationSql(*test));
      if (equal == nullptr) return nullptr;
      return Compose("(CASE WHEN %s THEN NULL ELSE %s END)", equal, Sql(Argument(test->args, 0)));
    }
    case T_FuncExpr:
      if (Node* time = CheckedTime(node)) return Sql(time);
      return FunctionSql(*As<FuncExpr>(node));
    case T_BoolExpr:
      return Branch([&] { return LogicSql(*As<BoolExpr>(node)); });
    case T_NullTest: {
      const auto* const test = As<NullTest>(node);
      return Compose(test->nulltesttype == IS_NULL ? "(%s IS NULL)" : "(%s IS NOT NULL)",
                     EquatedSql(As(test->arg)));
    }
    case T_BooleanTest: {
      constexpr std::array kTests = {"TRUE", "NOT TRUE", "FALSE", "NOT FALSE", "UNKNOWN", "NOT UNKNOWN"};
      const auto* const test = As<BooleanTest>(node);
      return Compose("(%s IS %s)", Sql(As(test->arg)), kTests[test->booltesttype]);
    }
    case T_CoalesceExpr:
      return Compose("COALESCE(%s)", ListSql(As<CoalesceExpr>(node)->args));
    case T_MinMaxExpr:
      return ExtremeSql(*As<MinMaxExpr>(node));
    case T_CaseExpr:
      return Branch([&] { return CaseSql(*As<CaseExpr>(node)); });
    case T_CaseTestExpr:
      return case_value_;
    default:
      return nullptr;
  }
}

const char* Deparser::EquatedSql(Node* node) {
  if (CrossesAsText(node) && ValueOnHub(node) == nullptr) return ReferenceSql(node);
  const Oid type = exprType(node);
  if (!type_is_enum(type) && !type_is_enum(get_element_type(type))) return Sql(node);
  auto* const labels = makeNode(CoerceViaIO);
  labels->arg = As<Expr>(node);
  labels->resulttype = type_is_enum(type) ? TEXTOID : TEXTARRAYOID;
  return Sql(As(labels));  // Only a parameter can be sent.
}

const char* Deparser::LabelTestSql(Oid op, const List* sides, const char* quantifier) {
  return Compose("(%s OPERATOR(pg_catalog.%s) %s(%s))", EquatedSql(Argument(sides, 0)),
                 get_opcode(op) == F_ENUM_EQ ? "=" : "<>", quantifier, EquatedSql(Argument(sides, 1)));
}

// Locales of the same name differ between machines, so only the order of bytes is left to a mirror.
const char* Deparser::OrderedSql(Node* node, Oid collation) {
  const Oid type = getBaseType(exprType(node));
  if (type == JSONBOID || type == JSONBARRAYOID) return nullptr;  // Its strings follow the database's locale.
  if (!OidIsValid(collation)) return Sql(node);
  return OrdersByBytes(collation) && needs_.encodings.AreHubs() ? Compose("(%s%s)", Sql(node), kByBytes)
                                                                : nullptr;
}

const char* Deparser::OperatorSql(Oid op, Oid collation, Node* left, const char* right_sql) {
  if (op >= FirstGenbkiObjectId || !IsImmutableBuiltin(get_opcode(op))) return nullptr;
  const char* const name = get_opname(op);
  const char* left_sql = nullptr;
  if (IsOneOf(name, {"<", "<=", ">", ">="})) {
    left_sql = OrderedSql(left, collation);
  } else if (EqualsByBytes(collation) &&
             IsOneOf(name,
                     {"=",  "<>",  "~~",  "!~~", "||", "+",  "-",  "*",   "/",  "%",   "&", "|",  "#", "<<",
                      ">>", "<<=", ">>=", "@>",  "<@", "&&", "->", "->>", "#>", "#>>", "?", "?|", "?&"})) {
    left_sql = Sql(left);
  }
  return Compose("(%s OPERATOR(pg_catalog.%s) %s)", left_sql, name, right_sql);
}

Deparser::Comparison Deparser::SidesSql(OpExpr& comparison) {
  const bool is_plain = ComparesLabels(comparison.opno) || IsImmutableBuiltin(get_opcode(comparison.opno));
  if (!is_plain || list_length(comparison.args) != 2 || OperationSql(comparison) == nullptr) return {};
  const char* const name = get_opname(comparison.opno);
  Node* const left = Argument(comparison.args, 0);
  const bool outer = std::exchange(names_collation_, true);
  const Comparison sides{
      IsOneOf(name, {"<", "<=", ">", ">="}) ? OrderedSql(left, comparison.inputcollid) : EquatedSql(left),
      psprintf("OPERATOR(pg_catalog.%s)", name), EquatedSql(Argument(comparison.args, 1))};
  names_collation_ = outer;
  return sides;
}

int Deparser::AddParameter(Node* value) {
  needs_.parameters = lappend(needs_.parameters, value);
  return kFixedParameters + list_length(needs_.parameters) - 1;
}

int Deparser::ReserveParameter(Oid type) {
  constexpr int32 kUnsharedTypmod = -2;  // No null of the query's own has it, so none shares the parameter.
  return AddParameter(As(makeNullConst(type, kUnsharedTypmod, InvalidOid)));
}

void Deparser::Assume(Node* condition, BoolTestType test) {
  if (Node* value = ValueOnHub(condition)) {
    auto* const passes = makeNode(BooleanTest);
    passes->arg = As<Expr>(value);
    passes->booltesttype = test;
    assumptions_ = lappend(assumptions_, passes);
  } else if (test == IS_NOT_TRUE ? is_orclause(condition) : is_andclause(condition)) {
    for (Node* part : Each<Node>(As<BoolExpr>(condition)->args)) Assume(part, test);
  }
}

const char* Deparser::ListSql(const List* nodes, const char* separator) {
  SqlList list(separator);
  for (Node* node : Each<Node>(nodes)) list.Add(Sql(node));
  return list.sql();
}

// Equal values share a parameter, so that a mirror can see which expressions are the same.
const char* Deparser::ParameterSql(Node* value) {
  if (IsA(value, Const)) {
    const auto* const constant = As<Const>(value);
    if (!constant->constisnull && (HoldsInfiniteInterval(constant->consttype, constant->constvalue) ||
                                   !needs_.encodings.CanRepresent(constant->consttype, constant->constvalue)))
      return nullptr;
  } else if (assumptions_ != NIL) {
    value = NullUnless(make_ands_explicit(list_copy(assumptions_)), value);
  }
  int number = kFixedParameters;
  for (const Node* each : Each<Node>(needs_.parameters)) {
    ++number;
    if (equal(each, value)) return psprintf("$%d", number);
  }
  return psprintf("$%d", AddParameter(value) + 1);
}

ZoneRules Deparser::RulesOf(const char* zone) {
  for (const DefElem* known : Each<DefElem>(needs_.zones)) {
    if (strcmp(known->defname, zone) == 0) return ZoneRules(intVal(known->arg));
  }
  const int first = kFixedParameters + list_length(needs_.parameters);
  for (const Oid type : ZoneRules::kParameterTypes) ReserveParameter(type);
  needs_.zones = lappend(needs_.zones, makeDefElem(pstrdup(zone), As(makeInteger(first)), -1));
  return ZoneRules(first);
}

const char* Deparser::OperationSql(const OpExpr& operation) {
  if (operation.opno >= FirstGenbkiObjectId) return nullptr;
  if (ComparesLabels(operation.opno)) return LabelTestSql(operation.opno, operation.args, "");
  Node* const first = Argument(operation.args, 0);
  if (list_length(operation.args) == 1)
    return IsOneOf(get_opname(operation.opno), {"-"}) ? Compose("(OPERATOR(pg_catalog.-) %s)", Sql(first))
                                                      : nullptr;
  const Oid function = get_opcode(operation.opno);
  if (function == F_TIMESTAMPTZ_PL_INTERVAL || function == F_TIMESTAMPTZ_MI_INTERVAL)
    return MovedSql(first, get_opname(operation.opno), Argument(operation.args, 1));
  if (function == F_TEXTREGEXEQ || function == F_TEXTREGEXNE) {
    const bool is_plain = IsPlainPattern(ConstantText(Argument(operation.args, 1))) &&
                          needs_.encodings.AreHubs() && EqualsByBytes(operation.inputcollid);
    return is_plain ? Compose("(%s)", ListSql(operation.args, psprintf(" OPERATOR(pg_catalog.%s) ",
                                                                       get_opname(operation.opno))))
                    : nullptr;
  }
  if (!IsImmutableBuiltin(function)) return ZonedComparisonSql(operation);
  if (CountsCharacters(operation.opno, operation.args) && !needs_.encodings.CountCharacters()) return nullptr;
  return OperatorSql(operation.opno, operation.inputcollid, first, Sql(Argument(operation.args, 1)));
}

// In ts >= current_date and its like, the hub works out the instant.
const char* Deparser::ZonedComparisonSql(const OpExpr& comparison) {
  const char* const name = get_opname(comparison.opno);
  if (!IsOneOf(name, {"=", "<>", "<", "<=", ">", ">="})) return nullptr;
  List* instants = NIL;
  for (Node* side : Each<Node>(comparison.args)) {
    const Oid type = exprType(side);
    if ((type == DATEOID || type == TIMESTAMPOID) && ValueOnHub(side) != nullptr &&
        !IsBeyondTimestamps(side)) {
      side = As(makeFuncExpr(type == DATEOID ? F_TIMESTAMPTZ_DATE : F_TIMESTAMPTZ_TIMESTAMP, TIMESTAMPTZOID,
                             lappend(NIL, side), InvalidOid, InvalidOid, COERCE_EXPLICIT_CAST));
    } else if (type != TIMESTAMPTZOID) {
      return nullptr;
    }
    instants = lappend(instants, side);
  }
  return Compose("(%s)", ListSql(instants, psprintf(" OPERATOR(pg_catalog.%s) ", name)));
}

// A text goes by the collation of its column on the plant, so one with any other is not sent.
const char* Deparser::StubArgumentSql(Node* argument, const char* type_sql) {
  Node* bare = argument;
  while (IsA(bare, RelabelType)) bare = As(As<RelabelType>(bare)->arg);
  const Oid collation = exprCollation(argument);
  const bool is_text = OidIsValid(collation) && ValueOnHub(argument) == nullptr;
  if (is_text && needs_.recollates) return nullptr;
  needs_.gives_stub_text |= is_text;
  if (OidIsValid(collation) && collation != DEFAULT_COLLATION_OID &&
      !(IsA(bare, Var) && exprCollation(bare) == collation))
    return nullptr;
  const char* const sql =
      Apart([&] { return type_is_enum(exprType(argument)) ? EquatedSql(argument) : Sql(argument); });
  return sql != nullptr && strstr(sql, kByBytes) != nullptr ? nullptr : Compose("%s::%s", sql, type_sql);
}

// Each argument is cast to the plant's own type for it, so that the plant finds that very function.
const char* Deparser::StubSql(const Stub& stub, const List* arguments) {
  const int count = list_length(stub.types_sql);
  if (*stub.refusal != '\0' || list_length(arguments) < count) return nullptr;
  needs_.stubs = list_append_unique_oid(needs_.stubs, stub.function);
  const auto sql_of = [&](int place) {
    return StubArgumentSql(Argument(arguments, place), As<char>(list_nth(stub.types_sql, place)));
  };
  if (stub.kind == Stub::Kind::kCast) return Compose("(%s)", sql_of(0));
  if (stub.kind == Stub::Kind::kOperator)
    return Compose("(%s OPERATOR(%s) %s)", count == 2 ? sql_of(0) : "", stub.name_sql, sql_of(count - 1));
  SqlList given;
  bool by_name = false;
  for (int i = 0; i < count; ++i) {
    if (IsOmittedArgument(Argument(arguments, i))) {
      by_name = true;
      continue;
    }
    const bool is_variadic = i == count - 1 && OidIsValid(get_func_variadictype(stub.function));
    given.Add(Compose("%s%s%s%s", is_variadic ? "VARIADIC " : "",
                      by_name ? As<char>(list_nth(stub.labels_sql, i)) : "", by_name ? " => " : "",
                      sql_of(i)));
  }
  return Compose("%s(%s)", stub.name_sql, given.sql());
}

const char* Deparser::FunctionSql(const FuncExpr& call) {
  if (const Stub* stub = FindStub(call.funcid))
    return Compose("%s::%s", StubSql(*stub, call.args), TypeSql(getBaseType(call.funcresulttype)));
  if (!IsPortableCall(call)) return ZonedFunctionSql(call);
  if (CountsCharacters(call) && !needs_.encodings.CountCharacters()) return nullptr;
  const char* const sql = Compose("pg_catalog.%s(%s)", get_func_name(call.funcid), ListSql(call.args));
  // A cast's function may give another type with the same bytes, as int4() does for a cast to oid.
  if (call.funcresulttype == get_func_rettype(call.funcid)) return sql;
  return Compose("%s::%s", sql, TypeSql(call.funcresulttype));
}

// Functions that use a time zone's rules.
const char* Deparser::ZonedFunctionSql(const FuncExpr& call) {
  const auto local_time = [&] { return AtTimeZoneSql(kSessionZone, As(llast(call.args))); };
  switch (call.funcid) {
    case F_TIMEZONE_TEXT_TIMESTAMPTZ:
    case F_TIMEZONE_TEXT_TIMESTAMP: {
      const char* const zone = ConstantText(Argument(call.args, 0));
      return IsZoneName(zone) ? AtTimeZoneSql(zone, Argument(call.args, 1)) : nullptr;
    }
    case F_DATE_TRUNC_TEXT_TIMESTAMPTZ_TEXT: {
      const char* const zone = ConstantText(Argument(call.args, 2));
      return IsZoneName(zone) ? TruncatedSql(zone, Argument(call.args, 0), Argument(call.args, 1)) : nullptr;
    }
    case F_DATE_TRUNC_TEXT_TIMESTAMPTZ:
      return TruncatedSql(kSessionZone, Argument(call.args, 0), Argument(call.args, 1));
    case F_TIMESTAMP_TIMESTAMPTZ:
      return local_time();
    case F_DATE_TIMESTAMPTZ:
      return Compose("pg_catalog.date(%s)", local_time());
    case F_EXTRACT_TEXT_TIMESTAMPTZ:
    case F_DATE_PART_TEXT_TIMESTAMPTZ: {
      Node* const field = Argument(call.args, 0);
      if (!IsOneOf(ConstantText(field), {"year", "isoyear", "quarter", "month", "week", "day", "doy", "dow",
                                         "isodow", "hour", "minute", "second"}))
        return nullptr;
      return Compose("pg_catalog.%s(%s, %s)", get_func_name(call.funcid), Sql(field), local_time());
    }
    default:
      return nullptr;
  }
}

const char* Deparser::AtTimeZoneSql(const char* zone, Node* time) {
  const ZoneRules rules = RulesOf(zone);
  const char* const x = IfShort(Sql(time));
  const char* const offset =
      exprType(time) == TIMESTAMPTZOID ? rules.OffsetAtInstantSql(x) : rules.OffsetAtLocalTimeSql(x);
  return Compose("pg_catalog.timezone(%s, %s)", offset, x);
}

// As timestamptz_pl_interval() in PostgreSQL: months and then days move the local time, and the rest the
// instant.
const char* Deparser::MovedSql(Node* instant, const char* op, Node* interval) {
  const auto* const constant = As<Const>(interval);
  if (!IsA(interval, Const) || constant->constisnull ||
      HoldsInfiniteInterval(INTERVALOID, constant->constvalue))
    return nullptr;
  const auto moved = [&](const char* time, const Interval& by) {
    Const* const amount =
        makeConst(INTERVALOID, -1, InvalidOid, sizeof by, IntervalPGetDatum(New<Interval>(by)), false, false);
    return Compose("(%s OPERATOR(pg_catalog.%s) %s)", time, op, ParameterSql(As(amount)));
  };
  const Interval& span = *DatumGetIntervalP(constant->constvalue);
  const char* sql = Sql(instant);
  for (const Interval& by : {Interval{.month = span.month}, Interval{.day = span.day}}) {
    if (by.month == 0 && by.day == 0) continue;
    const ZoneRules rules = RulesOf(kSessionZone);
    const char* const local =
        moved(Compose("pg_catalog.timezone(%s, %s)", rules.OffsetAtInstantSql(IfShort(sql)), sql), by);
    sql = Compose("pg_catalog.timezone(%s, %s)", rules.OffsetAtLocalTimeSql(local), local);
  }
  return moved(sql, {.time = span.time});
}

// As timestamptz_trunc_internal() in PostgreSQL: below a day, the result keeps the instant's own offset.
const char* Deparser::TruncatedSql(const char* zone, Node* unit, Node* instant) {
  const char* const name = ConstantText(unit);
  int code = 0;
  if (DecodeUnits(0, downcase_truncate_identifier(name, static_cast<int>(strlen(name)), false), &code) !=
      UNITS)
    return nullptr;
  const bool below_day = code == DTK_HOUR || code == DTK_MINUTE || code == DTK_SECOND ||
                         code == DTK_MILLISEC || code == DTK_MICROSEC;
  const ZoneRules rules = RulesOf(zone);
  const char* const x = IfShort(Sql(instant));
  const char* const offset = rules.OffsetAtInstantSql(x);
  const char* const local =
      Compose("pg_catalog.date_trunc(%s, pg_catalog.timezone(%s, %s))", Sql(unit), offset, x);
  return Compose("pg_catalog.timezone(%s, %s)", below_day ? offset : rules.OffsetAtLocalTimeSql(local),
                 local);
}

const char* Deparser::ExtremeSql(const MinMaxExpr& extreme) {
  SqlList values;
  for (Node* value : Each<Node>(extreme.args)) values.Add(OrderedSql(value, extreme.inputcollid));
  return Compose(extreme.op == IS_GREATEST ? "GREATEST(%s)" : "LEAST(%s)", values.sql());
}

const char* Deparser::LogicSql(const BoolExpr& logic) {
  SqlList parts(logic.boolop == AND_EXPR ? " AND " : " OR ");
  for (Node* part : Each<Node>(logic.args)) {
    parts.Add(Sql(part));
    Assume(part, logic.boolop == AND_EXPR ? IS_NOT_FALSE : IS_NOT_TRUE);
  }
  return Compose(logic.boolop == NOT_EXPR ? "(NOT %s)" : "(%s)", parts.sql());
}

const char* Deparser::CaseSql(const CaseExpr& choice) {
  const char* const outer_value = case_value_;
  const char* const value = choice.arg == nullptr ? outer_value : IfShort(Sql(As(choice.arg)));
  SqlList branches(" ");
  for (const CaseWhen* branch : Each<CaseWhen>(choice.args)) {
    case_value_ = value;
    const char* const condition = Sql(As(branch->expr));
    case_value_ = outer_value;
    Node* const test = BranchCondition(choice, *branch);
    branches.Add(Branch([&] {
      Assume(test, IS_TRUE);
      return Compose("WHEN %s THEN %s", condition, Sql(As(branch->result)));
    }));
    Assume(test, IS_NOT_TRUE);
  }
  return Compose("(CASE %s ELSE %s END)", branches.sql(), Sql(As(choice.defresult)));
}

}  // namespace pgdiode::hub
