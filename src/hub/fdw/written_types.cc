#include "hub/fdw/written_types.h"

#include "hub/fdw/merged_keys.h"
#include "hub/fdw/options.h"
#include "hub/fdw/untyped_parameters.h"

extern "C" {
#include <access/genam.h>
#include <access/table.h>
#include <catalog/pg_foreign_table.h>
#include <foreign/foreign.h>
#include <optimizer/optimizer.h>
#include <parser/parser.h>
#include <tcop/utility.h>
#include <utils/inval.h>
}

namespace pgdiode::hub {
namespace {

constexpr CoercionForm kOwnType = COERCE_EXPLICIT_CAST;
constexpr CoercionForm kUntyped = COERCE_SQL_SYNTAX;

bool HubHasWidenedColumn() {
  static uint64 changes = 0;
  static uint64 known_at = 0;
  static bool found = false;
  if (changes == 0) {
    CacheRegisterSyscacheCallback(
        FOREIGNTABLEREL, [](auto...) { ++changes; }, 0);
    ++changes;
  }
  if (const uint64 now = changes; known_at != now) {
    Relation tables = table_open(ForeignTableRelationId, AccessShareLock);
    SysScanDesc scan = systable_beginscan(tables, InvalidOid, false, nullptr, 0, nullptr);
    found = false;
    for (HeapTuple row = nullptr; !found && (row = systable_getnext(scan)) != nullptr;) {
      bool is_null = false;
      const Datum options = SysCacheGetAttr(FOREIGNTABLEREL, row, Anum_pg_foreign_table_ftoptions, &is_null);
      found = !is_null && IsOneOf("has_widened=true", TextList(options));
    }
    systable_endscan(scan);
    table_close(tables, AccessShareLock);
    known_at = now;
  }
  return found;
}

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
    case T_ViewStmt:
      return RawQueryOf(As<ViewStmt>(statement)->query);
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

// Of an operator, a function or COALESCE, raw or analysed.
List* OperandsOf(Node* node) {
  switch (nodeTag(node)) {
    case T_A_Expr: {
      const auto* const operation = As<A_Expr>(node);
      if (operation->kind != AEXPR_OP) return NIL;
      return lappend(operation->lexpr == nullptr ? NIL : lappend(NIL, operation->lexpr), operation->rexpr);
    }
    case T_FuncCall:
      return As<FuncCall>(node)->args;
    case T_CoalesceExpr:
      return As<CoalesceExpr>(node)->args;
    case T_FuncExpr:
      return As<FuncExpr>(node)->args;
    case T_MinMaxExpr:
      return As<MinMaxExpr>(node)->args;
    case T_OpExpr:
      return As<OpExpr>(node)->args;
    case T_WindowFunc:
      return As<WindowFunc>(node)->args;
    default:
      return NIL;
  }
}

bool MayHoldWidened(Node* node) {
  return (MakesValue(node) || IsA(node, NullIfExpr) || IsA(node, CaseExpr) || IsA(node, CoalesceExpr) ||
          IsA(node, MinMaxExpr) || IsA(node, ArrayExpr) || IsA(node, SubscriptingRef) ||
          IsA(node, FieldSelect)) &&
         MayBeWidened(ItemType(node));
}

Node* Marked(Node* value, CoercionForm mark) {
  return As(makeRelabelType(As<Expr>(value), exprType(value), exprTypmod(value), InvalidOid, mark));
}

class TypeMarker {
 public:
  TypeMarker(const ParseState& parser, const Query& statement, Query* query)
      : parser_(parser), statement_(statement), query_(query), start_(Max(statement.stmt_location, 0)) {}

