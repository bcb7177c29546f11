#include "past/history/shown_files.h"

#include <deque>

#include "lake/parquet/file_reader.h"
#include "pgext/shared/history_values.h"

namespace pgdiode::history {
namespace {

using parquet::Field;
using parquet::Type;
using parquet::Value;

constexpr uint32_t kOid = 26, kFloat4 = 700, kFloat8 = 701, kMoney = 790, kNumeric = 1700;

// The years from 1 to 9999, which Python has. For a decimal, all but its NaN.
std::pair<int64_t, int64_t> RangeOf(Type type) {
  constexpr int64_t kFirstDay = -719'162;
  constexpr int64_t kLastDay = 2'932'896;
  if (type == Type::kDate) return {kFirstDay, kLastDay};
  if (type == Type::kTimestamp || type == Type::kTimestampTz)
    return {kFirstDay * kDay, (kLastDay + 1) * kDay - 1};
  return {INT64_MIN, type == Type::kDecimal ? kDecimalNaN - 1 : INT64_MAX};
}

// It depends only on the column's type, so that all days agree.
Field ShownAs(Field field) {
  if (field.type != Type::kText) return field;
  if (field.type_oid == kOid) field.type = Type::kInt64;
  if (field.type_oid == kFloat4) field.type = Type::kFloat;
  if (field.type_oid == kFloat8 || field.type_oid == kMoney || field.type_oid == kNumeric)
    field.type = Type::kDouble;
  if (field.type_oid != kNumeric || field.typmod < 0) return field;
  // The scale may be negative, or more than the precision.
  const int32_t scale = (((field.typmod - 4) & 0x7ff) ^ 1024) - 1024;
  const int32_t digits = std::max(((field.typmod - 4) >> 16) - std::min(scale, 0), scale);
  if (digits > parquet::kWideDecimalDigits) return field;
  field.type = digits > parquet::kDecimalDigits ? Type::kWideDecimal : Type::kDecimal;
  field.precision = digits;
  field.scale = std::max(scale, 0);
  return field;
}

// A numeric with a declared scale is written with just so many decimals.
Value DecimalOf(std::string_view text, Type type, std::string& scratch) {
  if (text == "NaN") return {};
  __extension__ __int128 digits = 0;
  for (const char each : text) digits = each >= '0' && each <= '9' ? digits * 10 + (each - '0') : digits;
  if (text.starts_with('-')) digits = -digits;
  if (type == Type::kDecimal) return Value::Of(static_cast<int64_t>(digits));
  scratch.assign(reinterpret_cast<const char*>(&digits), sizeof digits);
  std::ranges::reverse(scratch);
  return Value::Of(scratch);
}

// The result may point into `scratch`.
Value Shown(const Value& value, const Field& kept, const Field& shown, int money_digits,
            std::string& scratch) {
  if (!value.present) return value;
  if (kept.type == shown.type) {
    const auto [least, most] = RangeOf(kept.type);
    if (kept.type == Type::kDecimal && value.number > most) return {};
    return {true, std::clamp(value.number, least, most), value.bytes};
  }
  if (IsDecimal(shown.type)) return DecimalOf(value.bytes, shown.type, scratch);
  scratch = kept.type_oid == kMoney ? fmt::format("{}e-{}", MoneyInText(value.bytes), money_digits)
                                    : std::string(value.bytes);
  if (shown.type == Type::kInt64) return Value::Of(std::strtoll(scratch.c_str(), nullptr, 10));
  if (shown.type == Type::kFloat)
    return Value::Of(std::bit_cast<int32_t>(std::strtof(scratch.c_str(), nullptr)));
  return Value::Of(std::bit_cast<int64_t>(std::strtod(scratch.c_str(), nullptr)));
}

bool Misleads(const parquet::Footer& footer) {
  for (size_t at = 0; at < footer.chunks.size(); ++at) {
    const Field& field = footer.fields[at % footer.fields.size()];
    const auto [least, most] = RangeOf(field.type);
    if (ShownAs(field) != field || footer.chunks[at].min.number < least ||
        footer.chunks[at].max.number > most)
      return true;
  }
  return false;
}

// `change` is given each row, with room for the further fields.
Result<RowFile> Transcribe(const RowFiles& files, parquet::FileReader& reader,
                           const std::vector<Field>& fields,
                           const std::function<Result<>(std::vector<Value>&)>& change) {
  const auto draft = TRY(files.Begin(fields, {}, reader.footer().rows));
  std::vector<Value> row(fields.size());
  for (size_t group = 0; group < reader.footer().groups; ++group) {
    const std::vector<parquet::Column> columns = TRY(reader.ReadGroup(group));
    for (size_t at = 0; at < columns[0].present.size(); ++at) {
      for (size_t column = 0; column < columns.size(); ++column) row[column] = columns[column][at];
      TRY(change(row));
      TRY(draft->Add(row));
    }
  }
  return draft->Finish();
}

Result<parquet::FileReader> Open(const RowFiles& files, const RowFile& file) {
  auto reader = parquet::FileReader::Open(RealDisk(), files.PathOf(file.sha256));
  if (!reader) reader.error().code = parquet::kDamaged;
  return reader;
}

}  // namespace

Result<std::optional<RowFile>> CopyForOtherPrograms(const RowFiles& files, const RowFile& file,
                                                    std::optional<int> money_digits) {
  parquet::FileReader reader = TRY(Open(files, file));
  const std::span<const Field> kept = reader.footer().fields;
  if (!Misleads(reader.footer())) return file;
  if (!money_digits && std::ranges::count(kept, kMoney, &Field::type_oid) > 0) return std::nullopt;
  std::vector<Field> fields;
  std::ranges::transform(kept, std::back_inserter(fields), ShownAs);
  std::vector<size_t> rounded;  // Each is followed, after all the columns, by its exact text.
  std::deque<std::string> names;
  for (size_t column = 0; column < kept.size() && fields.size() < parquet::kMaxFields; ++column) {
    if (fields[column].type != Type::kDouble || kept[column].type_oid == kFloat8) continue;
    std::string& name = names.emplace_back(std::string(kept[column].name) + "_exact");
    while (std::ranges::count(fields, name, &Field::name) > 0) name += '_';
    fields.push_back(kept[column]);
    fields.back().name = name;
    fields.back().attnum += 2 * parquet::kMaxFields;
    rounded.push_back(column);
  }
  std::vector<std::string> scratch(kept.size());
  return TRY(Transcribe(files, reader, fields, [&](std::vector<Value>& row) -> Result<> {
    for (size_t at = kept.size(); const size_t column : rounded) row[at++] = row[column];
    for (size_t column = 0; column < kept.size(); ++column)
      row[column] =
          Shown(row[column], kept[column], fields[column], money_digits.value_or(0), scratch[column]);
    return {};
  }));
}

Result<RowFile> CopyWith(const RowFiles& files, const RowFile& file, const OtherValues& other) {
  parquet::FileReader reader = TRY(Open(files, file));
  std::vector<Field> fields(reader.footer().fields.begin(), reader.footer().fields.end());
  std::map<size_t, size_t> replacements;
  for (size_t column = 0; column < fields.size(); ++column) {
    const size_t place =
        file.table == 0
            ? std::ranges::find(other.fields, fields[column].name, &Field::name) - other.fields.begin()
            : std::ranges::find(other.attnums, fields[column].attnum) - other.attnums.begin();
    if (place == other.attnums.size()) continue;
    replacements[column] = place;
    const Field own = std::exchange(fields[column], other.fields[place]);
    fields[column].name = own.name;
    fields[column].attnum = own.attnum;
  }
  const Error miscounted{"the server converted another number of rows than the file has"};
  RowFile copy = TRY(Transcribe(files, reader, fields, [&](std::vector<Value>& row) -> Result<> {
    const std::span<const Value> values = TRY(other.next());
    if (values.empty()) return Fail(miscounted);
    for (const auto& [column, place] : replacements) row[column] = values[place];
    return {};
  }));
  if (!TRY(other.next()).empty()) return Fail(miscounted);
  return copy;
}

}  // namespace pgdiode::history
