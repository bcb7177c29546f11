// Writes tests/formats/version-N.history: the list and the files of a small history, each as its name and its
// content, both sized. With --rewritten or --revised, it writes one like the fixture of that name.
#include "tests/formats/history_sample.h"

namespace pgdiode::history {
namespace {

// The first day is expired, the second has a file of each role, and the third is a draft in basic encodings.
Result<> Make(const Path& directory) {
  const auto lock = TRY(LockToWrite(directory));
  Shelf shelf = TRY(Shelf::Open({directory, directory / "heads"}, "readings"));
  TRY(shelf.Begin(sample::Readings()));
  const std::vector<parquet::Field> fields = sample::Fields();
  for (int day = 0; day < 3; ++day) {
    const Micros from = sample::kFirstDay + day * kDay;
    const Moment moment{1, 0x1000U + day, from + kDay};
    const RowFiles files(directory / kRecords / "readings", {.basic_encodings = day == 2});
    Slice slice{from, from + kDay, day < 2, moment, "300:0", day == 1 ? "rows have vanished" : ""};
    for (int role = 0; role < (day == 1 ? 6 : 1); ++role) {
      const auto draft = TRY(files.Begin(fields, {0, 1}));
      for (int64_t row = 0; row < (role == 0 ? sample::kRows : role); ++row)
        TRY(draft->Add(sample::Row(from, row)));
      RowFile& file = slice.files.emplace_back(TRY(draft->Finish()));
      file.role = static_cast<RowFile::Role>(role);
      file.table = sample::Tables()[0].oid;
    }
    TRY(shelf.Put(slice));
    TRY(shelf.Put(Step{moment, sample::kFirstDay + 2 * kDay, from + kDay, sample::Tables().at(day / 2)}));
  }
  return shelf.Expire(sample::kFirstDay + kDay);
}

// A day is read before three columns are rewritten, and one after. The first column is kept and then
// converted, the second is kept, and the third awaits its decision.
Result<> MakeRewritten(const Path& directory) {
  const auto lock = TRY(LockToWrite(directory));
  Shelf shelf = TRY(Shelf::Open({directory, directory / "heads"}, "readings"));
  TRY(shelf.Begin(sample::Readings()));
  const std::vector<parquet::Field> fields = sample::Fields();
  for (int day = 0; day < 2; ++day) {
    const Micros from = sample::kFirstDay + day * kDay;
    const Moment moment{1, 0x1000U + day, from + kDay};
    const TableIdentity table = sample::AlteredTable(day == 1);
    std::vector<Rewrite> rewrites;
    for (uint32_t id = 2; day == 1 && id < table.columns.size(); ++id) {
      const TableColumn before = sample::AlteredTable(false).columns[id];
      const TableColumn& after = table.columns[id];
      rewrites.push_back({id, moment.time, {before.type, before.typmod}, {after.type, after.typmod}});
    }
    TRY(shelf.Put(table, rewrites));
    const auto draft = TRY(shelf.files().Begin(fields, {0, 1}));
    for (int64_t row = 0; row < 3; ++row) TRY(draft->Add(sample::Row(from, row)));
    RowFile file = TRY(draft->Finish());
    file.table = table.oid;
    file.rewrites = shelf.list().rewrites().size();
    TRY(shelf.Put(Slice{from, from + kDay, true, moment, "3:0", "", {file}}));
    TRY(shelf.Put(Step{moment, from + kDay, from + kDay, table}));
  }
  TRY(shelf.Decide(0, ""));
  TRY(shelf.Decide(1, ""));
  return shelf.Decide(0, "old * length('é') * 1000");
}

// What 0.6.1 has added to the list.
Result<> MakeRevised(const Path& directory) {
  const auto lock = TRY(LockToWrite(directory));
  Shelf shelf = TRY(Shelf::Open({directory, directory / "heads"}, "readings"));
  TRY(shelf.Begin(sample::Readings()));
  const std::vector<parquet::Field> fields = sample::Fields();
  const Moment moment{1, 0x1000, sample::kFirstDay + 4 * kDay, 0xABC, 750, sample::kFirstDay, "period-1"};
  for (int day = 0; day < 2; ++day) {
    const Micros from = sample::kFirstDay + day * kDay;
    Slice slice{from, from + kDay, true, moment, day == 0 ? "0:0" : "1:7", day == 0 ? "" : "rows vanish"};
    slice.dropped = day == 0;
    for (int64_t rows = 1; const auto [role, age, recurs] : sample::RevisedFiles(day)) {
      const auto draft = TRY(shelf.files().Begin(fields, {0, 1}));
      for (int64_t row = 0; row < rows; ++row) TRY(draft->Add(sample::Row(from, row)));
      RowFile& file = slice.files.emplace_back(TRY(draft->Finish()));
      std::tie(file.role, file.age, file.recurs) = std::tie(role, age, recurs);
      ++rows;
    }
    TRY(shelf.Put(slice));
  }
  TRY(shelf.Put(sample::kStart));
  return shelf.Put(Step{moment, sample::kFirstDay + 2 * kDay, moment.time});
}

}  // namespace
}  // namespace pgdiode::history

int main(int argc, char** argv) {
  using namespace pgdiode;
  const std::map<std::string_view, Result<> (*)(const Path&)> makers{
      {"", history::Make}, {"--rewritten", history::MakeRewritten}, {"--revised", history::MakeRevised}};
  const auto maker = makers.find(argc == 3 ? argv[2] : "");
  if (argc < 2 || argc > 3 || maker == makers.end() || RealDisk().Exists(argv[1])) {
    fmt::print(stderr, "usage: make_history_fixture NEW_FILE [--rewritten|--revised]\n");
    return 2;
  }
  const Path work = std::string(argv[1]) + ".work";
  const Path records = work / history::kRecords / "readings";
  CHECK(maker->second(work));
  const std::vector<std::string> names = RealDisk().List(records).value();
  Bytes bytes;
  for (const std::string& name : names) {
    if (name == HistoryIndex::kFileName) continue;
    ByteWriter(bytes).Text(name);
    ByteWriter(bytes).Text(RealDisk().ReadFile(records / name).value());
  }
  CHECK(RealDisk().ReplaceFile(argv[1], AsText(bytes)));
  remove_all(work);
  return 0;
}