  // A query is changed in its place.
  Node* Mark(Node* node) {
    if (node == nullptr) return nullptr;
    Node* (*const typed)(Node*, void*) = [](Node* child, void* self) {
      return As<TypeMarker>(self)->Mark(child);
    };
#if PG_VERSION_NUM >= 160000
    const auto mutator = typed;
#else
    const auto mutator = reinterpret_cast<Node* (*)()>(reinterpret_cast<void (*)()>(typed));
#endif
    if (IsA(node, Query)) {
      query_tree_mutator(As<Query>(node), mutator, this, QTW_DONT_COPY_QUERY);
      MoveMarksOfGroups(*As<Query>(node));
      return node;
    }
    const int place = MakesValue(node) || MayHoldWidened(node) ? OwnLocation(node) : -1;
    node = expression_tree_mutator(node, mutator, this);
    if (place < start_) return node;
    // From 18 on, a grouped value has no place of its own.
    const List* const operands = OperandsOf(node);
    for (int i = 0; i < list_length(operands); ++i) {
      void*& operand = lfirst(list_nth_cell(operands, i));
      if (IsA(operand, Var) && IsCast(As(operand), place, i)) operand = Marked(As(operand), kOwnType);
    }
    if (auto* const cast = As<CoerceViaIO>(node); IsA(node, CoerceViaIO) && IsCast(As(cast->arg), place, 0))
      cast->arg = As<Expr>(Marked(As(cast->arg), kOwnType));
    if (auto* const call = As<FuncExpr>(node);
        IsA(node, FuncExpr) && MayHoldWidened(node) && !Counts(call->location))
      call->funcformat = COERCE_IMPLICIT_CAST;
    if (IsCast(node, place, kItself) || IsBareNumeric(node, place)) return Marked(node, kOwnType);
    return IsUntypedParameter(node) ? Marked(node, kUntyped) : node;
  }

 private:
  static constexpr int kItself = -1;

  // What is at `place`, or that operand of it, is cast to `type`.
  struct Cast {
    int place;
    int operand;
    const char* type;
  };

  // From 18 on, a query has each grouped value once, as it was written in the output that GROUP BY refers to.
  static void MoveMarksOfGroups([[maybe_unused]] const Query& query) {
#if PG_VERSION_NUM >= 180000
    for (const RangeTblEntry* entry : Each<RangeTblEntry>(query.rtable)) {
      for (int i = 0; i < list_length(entry->groupexprs); ++i) {
        void*& value = lfirst(list_nth_cell(entry->groupexprs, i));
        if (!MarksOwnType(As(value))) continue;
        Node* const inner = As(As<RelabelType>(value)->arg);
        if (exprType(inner) != exprType(As(value)) || exprTypmod(inner) != exprTypmod(As(value))) continue;
        value = inner;
        TargetEntry* const output =
            get_sortgroupclause_tle(As<SortGroupClause>(list_nth(query.groupClause, i)), query.targetList);
        output->expr = As<Expr>(Marked(As(output->expr), kOwnType));
      }
    }
#endif
  }

  // Whether the cast or literal at that place holds for all uses of its expression.
  bool Counts(int place) {
    Parse();
    return place < 0 || !bms_is_member(place, not_in_all_uses_);
  }

  bool IsCast(Node* value, int place, int operand) {
    if (!MayHoldWidened(value)) return false;
    Parse();
    const Oid type = ItemType(value);
    const char* const name = type == NUMERICOID  ? "numeric"
                             : type == FLOAT8OID ? "float8"
                             : type == INT8OID   ? "int8"
                                                 : "float4";
    for (const Cast* cast : Each<Cast>(casts_.Near(place))) {
      if (cast->place == place && cast->operand == operand && strcmp(cast->type, name) == 0) return true;
    }
    return false;
  }

  bool IsBareNumeric(Node* value, int place) {
    if (!IsA(value, Const) || exprType(value) != NUMERICOID || !Counts(place)) return false;
    return place - start_ < length_ && strchr("-.0123456789", parser_.p_sourcetext[place]) != nullptr;
  }

  bool IsUntypedParameter(Node* value) {
    if (!IsA(value, Param) || As<Param>(value)->paramkind != PARAM_EXTERN || !MayHoldWidened(value))
      return false;
    Parse();
    const int number = As<Param>(value)->paramid;
    if (prepare_ != nullptr) return number > list_length(prepare_->argtypes);
    if (untyped_ == nullptr) untyped_ = New<UntypedParameters>(UntypedParameters(parser_, statement_));
    return untyped_->MayInclude(number);
  }

