#include "hub/fdw/own_definitions.h"

#include "hub/fdw/catalog_check.h"
#include "hub/fdw/options.h"
#include "hub/fdw/query_tree.h"
#include "hub/fdw/types.h"

extern "C" {
#include <foreign/foreign.h>
}

namespace pgdiode::hub {
namespace {

// Whether the node's value has a type of its own, whatever those of its parts are on a plant.
bool HasFixedType(Node* node) {
  if (strip_implicit_coercions(node) != node) return false;
  const Oid function = FunctionUse::Of(node).function;
  return OidIsValid(function) ? !IsPolymorphicType(get_func_rettype(function))
                              : IsA(node, CoerceViaIO) || IsA(node, RelabelType) || IsA(node, NullTest);
}

// Whether the text has that word with no schema before it.
bool HasBareWord(const char* text, const char* word) {
  const auto is_in_word = [](char letter) {
    return isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_';
  };
  for (const char* at = strcasestr(text, word); at != nullptr; at = strcasestr(at + 1, word)) {
    if ((at == text || (!is_in_word(at[-1]) && at[-1] != '.')) && !is_in_word(at[strlen(word)])) return true;
  }
  return false;
}

struct OwnDefinition {
  bool is_cast() const { return strcmp(name, "::") == 0; }
  bool is_type() const { return *name == '\0'; }

  bool MayApplyTo(Node* node, const QueryScope& scope) const {
    if (is_type()) return IsWrittenWithType(node);
    return is_cast() ? MayCast(node, scope) : MayBeCalledBy(node, scope);
  }

  const char* Description() const {
    if (is_cast()) return psprintf("cast to %s", format_type_be(types->values[1]));
    return is_type() ? psprintf("type %s.%s", schema, TypeName()) : psprintf("%s.%s", schema, name);
  }

  const char* TypeName() const { return strchr(TypeSql(types->values[0]), '.') + 1; }

  const char* column;  // As the plant names it. It is empty if the definition takes no type of the plant's.
  const char* schema;
  const char* name;
  const oidvector* types;
  Oid table;

 private:
  bool IsWrittenWithType(Node* node) const {
    const bool is_cast = IsA(node, CoerceViaIO) || IsA(node, RelabelType) || IsA(node, ArrayCoerceExpr) ||
                         (IsA(node, FuncExpr) && As<FuncExpr>(node)->funcformat == COERCE_EXPLICIT_CAST);
    return (is_cast || IsA(node, Const) || IsA(node, Param)) &&
           (exprType(node) == types->values[0] || get_element_type(exprType(node)) == types->values[0]);
  }

  bool MayHaveOwnType(Node* value, const QueryScope& scope) const {
    bool found = false;
    const auto note = [&](const PlantColumn& source) {
      found |= source.table == table &&
               strcmp(TextOption(GetForeignColumnOptions(table, source.number), "column_name"), column) == 0;
    };
    VisitSources(value, scope, note, HasFixedType);
    return found;
  }

  bool MayCast(Node* node, const QueryScope& scope) const {
    const auto may_be_source = [&](Node* value) {
      return *column == '\0' ? getBaseType(exprType(value)) == types->values[0]
                             : MayHaveOwnType(value, scope);
    };
    if (IsA(node, CoerceViaIO) && exprType(node) == types->values[1])
      return may_be_source(As(As<CoerceViaIO>(node)->arg));
    if (IsA(node, ArrayCoerceExpr) && get_element_type(exprType(node)) == types->values[1])
      return MayHaveOwnType(As(As<ArrayCoerceExpr>(node)->arg), scope);
    const FunctionUse use = FunctionUse::Of(node);
    if (types->values[1] == TEXTOID &&
        use.IsNamed({"anytextcat", "textanycat", "quote_literal", "quote_nullable"})) {
      bool found = false;
      for (Node* value : Each<Node>(use.arguments)) found |= may_be_source(value);
      return found;
    }
    // Whatever makes JSON of a type that is not built in looks for such a cast.
    if (types->values[1] != JSONOID) return false;
#if PG_VERSION_NUM >= 160000
    if (IsA(node, JsonConstructorExpr)) return MayHaveOwnType(As(As<JsonConstructorExpr>(node)->args), scope);
#endif
    return use.IsNamed({"*json*"}) && MayHaveOwnType(As(use.arguments), scope);
  }

  bool MayBeCalledBy(Node* node, const QueryScope& scope) const {
    const auto compares = [&](Oid op, void* left, void* right) {
      return MayTake(get_opname(op), lappend(lappend(NIL, left), right), scope);
    };
    bool found = false;
    if (IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) {
      found = MayTake(get_opname(As<OpExpr>(node)->opno), As<OpExpr>(node)->args, scope);
    } else if (const auto* const rows = As<RowCompareExpr>(node); IsA(node, RowCompareExpr)) {
      for (int i = 0; i < list_length(rows->opnos); ++i)
        found |= compares(list_nth_oid(rows->opnos, i), list_nth(rows->largs, i), list_nth(rows->rargs, i));
    } else if (const auto* const choice = As<CaseExpr>(node); IsA(node, CaseExpr) && choice->arg != nullptr) {
      for (const CaseWhen* when : Each<CaseWhen>(choice->args)) {
        const auto* const test = As<OpExpr>(when->expr);
        found |= IsA(test, OpExpr) && compares(test->opno, choice->arg, llast(test->args));
      }
    } else if (const FunctionUse use = FunctionUse::Of(node); use.IsNamed({"*"})) {
      found = MayTake(NameOfCall(node, use), use.arguments, scope);
    }
    return found;
  }

  bool MayTake(const char* called, const List* arguments, const QueryScope& scope) const {
    if (called == nullptr || strcmp(called, name) != 0 || list_length(arguments) != types->dim1) return false;
    for (int i = 0; i < types->dim1; ++i) {
      if (!OidIsValid(types->values[i]) && MayHaveOwnType(As(list_nth(arguments, i)), scope)) return true;
    }
    return false;
  }
};

void RequireUnused(const OwnDefinition& own, Query* query, const char* text) {
  const int place = PlaceInSearchPath(own.schema);
  if (place < 0) return;
  if (own.is_type() &&
      (place > PlaceInSearchPath("pg_catalog") || (text != nullptr && !HasBareWord(text, own.TypeName()))))
    return;
  VisitQuery(query, [&](Node* node, const QueryScope& scope) {
    if (!own.MayApplyTo(node, scope)) return;
    ereport(
        ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
        errmsg("a plant may use its own %s here, which the hub lacks", own.Description()),
        errhint("%s", own.is_type() ? "Name the type that you mean with its schema."
                                    : "Cast the value to another type first, or ask a view on the plant."));
  });
}

}  // namespace

void RequireNoOwnDefinition(Query* query, const char* text, const List* tables) {
  for (int i = 0; i < list_length(tables); ++i) {
    const Oid table = list_nth_oid(tables, i);
    const List* const fields = ListOption(GetForeignTable(table)->options, "own_definitions");
    for (int first = 0; first + 3 < list_length(fields); first += 4) {
      const auto field = [&](int place) { return As<char>(list_nth(fields, first + place)); };
      const Datum types = DirectFunctionCall1(oidvectorin, CStringGetDatum(field(3)));
      RequireUnused({field(0), field(1), field(2), As<oidvector>(DatumGetPointer(types)), table}, query,
                    text);
    }
  }
}

}  // namespace pgdiode::hub
