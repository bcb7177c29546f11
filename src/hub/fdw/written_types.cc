#include "hub/fdw/written_types.h"

extern "C" {
#include <parser/parser.h>
}

namespace pgdiode::hub {
namespace {

// NIL if the text is not of that kind.
List* ParseOrNil(const char* text, RawParseMode mode) {
  MemoryContext context = CurrentMemoryContext;
  List* volatile statements = NIL;
  PG_TRY();
  statements = raw_parser(text, mode);
  PG_CATCH();
  if (geterrcode() != ERRCODE_SYNTAX_ERROR) PG_RE_THROW();
  MemoryContextSwitchTo(context);
  FlushErrorState();
  PG_END_TRY();
  return statements;
}

// The raw query within a statement, or null.
Node* RawQueryOf(Node* statement) {
  switch (statement != nullptr ? nodeTag(statement) : T_Invalid) {
    case T_CopyStmt:
      return RawQueryOf(As<CopyStmt>(statement)->query);
    case T_CreateTableAsStmt:
      return RawQueryOf(As<CreateTableAsStmt>(statement)->query);
    case T_DeclareCursorStmt:
      return RawQueryOf(As<DeclareCursorStmt>(statement)->query);
    case T_ExplainStmt:
      return RawQueryOf(As<ExplainStmt>(statement)->query);
    case T_PrepareStmt:
      return RawQueryOf(As<PrepareStmt>(statement)->query);
    case T_SelectStmt:
    case T_InsertStmt:
    case T_UpdateStmt:
    case T_DeleteStmt:
    case T_PLAssignStmt:
      return statement;
    default:
      return nullptr;
  }
}

// A raw node and the analysed one agree on this. For an operator, exprLocation() gives its left operand's.
int OwnLocation(Node* node) {
  if (IsA(node, A_Expr)) return As<A_Expr>(node)->location;
  return IsA(node, OpExpr) ? As<OpExpr>(node)->location : exprLocation(node);
}

}  // namespace

bool WrittenTypes::IsCast(Node* value, const QueryScope& scope) {
  const int place = PlaceOf(value, scope);
  if (place < 0) return false;
  for (const RawParseMode mode : {RAW_PARSE_DEFAULT, RAW_PARSE_PLPGSQL_EXPR, RAW_PARSE_PLPGSQL_ASSIGN1}) {
    if (parsed_) break;
    for (const RawStmt* statement : Each<RawStmt>(ParseOrNil(text_, mode))) {
      FindCasts(RawQueryOf(statement->stmt));
      parsed_ = true;
    }
  }
  parsed_ = true;
  const Oid type = ItemType(value);
  const char* const name = type == NUMERICOID ? "numeric" : type == FLOAT8OID ? "float8" : "float4";
  for (const TypeCast* cast : Each<TypeCast>(casts_.Near(place))) {
    if (OwnLocation(cast->arg) == place && strcmp(strVal(llast(cast->typeName->names)), name) == 0)
      return true;
  }
  return false;
}

bool WrittenTypes::MayBeUntyped(Const* constant, const QueryScope& scope) {
  if (IsCast(As(constant), scope)) return false;
  if (const int place = PlaceOf(As(constant), scope); place >= 0)
    return strchr("-.0123456789", text_[place]) == nullptr;
  if (constant->consttype != NUMERICOID || constant->constisnull) return true;
  // An integer's place takes no fraction in quotes.
  return strchr(DatumGetCString(DirectFunctionCall1(numeric_out, constant->constvalue)), '.') == nullptr;
}

int WrittenTypes::PlaceOf(Node* value, const QueryScope& scope) const {
  for (const QueryScope* each = &scope; each != nullptr; each = each->outer) {
    if (OidIsValid(each->function)) return -1;
  }
  return OwnLocation(value) < length_ ? OwnLocation(value) : -1;
}

void WrittenTypes::FindCasts(Node* raw) {
  if (raw == nullptr) return;
  if (IsA(raw, TypeCast) && !IsA(As<TypeCast>(raw)->arg, TypeCast))
    casts_.Add(OwnLocation(As<TypeCast>(raw)->arg), raw);
  raw_expression_tree_walker(raw, AsWalker([](Node* child, void* self) {
                               As<WrittenTypes>(self)->FindCasts(child);
                               return false;
                             }),
                             this);
}

}  // namespace pgdiode::hub
