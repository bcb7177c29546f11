// Writes tests/formats/version-N.history: the list and the files of a small history, each as its name and its
// content, both sized.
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

}  // namespace
}  // namespace pgdiode::history

int main(int argc, char** argv) {
  using namespace pgdiode;
  if (argc != 2 || RealDisk().Exists(argv[1])) {
    fmt::print(stderr, "usage: make_history_fixture NEW_FILE\n");
    return 2;
  }
  const Path work = std::string(argv[1]) + ".work";
  const Path records = work / history::kRecords / "readings";
  CHECK(history::Make(work));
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
