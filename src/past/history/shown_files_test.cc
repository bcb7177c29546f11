#include <gmock/gmock.h>

#include "lake/parquet/file_reader.h"
#include "past/history/showing.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode::history {
namespace {

using parquet::Type;
using parquet::Value;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kNumeric = 1700;
constexpr int32_t Typmod(int32_t precision, int32_t scale) { return (precision << 16 | (scale & 0x7ff)) + 4; }

class ShownFilesTest : public ::testing::Test {
 protected:
  ShownFilesTest() { CHECK(shelf->Begin({"readings", "readings", "ts", {}, 1000, 7 * kDay})); }

  // It lists the day as 0.6.0 did, without examining its file.
  Slice ListAsBefore(const std::vector<parquet::Field>& fields, const std::vector<Value>& row) {
    const auto draft = shelf->files().Begin(fields, {}).value();
    CHECK(draft->Add(row));
    Slice slice{.from = kDay, .to = 2 * kDay, .files = {draft->Finish().value()}};
    List list = shelf->list();
    const Path path = ListPath(config.directory, "readings");
    CHECK(RealDisk().ReplaceFile(path, RealDisk().ReadFile(path).value() + list.Put(slice)));
    shelf = Shelf::Open(config, "readings");
    return slice;
  }
  void Mend() {
    std::optional<PlantTable> no_table;
    shelf->set_money_digits(3);
    CHECK(ShowAll(*shelf, no_table, [](uint64_t, uint64_t) {}, {}));
    EXPECT_THAT(Verify(config.directory, "readings", shelf->list(), [](uint64_t) {}), IsEmpty());
  }

  ScratchDirectory scratch;
  const Config config{scratch.path() / "history", scratch.path() / "heads"};
  const Path visible = config.directory / "readings/1970-01-02.parquet";
  const std::shared_ptr<File> lock = LockToWrite(config.directory).value();
  Result<Shelf> shelf = Shelf::Open(config, "readings");
};

TEST_F(ShownFilesTest, TheNumbersThatAnEarlierReleaseShowedAsTextAreMended) {
  ListAsBefore({{"plain", 1, Type::kText, 0, 0, kNumeric},
                {"plain_exact", 2, Type::kText, 0, 0, kNumeric, Typmod(6, 2)},
                {"hundreds", 3, Type::kText, 0, 0, kNumeric, Typmod(5, -2)},
                {"tiny", 4, Type::kText, 0, 0, kNumeric, Typmod(2, 4)},
                {"key", 5, Type::kText, 0, 0, 700},
                {"price", 6, Type::kText, 0, 0, 790},
                {"until", 7, Type::kDate, 0, 0, 1082}},
               {Value::Of("106.50"), Value::Of("NaN"), Value::Of("-1200"), Value::Of("0.0012"),
                Value::Of("0.1"), Value::Of("(1.234,500 KD)"), Value::Of(INT32_MAX)});
  Mend();
  parquet::FileReader reader = parquet::FileReader::Open(RealDisk(), visible).value();
  std::vector<std::tuple<std::string_view, Type, int32_t, Value>> shown;
  const std::vector<parquet::Column> columns = reader.ReadGroup(0).value();
  for (size_t at = 0; const parquet::Column& column : columns) {
    const parquet::Field& field = reader.footer().fields[at++];
    shown.emplace_back(field.name, field.type, field.scale, column[0]);
  }
  EXPECT_THAT(shown,
              ElementsAre(std::tuple("plain", Type::kDouble, 0, Value::Of(std::bit_cast<int64_t>(106.5))),
                          std::tuple("plain_exact", Type::kDecimal, 2, Value()),
                          std::tuple("hundreds", Type::kDecimal, 0, Value::Of(-1200)),
                          std::tuple("tiny", Type::kDecimal, 4, Value::Of(12)),
                          std::tuple("key", Type::kFloat, 0, Value::Of(std::bit_cast<int32_t>(0.1F))),
                          std::tuple("price", Type::kDouble, 0, Value::Of(std::bit_cast<int64_t>(-1234.5))),
                          std::tuple("until", Type::kDate, 0, Value::Of(2'932'896)),
                          std::tuple("plain_exact_", Type::kText, 0, Value::Of("106.50")),
                          std::tuple("price_exact", Type::kText, 0, Value::Of("(1.234,500 KD)"))));
}

TEST_F(ShownFilesTest, AFileThatMisleadsNobodyTakesNoMoreRoom) {
  const RowFile file = ListAsBefore({{"note", 1, Type::kText, 0, 0, 25}}, {Value::Of("106.5")}).files[0];
  Mend();
  EXPECT_TRUE(equivalent(visible, shelf->files().PathOf(file.sha256)));
  EXPECT_EQ(shelf->list().bytes(), file.bytes);
}

TEST_F(ShownFilesTest, ACopyIsMadeAgainIfItIsLostAndGoesWithItsDay) {
  Slice slice = ListAsBefore({{"plain", 1, Type::kText, 0, 0, kNumeric}}, {Value::Of("1")});
  Mend();
  const Path copy = shelf->files().PathOf(shelf->list().ShownFor(slice.files[0])->sha256);
  ASSERT_TRUE(RealDisk().Remove(copy));
  Mend();
  EXPECT_TRUE(equivalent(visible, copy));
  slice.dispute = "it is in doubt";
  ASSERT_TRUE(shelf->Put(slice));
  EXPECT_FALSE(exists(visible));
  ASSERT_TRUE(shelf->Expire(slice.to));
  EXPECT_FALSE(exists(copy));
}

}  // namespace
}  // namespace pgdiode::history