  void Parse() {
    if (length_ >= 0) return;
    const char* text = parser_.p_sourcetext + start_;
    if (statement_.stmt_location >= 0 && statement_.stmt_len > 0) text = pnstrdup(text, statement_.stmt_len);
    length_ = static_cast<int>(strlen(text));
    for (const RawParseMode mode : {RAW_PARSE_DEFAULT, RAW_PARSE_PLPGSQL_EXPR, RAW_PARSE_PLPGSQL_ASSIGN1}) {
      const List* const statements = ParseOrNil(text, mode);
      for (const RawStmt* statement : Each<RawStmt>(statements)) {
        if (IsA(statement->stmt, PrepareStmt)) prepare_ = As<PrepareStmt>(statement->stmt);
        Node* const raw = RawQueryOf(statement->stmt);
        not_in_all_uses_ = bms_join(not_in_all_uses_, CastsThatMergedKeysLack(raw, start_, query_));
        FindCasts(raw);
      }
      if (statements != NIL) return;
    }
  }

  void FindCasts(Node* raw) {
    if (raw == nullptr) return;
    const auto add = [&](Node* cast, int location, int operand) {
      if (!Counts(start_ + PlaceOfCast(*As<TypeCast>(cast)))) return;
      const int place = start_ + location;
      casts_.Add(place, New<Cast>(Cast{place, operand, strVal(llast(As<TypeCast>(cast)->typeName->names))}));
    };
    if (const auto* const cast = As<TypeCast>(raw); IsA(raw, TypeCast) && IsA(cast->arg, TypeCast)) {
      add(cast->arg, cast->location, 0);
    } else if (IsA(raw, TypeCast)) {
      add(raw, OwnLocation(cast->arg), kItself);
      if (IsA(cast->arg, ParamRef)) add(raw, OwnLocation(raw), kItself);  // It may take the place of CAST.
    }
    int number = 0;
    for (Node* operand : Each<Node>(OperandsOf(raw))) {
      if (IsA(operand, TypeCast)) add(operand, OwnLocation(raw), number);
      ++number;
    }
    raw_expression_tree_walker(raw, AsWalker([](Node* child, void* self) {
                                 As<TypeMarker>(self)->FindCasts(child);
                                 return false;
                               }),
                               this);
  }

  const ParseState& parser_;
  const Query& statement_;
  Query* const query_;
  const int start_;  // Of the statement, in the parser's text.
  int length_ = -1;  // Until it is parsed.
  const PrepareStmt* prepare_ = nullptr;
  const UntypedParameters* untyped_ = nullptr;
  Bitmapset* not_in_all_uses_ = nullptr;
  Buckets casts_;
};

}  // namespace

bool HasWidenedColumn(Oid table) {
  const char* const widened = TextOption(GetForeignTable(table)->options, "has_widened");
  return widened != nullptr && IsOneOf(widened, {"true"});
}

void MarkWrittenTypes(const ParseState& parser, Query& statement) {
  Query* const query =
      statement.utilityStmt == nullptr ? &statement : UtilityContainsQuery(statement.utilityStmt);
  if (query == nullptr || parser.p_sourcetext == nullptr || (query->rtable == NIL && !query->hasSubLinks))
    return;
  // As they run, EXPLAIN and its like bring their query here again, with a parser that has not made it.
  if (statement.rtable != NIL && parser.p_rtable == NIL) return;
  if (HubHasWidenedColumn()) TypeMarker(parser, statement, query).Mark(As(query));
}

bool MarksOwnType(Node* node) {
  return IsA(node, RelabelType) && As<RelabelType>(node)->relabelformat == kOwnType;
}

bool MarksUntyped(Node* node) {
  return IsA(node, RelabelType) && As<RelabelType>(node)->relabelformat == kUntyped;
}

}  // namespace pgdiode::hub
