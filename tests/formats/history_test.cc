#include <gmock/gmock.h>

#include "lake/parquet/file_reader.h"
#include "tests/formats/fixture_set.h"
#include "tests/formats/history_sample.h"

namespace pgdiode::history {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

void ExpectSampleRows(const Path& path, Micros day, int64_t rows) {
  parquet::FileReader reader = parquet::FileReader::Open(RealDisk(), path).value();
  EXPECT_TRUE(std::ranges::equal(reader.footer().fields, sample::Fields()));
  ASSERT_EQ(reader.footer().rows, rows);
  const std::vector<parquet::Column> columns = reader.ReadGroup(0).value();
  for (int64_t row = 0; row < rows; ++row) {
    for (size_t column = 0; column < columns.size(); ++column)
      ASSERT_EQ(columns[column][row], sample::Row(day, row)[column]) << row << " " << column;
  }
}

Config Unpack(const char* fixture) {
  const Path scratch = EmptyDirectory();
  Config config{scratch / "history", scratch / "heads"};
  const auto lock = LockToWrite(config.directory).value();
  const Path records = config.directory / kRecords / "readings";
  create_directory(records);
  const std::string packed = RealDisk().ReadFile(Path(PGDIODE_FIXTURES) / fixture).value();
  for (ByteReader in(AsBytes(packed)); in.ok() && !in.rest().empty();) {
    const std::string name(AsText(in.Sized()));
    EXPECT_TRUE(RealDisk().ReplaceFile(records / name, AsText(in.Sized())));
  }
  return config;
}

TEST(HistoryFormat, Version1OpensWhole) {
  const Config config = Unpack("version-1.history");
  const Shelf shelf = Shelf::Open(config, "readings").value();
  const List& list = shelf.list();
  EXPECT_TRUE(list.CheckFits(sample::Readings()));
  EXPECT_THAT(Verify(config.directory, "readings", list, [](uint64_t) {}), ElementsAre());
  EXPECT_TRUE(HasIndexOf(config.directory, "readings", list));

  const Micros second = sample::kFirstDay + kDay;
  EXPECT_EQ(list.expired_until(), second);
  EXPECT_EQ(list.step(),
            (Step{{1, 0x1002, second + 2 * kDay}, second + kDay, second + 2 * kDay, sample::Tables()[1]}));
  ASSERT_EQ(list.slices().size(), 2);
  const Slice& disputed = list.slices().at(second);
  EXPECT_TRUE(disputed.closed && disputed.AwaitsOperator() && !list.slices().at(second + kDay).closed);
  ASSERT_EQ(disputed.files.size(), 6);
  for (int role = 0; const RowFile& file : disputed.files) {
    EXPECT_EQ(std::pair(static_cast<int>(file.role), file.table), std::pair(role, sample::Tables()[0].oid));
    ExpectSampleRows(shelf.files().PathOf(file.sha256), second, role == 0 ? sample::kRows : role);
    ++role;
  }
  ExpectSampleRows(config.directory / "readings/2024-10-06.parquet", second + kDay, sample::kRows);

  // The new table's last column may be the old one's under another name.
  std::vector<std::tuple<std::string, uint32_t, Older>> columns;
  for (const auto& known : list.columns())
    columns.emplace_back(known.column.name, known.id, known.column.older);
  EXPECT_THAT(columns,
              ElementsAre(FieldsAre("tag", 0, Older::kNull), FieldsAre("ts", 1, Older::kNull),
                          FieldsAre("quality", 2, Older::kValue), FieldsAre("ts", 1, Older::kNull),
                          FieldsAre("tag", 0, Older::kNull), FieldsAre("grade", 5, Older::kUnknown)));
}

TEST(HistoryFormat, RewritesAndTheirDecisionsOpen) {
  const Config config = Unpack("rewritten.history");
  const Shelf shelf = Shelf::Open(config, "readings").value();
  const List& list = shelf.list();
  EXPECT_THAT(Verify(config.directory, "readings", list, [](uint64_t) {}), ElementsAre());
  EXPECT_TRUE(HasIndexOf(config.directory, "readings", list));
  EXPECT_EQ(list.table(), sample::AlteredTable(true));

  const Micros seen = sample::kFirstDay + 2 * kDay;
  ASSERT_THAT(list.rewrites(),
              ElementsAre(FieldsAre(2, seen, FieldsAre(1700, 393'222), FieldsAre(1700, 786'439),
                                    "old * length('é') * 1000"),
                          FieldsAre(3, seen, FieldsAre(700, -1), FieldsAre(701, -1), ""),
                          FieldsAre(4, seen, FieldsAre(701, -1), FieldsAre(701, -1), std::nullopt)));
  EXPECT_THAT(list.UnsettledRewrites(), ElementsAre(2));
  const TableColumn& undecided = list.ColumnOf(list.rewrites()[2])->column;
  EXPECT_EQ(undecided, sample::AlteredTable(true).columns[4]);
  EXPECT_EQ(list.slices().at(sample::kFirstDay).files.at(0).rewrites, 0);
  EXPECT_EQ(list.slices().at(sample::kFirstDay + kDay).files.at(0).rewrites, 3);
}

TEST(HistoryFormat, TheStartAndRevisedDaysOpen) {
  const Config config = Unpack("revised.history");
  const Shelf shelf = Shelf::Open(config, "readings").value();
  const List& list = shelf.list();
  EXPECT_THAT(Verify(config.directory, "readings", list, [](uint64_t) {}), ElementsAre());
  EXPECT_EQ(list.start(), sample::kStart);
  EXPECT_EQ(list.FindRecurringRemovals().last_days.begin()->first, 3);
  for (int day = 0; day < 2; ++day) {
    const Slice& slice = list.slices().at(sample::kFirstDay + day * kDay);
    EXPECT_THAT(std::tie(slice.dropped, slice.moment.run, slice.moment.period_name),
                FieldsAre(day == 0, 0xABC, "period-1"));
    ASSERT_EQ(slice.files.size(), sample::RevisedFiles(day).size());
    for (int64_t rows = 1; const auto [role, age, recurs] : sample::RevisedFiles(day)) {
      const RowFile& file = slice.files[rows - 1];
      EXPECT_THAT(std::tie(file.role, file.age, file.recurs), FieldsAre(role, age, recurs));
      ExpectSampleRows(shelf.files().PathOf(file.sha256), slice.from, rows++);
    }
  }
}

}  // namespace
}  // namespace pgdiode::history
