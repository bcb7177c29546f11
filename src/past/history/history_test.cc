#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <fstream>

#include "past/history/revision.h"
#include "past/history/shelf.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode::history {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Purpose = Reading::Purpose;
using Role = RowFile::Role;

constexpr int64_t kToday = 20'000;
Micros Day(double number) { return static_cast<Micros>((kToday + number) * kDay); }
int64_t Part(int day, int hour = 0) { return (kToday + day) * kParts + hour; }

const Series& Readings() {
  static const Series series{"readings", "readings", "ts", {"tag"}, 1000, 7 * kDay};
  return series;
}

// As a keeper leaves it at noon of day 0.
List Begun() {
  List list;
  list.Begin(Readings());
  list.Put(StepPlan(Readings(), list, {1, 100, Day(0.5)}, false).step());
  return list;
}

VaultSpan Span(uint32_t period, double from, double to, Lsn to_lsn) {
  return {period, ToTime(Day(from)), ToTime(Day(to)), 0, to_lsn};
}

// Each as its first hour after day 0 began, and its purpose.
auto Planned(const List& list, double at, const Census& census, bool breaks_off = false) {
  std::vector<std::tuple<int64_t, Purpose, bool>> planned;
  for (const Reading& reading : StepPlan(Readings(), list, {1, 200, Day(at)}, breaks_off).Readings(census))
    planned.emplace_back((reading.from - Day(0)) / (kDay / kParts), reading.purpose, reading.unseen);
  return planned;
}

TEST(ScheduleTest, ADayIsClosedTwoDaysBeforeThePlantMayRemoveItsFirstRow) {
  const List list = Begun();
  EXPECT_EQ(list.step().value_or(Step()).closed_until, Day(-4));
  EXPECT_THAT(Planned(list, 1, {{Part(-4), {5}}, {Part(0), {5}}}),
              ElementsAre(std::tuple(-96, Purpose::kClose, false), std::tuple(0, Purpose::kDraft, false)));
}

TEST(ScheduleTest, TheLastDraftIsCountedAgainADayLater) {
  EXPECT_THAT(
      StepPlan(Readings(), Begun(), {1, 200, Day(1)}, false).Ranges(),
      ElementsAre(std::pair(0, Day(-3)), std::pair(Day(-1), Day(1)), std::pair(Day(3), kYear2100 + kDay)));
}

TEST(ScheduleTest, OnlyClosedDaysWhoseRowsHaveChangedAreReadAgain) {
  List list = Begun();
  list.Put(Slice{Day(-6), Day(-5), true, {}, Tally{5, 7}.Text()});
  list.Put(Slice{Day(-5), Day(-4), true, {}, Tally{5, 7}.Text()});
  EXPECT_THAT(Planned(list, 1, {{0, {1}}, {Part(-6), {5, 7}}, {Part(-5), {5, 8}}}),
              ElementsAre(std::tuple(-Part(0), Purpose::kLateRows, false),
                          std::tuple(-120, Purpose::kLateRows, false)));
}

TEST(ScheduleTest, ABusyDayIsCutIntoHoursAndStaysSo) {
  List list = Begun();
  EXPECT_THAT(Planned(list, 1, {{Part(0, 3), {kBusyRows}}, {Part(0, 9), {1}}}),
              ElementsAre(std::tuple(3, Purpose::kDraft, false), std::tuple(9, Purpose::kDraft, false)));
  list.Put(Slice{StartOfPart(Part(-4, 3), kDay), StartOfPart(Part(-4, 4), kDay)});
  EXPECT_THAT(Planned(list, 1, {{Part(-4, 9), {1}}}),
              ElementsAre(std::tuple(-93, Purpose::kClose, false), std::tuple(-87, Purpose::kClose, false)));
}

TEST(ScheduleTest, DaysThatThePlantMayHaveRemovedDuringAGapAreUnseen) {
  EXPECT_THAT(Planned(Begun(), 8.5, {{Part(2), {5}}}),
              ElementsAre(std::tuple(0, Purpose::kClose, true), std::tuple(24, Purpose::kClose, true),
                          std::tuple(48, Purpose::kClose, false)));
}

TEST(ScheduleTest, TheLastMomentBeforeABreakIsReadAndClosesNothing) {
  List list = Begun();
  const std::vector spans{Span(1, -1, 0.8, 150), Span(2, 3.2, 4.5, 900)};
  EXPECT_EQ(NextVisit(list, spans, Day(5)), (Visit{1, Day(0.8), 150}));
  EXPECT_THAT(Planned(list, 0.8, {{Part(0), {5}}}, true), ElementsAre(std::tuple(0, Purpose::kDraft, false)));
  list.Put(StepPlan(Readings(), list, {1, 150, Day(0.8)}, true).step());
  EXPECT_EQ(NextVisit(list, spans, Day(5)), (Visit{2, Day(3.2)}));
  list.Put(StepPlan(Readings(), list, {2, 800, Day(3.2)}, false).step());
  EXPECT_EQ(NextVisit(list, spans, Day(5)), (Visit{2, Day(4)}));
}

