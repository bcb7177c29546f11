#include "hub/fdw/text_check.h"

#include "hub/fdw/encodings.h"
#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/stubs.h"
#include "hub/fdw/types.h"

extern "C" {
#include <catalog/pg_collation.h>
#include <foreign/foreign.h>
#include <mb/pg_wchar.h>
#include <optimizer/optimizer.h>
}

static_assert(PG_MAJORVERSION_NUM <= 19, "look for new functions that use a collation");

namespace pgdiode::hub {
namespace {

enum class TextRule { kOrder, kLetters };

// For a comparison of rows, in which each field has its own collation, or of jsonb, which has the default.
constexpr Oid kAnyCollation = InvalidOid;

bool HoldsText(Oid type) {
  if (type == RECORDOID || type == RECORDARRAYOID) return true;
  if (const Oid composite = CompositeIn(type); OidIsValid(composite)) {
    TupleDesc fields = FieldsOf(composite);
    for (int i = 0; i < fields->natts; ++i) {
      if (HoldsText(TupleDescAttr(fields, i)->atttypid)) return true;
    }
  }
  return type_is_collatable(type) || type == JSONBOID || type == JSONBARRAYOID || type == JSONOID;
}

const char* FaultIn(const List* options, TextRule rule) {
  const char* const fault = TextOption(options, rule == TextRule::kOrder ? "order_fault" : "letters_fault");
  return fault == nullptr || *fault == '\0' ? nullptr : fault;
}

// Why the hub cannot apply the rule to text from that column, or null if it can.
const char* FaultOf(const PlantColumn& column, TextRule rule, Oid collation) {
  Oid type = InvalidOid;
  int32 typmod = -1;
  Oid own = InvalidOid;
  get_atttypetypmodcoll(column.table, column.number, &type, &typmod, &own);
  if (column.gives_collation && (collation == own || collation == kAnyCollation || !OidIsValid(own))) {
    const char* const fault = FaultIn(GetForeignColumnOptions(column.table, column.number), rule);
    if (fault != nullptr || OidIsValid(own)) return fault;
  }
  if (collation != DEFAULT_COLLATION_OID && collation != kAnyCollation) return nullptr;
  return FaultIn(GetForeignTable(column.table)->options, rule);
}

// The same for text from the result of a call, which has the plants' default collation. A stub that returns
// rows reads a table, whose columns have their own faults.
const char* FaultOf(const Stub* stub, TextRule rule) {
  if (stub == nullptr || get_func_retset(stub->function)) return nullptr;
  const char* const fault = rule == TextRule::kOrder ? stub->order_fault : stub->letters_fault;
  return *fault == '\0' ? nullptr : fault;
}

void RefuseText(TextRule rule, const char* source, const char* fault, const char* collation) {
  ereport(ERROR, errcode(ERRCODE_INDETERMINATE_COLLATION),
          errmsg("the hub cannot %s text from %s as the plants do: %s",
                 rule == TextRule::kOrder ? "order" : "tell letters and their case in", source, fault),
          errhint(R"(To use the hub's rules, give the value a collation, as in COLLATE "%s".)", collation));
}

void RefuseText(TextRule rule, const PlantColumn& column, const char* fault) {
  const char* const table = TextOption(GetForeignTable(column.table)->options, "table_name");
  RefuseText(rule,
             IsCalledTable(column.table)
                 ? psprintf(R"(the rows of "%s")", table)
                 : psprintf(R"(column "%s" of "%s")", get_attname(column.table, column.number, false), table),
             fault, PlantEncodings(column.table).HaveHubsOrder() ? "C" : "ucs_basic");
}

// The plants have C and POSIX too, and there these order the bytes of the plant's encoding.
void RequireOrderOfBytes(Oid collation, Node* value, const QueryScope& scope) {
  if (!OidIsValid(collation) || !IsOneOf(get_collation_name(collation), {"C", "POSIX"})) return;
  const auto check = [](const PlantColumn& column) {
    if (!PlantEncodings(column.table).HaveHubsOrder() && HoldsText(get_atttype(column.table, column.number)))
      RefuseText(TextRule::kOrder, column,
                 psprintf("a plant's encoding is not the hub's, which is %s", GetDatabaseEncodingName()));
  };
  VisitSources(value, scope, check, [](Node*) { return false; });
}

void RequireRule(TextRule rule, Oid collation, Node* value, const QueryScope& scope) {
  if (IsA(value, RowExpr)) {
    for (Node* field : Each<Node>(As<RowExpr>(value)->args))
      RequireRule(rule, exprCollation(field), field, scope);
    return;
  }
  if (!HoldsText(exprType(value))) return;
  if (rule == TextRule::kOrder) RequireOrderOfBytes(collation, value, scope);
  VisitSources(value, scope, [&](const PlantColumn& column) {
    if (const char* fault = FaultOf(column, rule, collation)) RefuseText(rule, column, fault);
  });
  if (collation != DEFAULT_COLLATION_OID && collation != kAnyCollation) return;
  VisitSourceCalls(value, scope, [&](const FunctionUse& use) {
    const Stub* const stub = FindStub(use.function);
    if (const char* fault = FaultOf(stub, rule)) RefuseText(rule, stub->name_sql, fault, "ucs_basic");
  });
}

void RequireRule(TextRule rule, Oid collation, List* values, const QueryScope& scope) {
  for (Node* value : Each<Node>(values)) {
    if (!NamesCollation(value)) continue;
    if (rule == TextRule::kOrder) RequireOrderOfBytes(collation, As(values), scope);
    return;
  }
  for (Node* value : Each<Node>(values)) RequireRule(rule, collation, value, scope);
}

void CheckSort(const List* keys, List* targets, const QueryScope& scope) {
  for (SortGroupClause* key : Each<SortGroupClause>(keys)) {
    Node* const value = get_sortgroupclause_expr(key, targets);
    RequireRule(TextRule::kOrder, exprCollation(value), value, scope);
  }
}

// Whether a regular expression may have a class of characters, or ignore case.
bool PatternUsesLetters(const FunctionUse& use) {
  bool uses = use.ArgumentMayFit(1, {R"(*\\[dDsSwWmMyY]*)", "*[[]:*", "*([?]*"});
  for (int place = use.IsNamed({"regexp_replace"}) ? 3 : 2; place < list_length(use.arguments); ++place)
    uses |= use.ArgumentMayFit(place, {"*i*"});
  return uses;
}

// The names are those of PostgreSQL's functions that read their collation.
void CheckFunction(const FunctionUse& use, const QueryScope& scope) {
  if (use.arguments == NIL) return;
  const auto require = [&](TextRule rule) { RequireRule(rule, use.collation, use.arguments, scope); };
  const bool unknown = use.function >= FirstNormalObjectId && FindStub(use.function) == nullptr;
  const bool regex = use.IsNamed({"*regex*"}) ||
                     (use.IsNamed({"substring"}) && exprType(As(llast(use.arguments))) == TEXTOID);
  const bool search = use.IsNamed({"*to_tsvector", "*to_tsquery", "ts_headline", "ts_match_t?"});

  if (unknown ||
      use.IsNamed({"min", "max", "*_[lg][te]", "bpchar[lg][te]", "name[lg][te]*", "text[lg][te]name", "*cmp",
                   "*_larger", "*_smaller", "array_sort", "width_bucket"}))
    require(TextRule::kOrder);
  if (unknown || (regex && PatternUsesLetters(use)) ||
      use.IsNamed({"lower", "upper", "*iclike", "*icnlike", "initcap", "casefold", "*icregex*"}))
    require(TextRule::kLetters);
  if (search || (use.IsNamed({"jsonb_path_*"}) && use.ArgumentMayFit(1, {"*like_regex*"})))
    RequireRule(TextRule::kLetters, DEFAULT_COLLATION_OID, use.arguments, scope);
}

void CheckTextIn(Node* node, const QueryScope& scope) {
  CheckFunction(FunctionUse::Of(node), scope);
  if (IsA(node, Query)) {
    const Query& query = *As<Query>(node);
    CheckSort(query.sortClause, query.targetList, scope);
    for (const WindowClause* window : Each<WindowClause>(query.windowClause))
      CheckSort(window->orderClause, query.targetList, scope);
  } else if (IsA(node, Aggref)) {
    CheckSort(As<Aggref>(node)->aggorder, As<Aggref>(node)->args, scope);
  } else if (IsA(node, MinMaxExpr)) {
    RequireRule(TextRule::kOrder, exprInputCollation(node), As<MinMaxExpr>(node)->args, scope);
  } else if (IsA(node, RowCompareExpr)) {
    const auto& test = *As<RowCompareExpr>(node);
    for (int i = 0; i < list_length(test.largs); ++i) {
      RequireRule(TextRule::kOrder, list_nth_oid(test.inputcollids, i),
                  lappend(lappend(NIL, list_nth(test.largs, i)), list_nth(test.rargs, i)), scope);
    }
  }
}

}  // namespace

void RequirePlantsTextRules(Query* query, const List* tables, const List* stubs) {
  bool has_fault = false;
  for (int i = 0; i < list_length(tables); ++i) {
    const Oid table = list_nth_oid(tables, i);
    const char* const faulty = TextOption(GetForeignTable(table)->options, "has_text_faults");
    has_fault |= !PlantEncodings(table).HaveHubsOrder() || (faulty != nullptr && IsOneOf(faulty, {"true"}));
  }
  for (const Stub* stub : Each<Stub>(stubs))
    has_fault |= FaultOf(stub, TextRule::kOrder) != nullptr || FaultOf(stub, TextRule::kLetters) != nullptr;
  if (has_fault) VisitQuery(query, [](Node* node, const QueryScope& scope) { CheckTextIn(node, scope); });
}

}  // namespace pgdiode::hub
