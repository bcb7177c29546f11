#include "pgext/history/values.h"

#include <utility>

#include "pgext/history/completeness.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <parser/parse_coerce.h>
#include <parser/parse_collate.h>
#include <parser/parse_expr.h>
#include <parser/parser.h>
#include <utils/array.h>
#include <utils/date.h>
#include <utils/numeric.h>
}

namespace pgdiode::kept {
namespace {

using parquet::Type;

const FormData_pg_attribute& AttributeOf(HeapTuple row) { return *As<FormData_pg_attribute>(GETSTRUCT(row)); }

// Whether the catalog gives a column that the keeper has yet to see no value in the rows from before it.
bool WasAddedAsNull(Oid table, AttrNumber number) {
  const FormData_pg_attribute& column = AttributeOf(SearchSysCacheCopyAttNum(table, number));
  if (column.atthasdef || column.attnotnull || get_typdefault(column.atttypid) != nullptr) return false;
  const List* const members = find_all_inheritors(table, NoLock, nullptr);
  for (int i = 0; i < list_length(members); ++i) {
    HeapTuple row = SearchSysCacheCopyAttName(list_nth_oid(members, i), NameStr(column.attname));
    if (row != nullptr && AttributeOf(row).atthasmissing) return false;
  }
  return true;
}

// Whether the table that was made again has all the columns of the last one, so that a further one is new.
bool HasAllEarlierColumns(const Table& table) {
  return std::ranges::all_of(table.index().columns(), [&](const HistoryIndex::Column& known) {
    return known.table != table.index().table || known.name[0] == 0 ||
           table.Successor(static_cast<AttrNumber>(known.attnum)) != InvalidAttrNumber;
  });
}

// As the keeper writes a value that cannot be UTF-8, which cannot be told from one that was written so.
bool MayBeEscaped(std::string_view text) {
  const auto within = [&](size_t at, char first, char last) { return text[at] >= first && text[at] <= last; };
  for (size_t at = 0; at + 3 < text.size(); ++at) {
    if (text[at] == '\\' && within(at + 1, '2', '3') && within(at + 2, '0', '7') && within(at + 3, '0', '7'))
      return true;
  }
  return false;
}

bool IsPlainText(Oid type) { return type == TEXTOID || type == VARCHAROID; }

}  // namespace

void Converter::Prepare(const Table& table, AttrNumber column, const OpenFile& file, ExprContext* context) {
  table_ = &table;
  column_ = column;
  context_ = context;
  if (const parquet::Field* const field = file.FieldOf(column)) return PrepareFor(*field, file.entry());
  // The plant may or may not have copied the values of the column that had this name.
  if (file.HasNameOf(column)) Fail("was another column");
  if (!std::exchange(has_older_, true)) older_ = FindOlderValue(file.entry());
}

void Converter::PrepareFor(const parquet::Field& field, const HistoryIndex::Entry& entry) {
  parquet::Field shape = field;
  shape.name = {};
  if (shape == field_ && entry.rewrites == rewrites_) return;
  field_ = shape;
  rewrites_ = entry.rewrites;
  converts_ = table_->Converts(entry, column_);
  Oid type = InvalidOid;
  int32 typmod = -1;
  Oid collation = InvalidOid;
  get_atttypetypmodcoll(table_->relid, column_, &type, &typmod, &collation);
  type = getBaseTypeAndTypmod(type, &typmod);
  // The OID of one of the plant's own types means nothing once that is gone, but an enum's labels still do.
  Oid stored = field.type_oid;
  if (stored >= FirstNormalObjectId && stored != type) {
    if (!type_is_enum(type) && !IsPlainText(type)) Fail("had another type");
    stored = type;
  }
  if (field.type == Type::kText) {
    // An array's null would become the word NULL.
    if (!Array_nulls && !IsPlainText(stored)) Fail("cannot be read while array_nulls is off");
    Oid input = InvalidOid;
    getTypeInputInfo(stored, &input, &input_parameter_);
    fmgr_info(input, &input_);
  }
  cast_ = nullptr;
  if (converts_ || stored != type || (typmod != field.typmod && typmod >= 0)) {
    // A CaseTestExpr would take another value within an operator's CASE.
    CoerceToDomainValue* const value = makeNode(CoerceToDomainValue);
    value->typeId = stored;
    value->typeMod = field.typmod;
    value->collation = get_typcollation(stored);
    value->location = -1;
    Node* cast = As(value);
    for (const HistoryIndex::Rewrite& rewrite : table_->index().rewrites().subspan(rewrites_)) {
      if (rewrite.decision == HistoryIndex::Rewrite::Decision::kConvert && table_->Concerns(rewrite, column_))
        cast = Converted(cast, rewrite);
    }
    cast = Widened(cast, type, typmod);
    // A time that is rounded can move to another day.
    const bool rounds = (field.type == Type::kTimestamp || field.type == Type::kTimestampTz) && typmod >= 0 &&
                        typmod < (field.typmod < 0 ? MAX_TIMESTAMP_PRECISION : field.typmod);
    if (rounds && !converts_) Fail("had another type");
    assign_expr_collations(nullptr, cast);
    cast_ = ExecInitExpr(expression_planner(As<Expr>(cast)), nullptr);
  }
  verbatim_ = cast_ == nullptr &&
              (field.type <= Type::kInt64 || field.type == Type::kFloat || field.type == Type::kDouble);
}

Node* Converter::Widened(Node* value, Oid type, int32 typmod) const {
  Node* const cast = coerce_to_target_type(nullptr, value, exprType(value), type, typmod, COERCION_IMPLICIT,
                                           COERCE_IMPLICIT_CAST, -1);
  if (cast == nullptr || contain_mutable_functions(cast)) Fail("had another type");
  return cast;
}

// As ALTER TABLE takes its USING, but that no reader's settings choose its functions or read its constants.
Node* Converter::Converted(Node* value, const HistoryIndex::Rewrite& rewrite) const {
  ErrorContextCallback where{
      error_context_stack,
      [](void* text) { errcontext("the expression of pgdiode history settle --using: %s", As<char>(text)); },
      pg_any_to_server(rewrite.expression.data(), static_cast<int>(strlen(rewrite.expression.data())),
                       PG_UTF8)};
  error_context_stack = &where;
  const int level = NewGUCNestLevel();
  for (const auto& [name, setting] :
       {std::pair<const char*, const char*>{"search_path", "pg_catalog, pg_temp"},
        {"timezone", "UTC"},
        {"datestyle", "ISO, MDY"},
        {"intervalstyle", "postgres"},
        {"standard_conforming_strings", "on"},
        {"transform_null_equals", "off"},
        {"array_nulls", "on"}})
    set_config_option(name, setting, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  ParseState* const state = make_parsestate(nullptr);
  state->p_ref_hook_state = Widened(value, rewrite.type_before, rewrite.typmod_before);
  state->p_pre_columnref_hook = [](ParseState* parsing, ColumnRef* name) -> Node* {
    const bool is_value = list_length(name->fields) == 1 && IsA(linitial(name->fields), String) &&
                          strcmp(strVal(linitial(name->fields)), "old") == 0;
    return is_value ? CopyOf(As(parsing->p_ref_hook_state)) : nullptr;
  };
  const List* const parsed = raw_parser(psprintf("(%s\n)", As<char>(where.arg)), RAW_PARSE_PLPGSQL_EXPR);
  const auto* const select = As<SelectStmt>(linitial_node(RawStmt, parsed)->stmt);
  Node* result = list_length(select->targetList) != 1
                     ? nullptr
                     : transformExpr(state, linitial_node(ResTarget, select->targetList)->val,
                                     EXPR_KIND_ALTER_COL_TRANSFORM);
  if (result != nullptr) {
    result = coerce_to_target_type(state, result, exprType(result), rewrite.type_after, rewrite.typmod_after,
                                   COERCION_ASSIGNMENT, COERCE_IMPLICIT_CAST, -1);
  }
  if (result == nullptr || contain_mutable_functions(result))
    Fail("is converted by an expression that is not immutable, or of another type");
  AtEOXact_GUC(true, level);
  error_context_stack = where.previous;
  return result;
}

NullableDatum Converter::FindOlderValue(const HistoryIndex::Entry& entry) {
  using Older = HistoryIndex::Column::Older;
  const HistoryIndex::Column* const known = table_->Follow(column_);
  if (known != nullptr ? known->older == Older::kNull && !table_->Converts(entry, column_)
                       : WasAddedAsNull(table_->relid, column_) &&
                             (table_->relid == table_->index().table || HasAllEarlierColumns(*table_)) &&
                             !IsFilledBeforeCut(*table_, column_))
    return {0, true};
  if (known == nullptr || known->older == Older::kUnknown) Fail("is not known");
  PrepareFor({.type = Type::kText, .type_oid = known->type, .typmod = known->typmod}, entry);
  if (known->older == Older::kNull) return Cast({0, true});
  return Cast({Stored(parquet::Value::Of(known->value.data())), false});
}

Datum Converter::Stored(const parquet::Value& value) {
  const int64 number = value.number;
  const int size = static_cast<int>(value.bytes.size());
  switch (field_.type) {
    case Type::kDate:
      if (number == INT32_MAX || number == -INT32_MAX)
        return DateADTGetDatum(number > 0 ? DATEVAL_NOEND : DATEVAL_NOBEGIN);
      return DateADTGetDatum(static_cast<DateADT>(number - kEpochDays));
    case Type::kTimestamp:
    case Type::kTimestampTz:
      if (number == INT64_MAX || number == -INT64_MAX)
        return TimestampGetDatum(number > 0 ? DT_NOEND : DT_NOBEGIN);
      return TimestampGetDatum(number - kEpochMicros);
    case Type::kDecimal:
      return NumericGetDatum(int64_div_fast_to_numeric(number, field_.scale));
    case Type::kWideDecimal:
      Fail("is of a type that the keeper never writes");
    case Type::kUuid:
      return PointerGetDatum(value.bytes.data());
    case Type::kBytes:
      return PointerGetDatum(cstring_to_text_with_len(value.bytes.data(), size));
    case Type::kText: {
      const bool in_utf8 = GetDatabaseEncoding() == PG_UTF8;
      if (in_utf8 && IsPlainText(field_.type_oid))
        return PointerGetDatum(cstring_to_text_with_len(value.bytes.data(), size));
      if (!in_utf8 && MayBeEscaped(value.bytes)) Fail("has a value that could not be kept in UTF-8");
      return InputFunctionCall(&input_, pg_any_to_server(pnstrdup(value.bytes.data(), size), size, PG_UTF8),
                               input_parameter_, field_.typmod);
    }
    default:
      return static_cast<Datum>(number);
  }
}

NullableDatum Converter::Cast(NullableDatum stored) {
  if (cast_ == nullptr) return stored;
  context_->domainValue_datum = stored.value;
  context_->domainValue_isNull = stored.isnull;
  NullableDatum cast;
  cast.value = ExecEvalExpr(cast_, context_, &cast.isnull);
  if (cast.isnull && !converts_) Fail("had another type");
  return cast;
}

void Converter::Fail(const char* why) const {
  Refuse(psprintf("in older days, column %s of %s %s", get_attname(table_->relid, column_, false),
                  get_rel_name(table_->relid), why),
         "Leave that column out, or ask for later times.");
}

}  // namespace pgdiode::kept