TEST(ScheduleTest, NothingIsDueUntilBothTheVaultAndThisMachinesClockHaveReachedIt) {
  EXPECT_FALSE(NextVisit(Begun(), {Span(1, -1, 0.9, 150)}, Day(5)));
  EXPECT_FALSE(NextVisit(Begun(), {Span(1, -1, 400, 150)}, Day(0.9)));
  EXPECT_EQ(NextVisit(Begun(), {Span(1, -1, 400, 150)}, Day(1.1)), (Visit{1, Day(1)}));
}

TEST(ScheduleTest, ItGoesOnInAVaultThatWasBegunAgain) {
  List list = Begun();
  list.Put(StepPlan(Readings(), list, {3, 150, Day(1)}, false).step());
  EXPECT_EQ(NextVisit(list, {Span(1, 1.5, 2.5, 900)}, Day(5)), (Visit{1, Day(2)}));
}

TEST(ListTest, EveryChangedByteIsNoticedAndATornLineIsNot) {
  List list;
  std::string text = list.Begin(Readings());
  text += list.Put(Slice{
      Day(0), Day(1), true, {1, 2, 3}, "4:5", "why", {{Role::kLate, std::string(64, 'a'), 1, 2, 3, {0}}}});
  EXPECT_EQ(List::Parse(text).value().slices(), list.slices());
  for (size_t at = 0; at + 1 < text.size(); ++at) {
    std::string changed = text;
    changed[at] ^= 1;
    EXPECT_FALSE(List::Parse(changed)) << at;
    EXPECT_THAT(List::Parse(text.substr(0, at + 1)).value().slices(), IsEmpty());
  }
}

using Key = std::pair<int64_t, int64_t>;  // A tag and a time.

class ShelfTest : public ::testing::Test {
 protected:
  ShelfTest() { CHECK(shelf->Begin(Readings())); }

  RowFile Write(std::vector<Key> keys) const {
    std::ranges::sort(keys);
    const auto draft =
        shelf->files()
            .Begin({{"tag", 1, parquet::Type::kInt64}, {"ts", 2, parquet::Type::kInt64}}, {0, 1})
            .value();
    for (const auto& [tag, time] : keys)
      CHECK(draft->Add(std::array{parquet::Value::Of(tag), parquet::Value::Of(time)}));
    return draft->Finish().value();
  }
  static std::vector<Key> Rows(int64_t first, int64_t end) {
    std::vector<Key> keys;
    for (int64_t time = first; time < end; ++time) keys.emplace_back(time % 7, time);
    return keys;
  }
  const Slice& Read(Purpose purpose, const std::vector<Key>& keys, uint32_t period = 1,
                    bool older_rows = true) {
    const Circumstances circumstances{{period}, false, [=] { return Result<bool>(older_rows); }};
    return Put(Revise(slice, {slice.from, slice.to, purpose}, Write(keys), circumstances, shelf->files(), {})
                   .value());
  }
  const Slice& Put(Slice next) {
    CHECK(shelf->Put(slice = std::move(next)));
    EXPECT_THAT(Faults(), IsEmpty());
    return slice;
  }
  std::vector<std::string> Faults() const {
    return Verify(config.directory, "readings", shelf->list(), [](uint64_t) {});
  }

  ScratchDirectory scratch;
  const Config config{scratch.path() / "history", scratch.path() / "heads"};
  const std::shared_ptr<File> lock = LockToWrite(config.directory).value();
  Result<Shelf> shelf = Shelf::Open(config, "readings");
  Slice slice{Day(0), Day(1)};
};

TEST_F(ShelfTest, AFewDeletedRowsAreACorrectionAndStayAmongTheRecords) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_EQ(Read(Purpose::kClose, Rows(20, 2100)).dispute, "");
  EXPECT_EQ(slice.VisibleRows(), 2080);
  EXPECT_EQ(slice.Rows(Role::kReplaced), 20);
  EXPECT_EQ(RealDisk().List(config.directory / kRecords / "readings").value().size(),
            4);  // With the list and its index.
}

TEST_F(ShelfTest, MoreAreADisputeAndStayInSight) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_THAT(Read(Purpose::kClose, Rows(21, 2100)).dispute, HasSubstr("21 of its 2000 rows"));
  EXPECT_EQ(slice.VisibleRows(), 2100);
  EXPECT_EQ(Put(Settle(slice, false)).VisibleRows(), 2079);
  EXPECT_FALSE(Read(Purpose::kLateRows, Rows(0, 2100)).AwaitsOperator());
}

