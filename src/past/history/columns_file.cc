#include "past/history/columns_file.h"

#include "lake/parquet/file_reader.h"

namespace pgdiode::history {
namespace {

using parquet::Field;
using parquet::Type;

bool LookAlike(const Field& one, const Field& other) {
  return one.name == other.name && one.type == other.type && one.precision == other.precision &&
         one.scale == other.scale;
}

bool IsWider(Type one, Type other) {
  return (one == Type::kDouble && other == Type::kFloat) ||
         (other >= Type::kInt16 && one > other && one <= Type::kInt64);
}

// The columns of `first`, and then those that only `latest` has.
std::vector<Field> Merged(std::span<const Field> first, std::span<const Field> latest) {
  std::vector<Field> fields(first.begin(), first.end());
  for (const Field& field : latest) {
    const auto own = std::ranges::find(fields, field.name, &Field::name);
    if (own == fields.end()) {
      if (fields.size() < parquet::kMaxFields) fields.push_back(field);
    } else if (!IsWider(own->type, field.type)) {
      *own = field;
    }
  }
  for (int32_t number = 0; Field & field : fields) field.attnum = ++number;
  return fields;
}

}  // namespace

Result<> ShowColumns(const List& list, const RowFiles& files, const Path& directory) {
  const Path path = directory / kColumnsFileName;
  std::string first;
  const Slice* latest = nullptr;  // The one that was read last.
  for (const auto& [from, slice] : list.slices()) {
    const auto visible = list.Visible(slice);
    if (first.empty() && !visible.empty()) first = visible.begin()->second;
    if (!visible.empty() && slice.Rows(RowFile::Role::kRows) > 0 &&
        (latest == nullptr || slice.moment.time >= latest->moment.time))
      latest = &slice;
  }
  if (latest == nullptr) return RealDisk().Remove(path);
  const auto open = [&](const std::string& sha256) {
    return parquet::FileReader::Open(RealDisk(), files.PathOf(sha256));
  };
  const auto oldest = open(first);
  const auto newest = open(list.Visible(*latest).at(latest->NameOf({})));
  // `verify` names a file that is damaged. It must not stop the days to come.
  if (!oldest || !newest) return {};
  const std::vector<Field> fields = Merged(oldest->footer().fields, newest->footer().fields);
  if (std::ranges::equal(fields, oldest->footer().fields, LookAlike)) return RealDisk().Remove(path);
  if (const auto present = parquet::FileReader::Open(RealDisk(), path);
      present && present->footer().rows == 0 &&
      std::ranges::equal(fields, present->footer().fields, LookAlike))
    return {};
  const Path staged = files.PathOf("").replace_filename("columns.part");
  TRY(RealDisk().Remove(staged));
  const auto file = TRY(OpenToWrite(staged));
  TRY(parquet::Writer(*file, fields, {}).Finish());
  TRY(file->Sync());
  return RealDisk().Rename(staged, path);
}

bool IsColumnsFile(const Path& path) {
  const auto reader = parquet::FileReader::Open(RealDisk(), path);
  return reader && reader->footer().rows == 0;
}

}  // namespace pgdiode::history
