#include "pgext/history/values.h"

#include <utility>

#include "pgext/history/definition.h"
#include "pgext/shared/history_values.h"

extern "C" {
#include <parser/parse_coerce.h>
#include <parser/parse_collate.h>
#include <parser/parse_expr.h>
#include <parser/parser.h>
#include <utils/array.h>
#include <utils/date.h>
#include <utils/numeric.h>
#include <utils/xml.h>
}

namespace pgdiode::kept {
namespace {

using parquet::Type;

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
bool IsTimestamp(Oid type) { return type == TIMESTAMPOID || type == TIMESTAMPTZOID; }
bool IsPlantsOwn(Oid type) { return type >= FirstNormalObjectId; }

Datum NumericOf(const char* text) {
  return DirectFunctionCall3(numeric_in, CStringGetDatum(text), ObjectIdGetDatum(InvalidOid),
                             Int32GetDatum(-1));
}

}  // namespace

void Converter::Prepare(const Table& table, AttrNumber column, const OpenFile& file, ExprContext* context) {
  table_ = &table;
  column_ = column;
  context_ = context;
  // A default is listed only if it can be UTF-8.
  may_be_escaped_ =
      GetDatabaseEncoding() != PG_UTF8 && file.entry().unescaped == 0 && file.FieldOf(column) != nullptr;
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
  List* conversions = NIL;
  for (const HistoryIndex::Rewrite& rewrite : table_->index().rewrites().subspan(rewrites_)) {
    if (rewrite.decision == HistoryIndex::Rewrite::Decision::kConvert && table_->Concerns(rewrite, column_))
      conversions = lappend(conversions, As<void>(&rewrite));
  }
  // The OID of one of the plant's own types may since have gone, or passed to another. Its text still counts,
  // and rewritten.cc has made sure that today's type reads it alike.
  Oid stored = field.type_oid;
  if (IsPlantsOwn(stored) && converts_ &&
      As<HistoryIndex::Rewrite>(linitial(conversions))->type_before == TEXTOID) {
    stored = TEXTOID;
  } else if (IsPlantsOwn(stored)) {
    if (!IsPlantsOwn(type) && !IsPlainText(type)) Fail("had another type");
    stored = type;
  }
  if (field.type == Type::kText) {
    Oid function = InvalidOid;
    getTypeInputInfo(stored, &function, &input_parameter_);
    fmgr_info(function, &input_);
    bool is_varlena = false;
    output_of_money_ = InvalidOid;
    if (HasTypeWithin(stored, MONEYOID)) getTypeOutputInfo(stored, &output_of_money_, &is_varlena);
  }
  // int64_div_fast_to_numeric() loses digits in some minor releases.
  if (field.type == Type::kDecimal) last_digit_ = NumericOf(psprintf("1e-%d", field.scale));
  cast_ = nullptr;
  if (converts_ || stored != type || (typmod != field.typmod && typmod >= 0)) {
    // A CaseTestExpr would take another value within an operator's CASE.
    CoerceToDomainValue* const value = makeNode(CoerceToDomainValue);
    value->typeId = stored;
    value->typeMod = field.typmod;
    value->collation = get_typcollation(stored);
    value->location = -1;
    Node* cast = As(value);
    for (const HistoryIndex::Rewrite* rewrite : Items<HistoryIndex::Rewrite>(conversions))
      cast = Converted(cast, *rewrite);
    cast = converts_ && IsPlantsOwn(type) && exprType(cast) == TEXTOID
               ? coerce_to_target_type(nullptr, cast, TEXTOID, type, typmod, COERCION_EXPLICIT,
                                       COERCE_EXPLICIT_CAST, -1)
               : Widened(cast, type, typmod);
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
  // One without a zone is taken as UTC.
  if (IsTimestamp(type) && IsTimestamp(exprType(value)) && exprType(value) != type)
    value = As(makeRelabelType(As<Expr>(value), type, exprTypmod(value), InvalidOid, COERCE_IMPLICIT_CAST));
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
  // A type of the plant's own is converted as its text, whose functions count as stable.
  const bool as_text =
      result != nullptr && IsPlantsOwn(exprType(result)) && !contain_mutable_functions(result);
  if (result != nullptr) {
    result = coerce_to_target_type(state, result, exprType(result), rewrite.type_after, rewrite.typmod_after,
                                   COERCION_ASSIGNMENT, COERCE_IMPLICIT_CAST, -1);
  }
  if (result == nullptr || (!as_text && contain_mutable_functions(result)))
    Fail("is converted by an expression that is not immutable, or of another type");
  AtEOXact_GUC(true, level);
  error_context_stack = where.previous;
  return result;
}

NullableDatum Converter::FindOlderValue(const HistoryIndex::Entry& entry) {
  using Older = HistoryIndex::Column::Older;
  const HistoryIndex::Column* const known = table_->Follow(column_);
  // RefuseRewritten() has compared it with the plant's rows.
  if (known == nullptr) return MissingValueOf(table_->relid, column_);
  if (known->older != Older::kValue && !table_->Converts(entry, column_)) {
    if (known->older == Older::kUnknown) Fail("is not known");
    return {0, true};
  }
  PrepareFor({.type = Type::kText, .type_oid = known->type, .typmod = known->typmod}, entry);
  if (known->older != Older::kValue) return Cast({0, true});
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
      if (number == kTooLateTimestamp) Fail("has a time after the year 294246, which could not be kept");
      if (number == INT64_MAX || number == -INT64_MAX)
        return TimestampGetDatum(number > 0 ? DT_NOEND : DT_NOBEGIN);
      return TimestampGetDatum(number - kEpochMicros);
    case Type::kDecimal:
      if (number == kDecimalNaN) return NumericOf("NaN");
      return DirectFunctionCall2(numeric_mul, NumericGetDatum(int64_to_numeric(number)), last_digit_);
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
      if (may_be_escaped_ && MayBeEscaped(value.bytes)) Fail("has a value that could not be kept in UTF-8");
      if (field_.type_oid == MONEYOID) return Int64GetDatum(MoneyInText(value.bytes));
      return Parsed(pg_any_to_server(pnstrdup(value.bytes.data(), size), size, PG_UTF8));
    }
    default:
      return static_cast<Datum>(number);
  }
}

// The keeper has written it so that only these two settings and lc_monetary bear on its meaning.
Datum Converter::Parsed(char* text) {
  const bool array_nulls = std::exchange(Array_nulls, true);
  const int xml_option = std::exchange(xmloption, XMLOPTION_CONTENT);
  volatile Datum parsed = 0;
  PG_TRY();
  { parsed = InputFunctionCall(&input_, text, input_parameter_, field_.typmod); }
  PG_FINALLY();
  {
    Array_nulls = array_nulls;
    xmloption = xml_option;
  }
  PG_END_TRY();
  if (output_of_money_ != InvalidOid && strcmp(OidOutputFunctionCall(output_of_money_, parsed), text) != 0)
    Fail("can be read only with the plant's own lc_monetary");
  return parsed;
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