TEST_F(ShelfTest, SoAreThePlantsOldestRows) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_THAT(Read(Purpose::kClose, Rows(1, 2000), 1, false).dispute, HasSubstr("early retention"));
}

TEST_F(ShelfTest, SoIsAnyRowAcrossAFork) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_THAT(Read(Purpose::kClose, Rows(0, 1999), 2).dispute, HasSubstr("fork"));
}

TEST_F(ShelfTest, LateRowsWaitOutOfSightAndOutlastThePlantsOwn) {
  Read(Purpose::kClose, Rows(0, 100));
  EXPECT_FALSE(Read(Purpose::kLateRows, Rows(50, 100)).AwaitsOperator());
  EXPECT_EQ(Read(Purpose::kLateRows, Rows(60, 103)).Rows(Role::kLate), 3);
  EXPECT_EQ(Read(Purpose::kLateRows, Rows(102, 105)).Rows(Role::kLate), 5);
  EXPECT_EQ(slice.VisibleRows(), 100);
  EXPECT_EQ(Put(Settle(slice, true)).VisibleRows(), 105);
}

TEST_F(ShelfTest, RowsWithTheSameKeysAreToldApartByTheirValues) {
  const auto write = [&](const std::vector<Key>& rows) {
    const std::vector<parquet::Field> fields{{"value", 1, parquet::Type::kInt64},
                                             {"ts", 2, parquet::Type::kInt64}};
    const auto draft = shelf->files().Begin(fields, {1}).value();
    for (const auto& [value, time] : rows)
      CHECK(draft->Add(std::array{parquet::Value::Of(value), parquet::Value::Of(time)}));
    return draft->Finish().value();
  };
  const RowFile all = write({{1, 1}, {5, 2}, {6, 2}, {7, 2}, {5, 2}, {8, 3}, {9, 4}});
  const RowFile taken = write({{0, 0}, {2, 1}, {7, 2}, {5, 2}, {9, 4}, {3, 4}});
  EXPECT_EQ(shelf->files().Subtract(all, taken, {}).value().file, write({{6, 2}, {5, 2}, {8, 3}}));
}

RC_GTEST_FIXTURE_PROP(ShelfTest, AnOperatorWhoKeepsAllHasEachRowOnceButForCorrections, (uint8_t drafts)) {
  std::set<Key> ever;
  for (int step = 0; step < 5; ++step) {
    const auto first = *rc::gen::inRange(0, 60);
    const std::vector<Key> keys = Rows(first, first + *rc::gen::inRange(0, 60));
    ever.insert(keys.begin(), keys.end());
    // Each is of another period, so none is a correction.
    Read(step < drafts % 4    ? Purpose::kDraft
         : step == drafts % 4 ? Purpose::kClose
                              : Purpose::kLateRows,
         keys, step + 1);
    if (*rc::gen::arbitrary<bool>()) Put(Settle(slice, true));
  }
  Put(Settle(slice, true));
  uint64_t digest = 0;
  for (const RowFile& file : slice.files) digest += file.visible() ? file.digest : 0;
  RC_ASSERT(slice.VisibleRows() == ever.size());
  RC_ASSERT(digest == Write({ever.begin(), ever.end()}).digest);
}

TEST_F(ShelfTest, ItsNextOpeningFinishesWhatACrashCutShort) {
  const RowFile draft = Read(Purpose::kDraft, Rows(0, 100)).files[0];
  slice.files = {Write(Rows(0, 101))};
  List list = shelf->list();
  std::ofstream(ListPath(config.directory, "readings"), std::ios::app)
      << list.Put(slice) << R"({"hash":"torn)";
  shelf = Shelf::Open(config, "readings");
  EXPECT_THAT(Faults(), IsEmpty());
  EXPECT_FALSE(RealDisk().Exists(shelf->files().PathOf(draft.sha256)));
  ASSERT_TRUE(shelf->Expire(Day(1)));
  EXPECT_EQ(ReadList(config.directory, "readings").value().expired_until(), Day(1));
  EXPECT_THAT(RealDisk().List(config.directory / "readings").value(), IsEmpty());
}

TEST_F(ShelfTest, AListThatWentBackIsRefused) {
  const uint64_t size = shelf->list().size();
  Read(Purpose::kDraft, Rows(0, 100));
  std::filesystem::resize_file(ListPath(config.directory, "readings"), size);
  EXPECT_THAT(Shelf::Open(config, "readings").error().message, HasSubstr("older than this mirror has known"));
}

}  // namespace
}  // namespace pgdiode::history
