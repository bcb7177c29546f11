#include "pgext/history/values.h"

#include <utility>

#include "pgext/history/completeness.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <parser/parse_coerce.h>
#include <parser/parse_collate.h>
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
  if (const parquet::Field* const field = file.FieldOf(column)) return PrepareFor(*field);
  // The plant may or may not have copied the values of the column that had this name.
  if (file.HasNameOf(column)) Fail("was another column");
  if (!std::exchange(has_older_, true)) older_ = FindOlderValue();
}

void Converter::PrepareFor(const parquet::Field& field) {
  parquet::Field shape = field;
  shape.name = {};
  if (shape == std::exchange(field_, shape)) return;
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
  if (stored != type || (typmod != field.typmod && typmod >= 0)) {
    CaseTestExpr* const value = makeNode(CaseTestExpr);
    value->typeId = stored;
    value->typeMod = field.typmod;
    value->collation = get_typcollation(stored);
    Node* const cast = coerce_to_target_type(nullptr, As(value), stored, type, typmod, COERCION_IMPLICIT,
                                             COERCE_IMPLICIT_CAST, -1);
    // A time that is rounded can move to another day.
    const bool rounds = (field.type == Type::kTimestamp || field.type == Type::kTimestampTz) && typmod >= 0 &&
                        typmod < (field.typmod < 0 ? MAX_TIMESTAMP_PRECISION : field.typmod);
    if (cast == nullptr || rounds || contain_mutable_functions(cast)) Fail("had another type");
    assign_expr_collations(nullptr, cast);
    cast_ = ExecInitExpr(expression_planner(As<Expr>(cast)), nullptr);
  }
  verbatim_ = cast_ == nullptr &&
              (field.type <= Type::kInt64 || field.type == Type::kFloat || field.type == Type::kDouble);
}

NullableDatum Converter::FindOlderValue() {
  using Older = HistoryIndex::Column::Older;
  const HistoryIndex::Column* const known = table_->Follow(column_);
  if (known != nullptr ? known->older == Older::kNull
                       : WasAddedAsNull(table_->relid, column_) &&
                             (table_->relid == table_->index().table || HasAllEarlierColumns(*table_)) &&
                             !IsFilledBeforeCut(*table_, column_))
    return {0, true};
  if (known == nullptr || known->older != Older::kValue) Fail("is not known");
  PrepareFor({.type = Type::kText, .type_oid = known->type, .typmod = known->typmod});
  return {Convert(parquet::Value::Of(known->value.data())), false};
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

Datum Converter::Convert(const parquet::Value& value) {
  const Datum stored = Stored(value);
  if (cast_ == nullptr) return stored;
  bool is_null = false;
  context_->caseValue_datum = stored;
  context_->caseValue_isNull = false;
  const Datum cast = ExecEvalExpr(cast_, context_, &is_null);
  if (is_null) Fail("had another type");
  return cast;
}

void Converter::Fail(const char* why) const {
  Refuse(psprintf("in older days, column %s of %s %s", get_attname(table_->relid, column_, false),
                  get_rel_name(table_->relid), why),
         "Leave that column out, or ask for later times.");
}

}  // namespace pgdiode::kept
