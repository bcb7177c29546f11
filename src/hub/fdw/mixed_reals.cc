#include "hub/fdw/mixed_reals.h"

#include <cmath>
#include <string_view>

#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/untyped_parameters.h"

extern "C" {
#include <foreign/foreign.h>
#include <parser/parse_func.h>
#include <tcop/utility.h>
}

namespace pgdiode::hub {
namespace {

constexpr CoercionForm kCastMark = COERCE_EXPLICIT_CAST;
constexpr CoercionForm kUntypedMark = COERCE_SQL_SYNTAX;

bool HasMark(void* node, CoercionForm mark) {
  return IsA(node, RelabelType) && As<RelabelType>(node)->relabelformat == mark;
}

bool HasDoubles(void* node) {
  return exprType(As(node)) == FLOAT8OID || exprType(As(node)) == FLOAT8ARRAYOID;
}

// Visits the places of each two values that `node` compares. The second is true for an item of IN's list.
void VisitComparisons(Node* node, Callback<void*&, void*&, bool> visit) {
  if ((IsA(node, OpExpr) && exprType(node) == BOOLOID) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) {
    visit(linitial(As<OpExpr>(node)->args), llast(As<OpExpr>(node)->args), false);
  } else if (IsA(node, ScalarArrayOpExpr)) {
    const List* const sides = As<ScalarArrayOpExpr>(node)->args;
    if (!IsA(llast(sides), ArrayExpr)) return visit(linitial(sides), llast(sides), false);
    const List* const items = As<ArrayExpr>(llast(sides))->elements;
    for (int i = 0; i < list_length(items); ++i)
      visit(linitial(sides), lfirst(list_nth_cell(items, i)), true);
  } else if (const auto* const rows = As<RowCompareExpr>(node); IsA(node, RowCompareExpr)) {
    for (int i = 0; i < list_length(rows->largs); ++i)
      visit(lfirst(list_nth_cell(rows->largs, i)), lfirst(list_nth_cell(rows->rargs, i)), false);
  } else if (const auto* const choice = As<CaseExpr>(node); IsA(node, CaseExpr) && choice->arg != nullptr) {
    void* value = choice->arg;
    for (const CaseWhen* when : Each<CaseWhen>(choice->args)) {
      if (IsA(when->expr, OpExpr)) visit(value, llast(As<OpExpr>(when->expr)->args), false);
    }
  }
}

class NumberMarker {
 public:
  NumberMarker(const ParseState& parser, const Query& statement)
      : parser_(parser), statement_(statement), text_(parser.p_sourcetext) {}

  void MarkWithin(Node* node) {
    VisitChildren(node, [&](Node* child) { MarkWithin(child); });
    VisitComparisons(node, [&](void*& one, void*& other, bool /*is_listed*/) {
      Mark(one);
      Mark(other);
    });
  }

 private:
  static constexpr const char* kBlanks = " \t\r\n";

  bool BeginsWith(size_t place, std::string_view word) const {
    return place < text_.size() && pg_strncasecmp(&text_[place], word.data(), word.size()) == 0;
  }

  // Whether the name, the parameter or the literal at that place is cast, or has its type before it.
  bool IsCast(size_t place) const {
    const std::string_view before = text_.substr(0, text_.find_last_not_of(kBlanks, place - 1) + 1);
    for (const std::string_view type : {"float8", "float", "precision"}) {
      if (before.size() >= type.size() && BeginsWith(before.size() - type.size(), type)) return true;
    }
    const size_t end = text_[place] == '\'' ? text_.find('\'', place + 1) + 1
                                            : text_.find_first_of(" \t\r\n:,()=<>!", place);
    const size_t next = text_.find_first_not_of(kBlanks, end);
    if (!BeginsWith(next, "as")) return BeginsWith(next, "::");
    const size_t type = text_.find_first_not_of(kBlanks, next + 2);
    return BeginsWith(type, "float") || BeginsWith(type, "double") || BeginsWith(type, "pg_catalog");
  }

  bool IsUntypedParameter(const Param& parameter, int place) {
    if (parameter.paramkind != PARAM_EXTERN || text_[place] != '$') return false;  // That may be at its CAST.
    if (untyped_ == nullptr) untyped_ = New<UntypedParameters>(UntypedParameters(parser_, statement_));
    return untyped_->MayInclude(parameter);
  }

  void Mark(void*& value) {
    if ((!IsA(value, Var) && !IsA(value, Const) && !IsA(value, Param)) || !HasDoubles(value)) return;
    const int place = exprLocation(As(value));
    if (place <= 0 || static_cast<size_t>(place) >= text_.size() || IsA(value, Var) != IsCast(place)) return;
    if (IsA(value, Param) && !IsUntypedParameter(*As<Param>(value), place)) return;
    value = makeRelabelType(As<Expr>(value), exprType(As(value)), -1, InvalidOid,
                            IsA(value, Var) ? kCastMark : kUntypedMark);
  }

  const ParseState& parser_;
  const Query& statement_;
  const std::string_view text_;
  const UntypedParameters* untyped_ = nullptr;
};

// Whether the node's value is a double precision on every plant, whatever its parts are.
bool WidensReals(Node* node) {
  if (HasMark(node, kCastMark) || IsA(node, CoerceViaIO)) return true;
  const FunctionUse use = FunctionUse::Of(node);
  return OidIsValid(use.function) && !IsPolymorphicType(get_func_rettype(use.function)) &&
         !use.IsNamed({"min", "max", "abs", "float8um"});
}

// The name of a column that makes `value` a real on some plants, or null.
const char* MixedRealIn(void* value, const QueryScope& scope) {
  const char* name = nullptr;
  const auto note = [&](const PlantColumn& column) {
    if (IsOneOf("real", ListOption(GetForeignColumnOptions(column.table, column.number), "widened_from")))
      name = get_attname(column.table, column.number, false);
  };
  VisitSources(As(value), scope, note, WidensReals);
  return name;
}

// The items of a list take the type of the value that is sought, if that is wider than their own.
bool TakesTypeOfColumn(void* number, bool is_listed) {
  if (HasMark(number, kUntypedMark)) return true;
  Node* const written = strip_implicit_coercions(As(number));
  return is_listed && (IsA(written, Const) || IsA(written, Param)) && !HasDoubles(written);
}

void Guard(void*& number, bool is_listed, void* value, const QueryScope& scope) {
  if (!HasDoubles(number) || !TakesTypeOfColumn(number, is_listed)) return;
  const char* const column = MixedRealIn(value, scope);
  if (column != nullptr) number = GuardedValue("exact_as_real", As(number), column);
}

bool RealWouldRound(Datum number) {
  const double exact = DatumGetFloat8(number);
  return !std::isnan(exact) && static_cast<double>(static_cast<float>(exact)) != exact;
}

}  // namespace

FuncExpr* GuardedValue(const char* guard, Node* value, const char* column) {
  const std::array<Oid, 2> types = {ANYELEMENTOID, TEXTOID};
  List* const name = lappend(lappend(NIL, makeString(pstrdup("pgdiode"))), makeString(pstrdup(guard)));
  Const* const label = makeConst(TEXTOID, -1, InvalidOid, -1, CStringGetTextDatum(column), false, false);
  return makeFuncExpr(LookupFuncName(name, types.size(), types.data(), false), exprType(value),
                      lappend(lappend(NIL, value), label), exprCollation(value), InvalidOid,
                      COERCE_EXPLICIT_CALL);
}

void MarkUntypedNumbers(const ParseState& parser, Query& statement) {
  Query* const query =
      statement.utilityStmt == nullptr ? &statement : UtilityContainsQuery(statement.utilityStmt);
  // As they run, EXPLAIN and its like bring their query here again, with a parser that has not made it.
  if (query == nullptr || parser.p_sourcetext == nullptr ||
      (statement.rtable != NIL && parser.p_rtable == NIL))
    return;
  if (query->rtable != NIL || query->hasSubLinks) NumberMarker(parser, statement).MarkWithin(As(query));
}

void GuardMixedReals(Query* query, const List* tables) {
  for (int i = 0; i < list_length(tables); ++i) {
    const char* const widened = TextOption(GetForeignTable(list_nth_oid(tables, i))->options, "has_widened");
    if (widened == nullptr || !IsOneOf(widened, {"true"})) continue;
    return VisitQuery(query, [](Node* node, const QueryScope& scope) {
      VisitComparisons(node, [&](void*& one, void*& other, bool is_listed) {
        Guard(other, is_listed, one, scope);
        Guard(one, false, other, scope);
      });
    });
  }
}

}  // namespace pgdiode::hub

#pragma GCC visibility push(default)
extern "C" {

PG_FUNCTION_INFO_V1(pgdiode_exact_as_real);
Datum pgdiode_exact_as_real(PG_FUNCTION_ARGS) {
  bool rounds = false;
  if (get_fn_expr_argtype(fcinfo->flinfo, 0) == FLOAT8OID) {
    rounds = pgdiode::hub::RealWouldRound(PG_GETARG_DATUM(0));
  } else {
    ArrayIterator items = array_create_iterator(PG_GETARG_ARRAYTYPE_P(0), 0, nullptr);
    Datum item = 0;
    bool is_null = false;
    while (array_iterate(items, &item, &is_null)) rounds |= !is_null && pgdiode::hub::RealWouldRound(item);
  }
  if (!rounds) return PG_GETARG_DATUM(0);
  ereport(ERROR, errcode(ERRCODE_DATATYPE_MISMATCH),
          errmsg("column \"%s\" is real on some plants only, so they would round a number without a type "
                 "differently",
                 TextDatumGetCString(PG_GETARG_DATUM(1))),
          errhint("Cast the column to real or to double precision."));
}

}  // extern "C"
#pragma GCC visibility pop
