#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <fstream>

#include "past/history/revision.h"
#include "past/history/start.h"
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
  Days changed;
  for (const auto& part : census) changed.insert(part.first / kParts);
  for (const Reading& reading :
       StepPlan(Readings(), list, {1, 200, Day(at)}, breaks_off, changed).Readings(census))
    planned.emplace_back((reading.from - Day(0)) / (kDay / kParts), reading.purpose, reading.unseen);
  return planned;
}

TEST(ScheduleTest, ADayIsClosedTwoDaysBeforeThePlantMayRemoveItsFirstRow) {
  const List list = Begun();
  EXPECT_EQ(list.step().value_or(Step()).closed_until, Day(-4));
  EXPECT_THAT(Planned(list, 1, {{Part(-4), {5}}, {Part(0), {5}}}),
              ElementsAre(std::tuple(-96, Purpose::kClose, false), std::tuple(0, Purpose::kDraft, false)));
}

TEST(ScheduleTest, OnlyTheDaysThatCloseOrHaveChangedAreCounted) {
  const List list = Begun();
  const StepPlan plan(Readings(), list, {1, 200, Day(1)}, false, Days{kToday - 300, kToday - 3, kToday + 2});
  EXPECT_THAT(plan.ranges(), ElementsAre(std::pair(Day(-300), Day(-299)), std::pair(Day(-4), Day(-2)),
                                         std::pair(Day(2), Day(3))));
}

TEST(ScheduleTest, AFirstStepThatWasInterruptedGoesOnAtItsMoment) {
  List list;
  list.Begin(Readings());
  list.Put(Slice{Day(-7), Day(-6), true, {1, 100, Day(0.5)}});
  EXPECT_EQ(NextVisit(list, {Span(1, -1, 9, 900)}, Day(10)), (Visit{1, Day(0.5)}));
  EXPECT_EQ(NextVisit(list, {Span(1, 2, 9, 900)}, Day(10)), (Visit{1, Day(9)}));
}

TEST(ScheduleTest, AMidnightThatWasPassedOverIsNotDueAgain) {
  List list = Begun();
  list.Put(StepPlan(Readings(), list, {1, 150, Day(1.8)}, true).step());
  EXPECT_EQ(NextVisit(list, {Span(1, -1, 1.8, 150), Span(2, 3.2, 4.5, 900)}, Day(5)), (Visit{2, Day(3.2)}));
}

TEST(ScheduleTest, OnlyClosedDaysWhoseRowsHaveChangedAreReadAgain) {
  List list = Begun();
  list.Put(Slice{Day(-6), Day(-5), true, {}, Tally{5, 7}.Text()});
  list.Put(Slice{Day(-5), Day(-4), true, {}, Tally{5, 7}.Text()});
  EXPECT_THAT(
      Planned(list, 1, {{0, {1}}, {Part(-6), {5, 7}}, {Part(-5), {5, 8}}}),
      ElementsAre(std::tuple(-Part(0), Purpose::kRevise, false), std::tuple(-120, Purpose::kRevise, false)));
}

TEST(ScheduleTest, ABusyDayIsCutIntoHoursAndStaysSo) {
  List list = Begun();
  EXPECT_THAT(Planned(list, 1, {{Part(0, 3), {kBusyRows}}, {Part(0, 9), {1}}}),
              ElementsAre(std::tuple(3, Purpose::kDraft, false), std::tuple(9, Purpose::kDraft, false)));
  list.Put(Slice{StartOfPart(Part(-4, 3), kDay), StartOfPart(Part(-4, 4), kDay), false, {}, Tally().Text()});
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

TEST(OutlineTest, ASiblingsTablesAreForgottenOnlyOnceAllHaveAnswered) {
  const auto keeping = [](const char* table) {
    return Outlines{{"any", {.database = "plant", .table = table}}};
  };
  const std::string both = TablesOfSiblings("plant", {keeping("a"), keeping("s.b")}, "");
  EXPECT_TRUE(both.ends_with("\na\ns.b\n"));
  EXPECT_EQ(TablesOfSiblings("plant", {keeping("a"), std::nullopt}, both), both);
  EXPECT_EQ(TablesOfSiblings("plant", {keeping("a"), std::nullopt}, "damaged"), "damaged");
  EXPECT_TRUE(TablesOfSiblings("plant", {keeping("a"), Outlines()}, both).ends_with("\na\n"));
  EXPECT_EQ(TablesOfSiblings("other", {keeping("a")}, "damaged"), TablesOfSiblings("other", {}, ""));
}

TEST(ListTest, AnAttnumCountsOnlyWithinOneUnbrokenHistory) {
  const auto table = [](const char* second, const char* third) {
    return TableIdentity{16'400, {1}, {"ts"}, {{1, "ts"}, {2, second}, {3, third}}};
  };
  List list;
  list.Begin(Readings());
  // As 0.6.0 listed a rename, and then a move by pg_dump.
  list.Put(Step{{1, 100}, 0, 0, table("kv", "amps")});
  list.Put(Step{{1, 200}, 0, 0, table("volts", "amps")});
  list.Put(table("volts", "watts"), {});
  list.Put(Step{{2, 50}, 0, 0, table("volts", "watts")});
  EXPECT_THAT(list.renamed_at_a_break(), ElementsAre(2));
  EXPECT_EQ(list.GenerationOf(16'400, {2, 60}), 16'400);

  TableIdentity moved = table("watts", "volts");
  moved.seen = {3, 60};
  moved.generation = list.GenerationOf(moved.oid, moved.seen);
  list.Put(Step{moved.seen, 0, 0, moved});
  ASSERT_EQ(list.columns().size(), 6);
  EXPECT_EQ(std::pair(list.columns()[4].id, list.columns()[5].id), std::pair(2U, 1U));
  EXPECT_THAT(list.renamed_at_a_break(), ElementsAre(2));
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

// A tag, a time within the day, and a value.
using Sample = std::array<int64_t, 3>;
using Samples = std::vector<Sample>;

Samples Rows(int64_t first, int64_t end) {
  Samples rows;
  for (int64_t time = first; time < end; ++time) rows.push_back({time % 7, time, time});
  return rows;
}

Samples Without(Samples rows, const std::function<bool(const Sample&)>& gone) {
  std::erase_if(rows, gone);
  return rows;
}

Samples WithoutTimes(const Samples& rows, int64_t first, int64_t end) {
  return Without(rows, [&](const Sample& row) { return row[1] >= first && row[1] < end; });
}

class ShelfTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kTable = 16'400;

  ShelfTest() {
    CHECK(shelf->Begin(Readings()));
    CHECK(shelf->Put({kTable, {1, 2}, {"tag", "ts"}, {{1, "tag"}, {2, "ts"}, {3, "value"}}}, {}));
  }

  RowFile Write(Samples rows, int day = 0) const {
    using parquet::Value;
    const auto spelt = [&](const Sample& row) {
      return tag_type == 0 ? "" : fmt::format("{:{}}", std::to_string(row[0]), tag_type == kChar ? 8 : 1);
    };
    std::ranges::sort(rows, {}, [&](const Sample& row) { return std::pair(spelt(row), row); });
    const auto draft =
        shelf->files()
            .Begin({{"tag", 1, tag_type == 0 ? parquet::Type::kInt64 : parquet::Type::kText, 0, 0, tag_type},
                    {"ts", 2, parquet::Type::kInt64},
                    {"value", 3, parquet::Type::kInt64}},
                   {0, 1})
            .value();
    for (const Sample& row : rows) {
      const std::string tag = spelt(row);
      CHECK(draft->Add(std::array{tag.empty() ? Value::Of(row[0]) : Value::Of(tag),
                                  Value::Of(Day(day) + row[1]), Value::Of(row[2])}));
    }
    RowFile file = draft->Finish().value();
    file.table = kTable;
    return file;
  }
  Reviser::Circumstances Now() {
    return {{period, 0, Day(today)},
            Readings().plant_keeps,
            false,
            [this](const Reading& reading) -> Result<RowFile> {
              const auto day = static_cast<int>(reading.from / kDay - kToday);
              return Write(plant[day], day);
            }};
  }
  // As a step does that finds those rows on the plant.
  const Slice& Read(Purpose purpose, const Samples& rows, int day = 0) {
    plant[day] = rows;
    CHECK(Reviser(*shelf, Now(), {})
              .TakeIn({Day(day), Day(day + 1), purpose, {rows.size()}}, Write(rows, day)));
    return slice = At(day);
  }
  std::vector<uint32_t> Rewritten(const Samples& rows, int day = 0) {
    std::vector<uint32_t> ids;
    std::ranges::transform(
        Reviser(*shelf, Now(), {}).FindRewritten({Day(day), Day(day + 1)}, Write(rows, day)).value(),
        std::back_inserter(ids), &Reviser::Rewritten::id);
    return ids;
  }
  const Slice& At(int day) const { return shelf->list().slices().at(Day(day)); }
  const Slice& Put(Slice next) {
    CHECK(shelf->Put(slice = std::move(next)));
    EXPECT_THAT(Faults(), IsEmpty());
    return slice;
  }
  // Whether the rows that count are just these.
  bool Shows(const Samples& rows, int day = 0) const {
    uint64_t digest = 0;
    for (const RowFile& file : At(day).files) digest += file.visible() ? file.digest : 0;
    return !At(day).AwaitsOperator() && At(day).VisibleRows() == rows.size() &&
           digest == Write(rows, day).digest;
  }
  std::vector<std::string> Faults() const {
    return Verify(config.directory, "readings", shelf->list(), [](uint64_t) {});
  }

  static constexpr uint32_t kChar = 1042, kVarchar = 1043;
  ScratchDirectory scratch;
  const Config config{scratch.path() / "history", scratch.path() / "heads", "", {Readings()}};
  std::shared_ptr<File> lock = LockToWrite(config.directory).value();
  Result<Shelf> shelf = Shelf::Open(config, "readings");
  Slice slice{Day(0), Day(1)};
  std::map<int, Samples> plant;
  int today = 5;
  uint32_t period = 1;
  uint32_t tag_type = 0;
};

TEST_F(ShelfTest, AFewDeletedRowsAreACorrectionAndStayAmongTheRecords) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_EQ(Read(Purpose::kClose, WithoutTimes(Rows(0, 2100), 50, 70)).dispute, "");
  EXPECT_EQ(slice.VisibleRows(), 2080);
  EXPECT_EQ(slice.Rows(Role::kReplaced), 20);
  EXPECT_EQ(RealDisk().List(config.directory / kRecords / "readings").value().size(),
            4);  // With the list and its index.
}

TEST_F(ShelfTest, MoreAreADispute) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_THAT(Read(Purpose::kClose, WithoutTimes(Rows(0, 2100), 50, 71)).dispute,
              HasSubstr("21 of its 2000 rows"));
  EXPECT_EQ(slice.VisibleRows(), 2100);
  EXPECT_EQ(Put(Settle(slice, false)).VisibleRows(), 2079);
}

TEST_F(ShelfTest, SoAreThePlantsOldestRows) {
  Read(Purpose::kDraft, Rows(0, 2000));
  EXPECT_THAT(Read(Purpose::kClose, Rows(1, 2000)).dispute, HasSubstr("early retention"));
}

TEST_F(ShelfTest, SoIsAnyRowAcrossAFork) {
  Read(Purpose::kDraft, Rows(0, 2000));
  ++period;
  EXPECT_THAT(Read(Purpose::kClose, Rows(0, 1999)).dispute, HasSubstr("fork"));
}

TEST_F(ShelfTest, AClosedDayFollowsThePlantUntilItsRetention) {
  Read(Purpose::kClose, Rows(0, 100), -1);
  Read(Purpose::kClose, Rows(0, 100));
  today = 30;
  Samples rows = WithoutTimes(Rows(0, 103), 0, 1);
  rows[40][2] = -1;
  EXPECT_THAT(Read(Purpose::kRevise, rows).dispute, HasSubstr("by a correction or by its retention"));
  Put(Settle(slice, false));
  EXPECT_TRUE(Shows(rows));
  EXPECT_EQ(slice.Rows(Role::kReplaced), 1);
  EXPECT_EQ(slice.Rows(Role::kLeftOut), 1);

  EXPECT_TRUE(Read(Purpose::kRevise, {}, -1).dropped);
  const std::vector<RowFile> files = At(0).files;
  EXPECT_EQ(Read(Purpose::kRevise, WithoutTimes(rows, 0, 30)).files, files);
  rows[80][2] = -2;
  Read(Purpose::kRevise, WithoutTimes(rows, 0, 60));
  EXPECT_TRUE(Read(Purpose::kRevise, {}).dropped);
  EXPECT_TRUE(Shows(rows));
  EXPECT_TRUE(Shows(Rows(0, 100), -1));
  EXPECT_THAT(Faults(), IsEmpty());
}

TEST_F(ShelfTest, ARetentionOfSomeTagsOrInAnyOrderNeedsNoDecision) {
  for (int day = 0; day < 3; ++day) Read(Purpose::kClose, Rows(0, 100), day);
  today = 10;
  for (int day = 0; day < 3; ++day)
    Read(Purpose::kRevise, Without(Rows(0, 100), [](const Sample& row) { return row[0] == 3; }), day);
  Read(Purpose::kRevise, WithoutTimes(plant[0], 50, 90));
  for (int day = 0; day < 3; ++day) EXPECT_TRUE(Shows(Rows(0, 100), day)) << day;
}

TEST_F(ShelfTest, ALateRowMakesNoCorrectionsOfWhatARetentionHadTaken) {
  const Samples rest = Without(Rows(0, 50), [](const Sample& row) { return row[0] == 3; });
  for (const int day : {0, 1}) Read(Purpose::kClose, Rows(0, 50), day);
  today = 10;
  for (const int day : {0, 1}) Read(Purpose::kRevise, rest, day);
  Samples late = rest;
  late.push_back({3, 60, 0});
  for (const int day : {0, 1}) EXPECT_EQ(Read(Purpose::kRevise, late, day).VisibleRows(), 51) << day;
}

TEST_F(ShelfTest, RowsThatWereGivenOtherKeysDoNotCountTwice) {
  Samples rows = Rows(0, 100);
  Read(Purpose::kClose, rows);
  for (Sample& row : rows) row[0] += row[0] == 3 ? 90 : 0;
  EXPECT_THAT(Rewritten(rows), ElementsAre(0));
  EXPECT_NE(Read(Purpose::kRevise, rows).dispute, "");
  Put(Settle(slice, false));
  EXPECT_TRUE(Shows(rows));
}

TEST_F(ShelfTest, AChangeOfValuesThatCoversTheOldestDayIsARewrite) {
  const auto changed = [](const std::function<bool(const Sample&)>& chosen) {
    Samples rows = Rows(0, 50);
    for (Sample& row : rows) row[2] += chosen(row) ? 1 : 0;
    return rows;
  };
  for (const int day : {0, 1}) Read(Purpose::kClose, Rows(0, 50), day);
  EXPECT_THAT(Rewritten(changed([](const Sample& row) { return row[1] > 20; })), ElementsAre(2));
  EXPECT_THAT(Rewritten(changed([](const Sample& row) { return row[0] == 4; })), ElementsAre(2));
  EXPECT_THAT(Rewritten(changed([](const Sample& row) { return row[1] < 3; })), IsEmpty());
  EXPECT_THAT(Rewritten(changed([](const Sample&) { return true; }), 1), IsEmpty());
}

TEST_F(ShelfTest, SoIsAChangeOfAKeyThatHasOneRowADay) {
  Samples rows = Rows(0, 50);
  rows.push_back({99, 7, 1});
  Read(Purpose::kClose, rows);
  rows.back()[2] = 1000;
  EXPECT_THAT(Rewritten(rows), ElementsAre(2));
}

TEST_F(ShelfTest, ARemovalThatRecursAtOneAgeIsDisputedHoweverSmall) {
  for (int day = -1; day < 6; ++day) Read(Purpose::kDraft, Rows(0, 2000), day);
  const auto remove = [&](int day, int age) {
    today = day + age;
    return Read(Purpose::kDraft, WithoutTimes(Rows(0, 2000), 700, 701), day).dispute;
  };
  for (const int day : {0, 1, 2, 3, 4}) EXPECT_EQ(remove(day, day == 2 ? 2 : 3), "") << day;
  EXPECT_THAT(remove(5, 3), HasSubstr("same age"));
  EXPECT_THAT(shelf->list().FindRecurringRemovals().last_days, ElementsAre(std::pair(3, kToday + 5)));
  for (const int day : {0, 1, 3, 4, 5}) {
    EXPECT_NE(At(day).dispute, "");
    Put(Settle(At(day), true));
    EXPECT_TRUE(Shows(Rows(0, 2000), day));
  }
  EXPECT_EQ(At(2).dispute, "");
}

TEST_F(ShelfTest, AShorterRetentionOfOneTagIsDisputedTheSecondTime) {
  Samples rows = Rows(0, 2000);
  rows.push_back({99, 500, 0});
  for (int day = -1; day < 3; ++day) Read(day < 0 ? Purpose::kClose : Purpose::kDraft, rows, day);
  today = 4;
  for (int day = -1; day < 2; ++day)
    EXPECT_EQ(Read(day < 0 ? Purpose::kRevise : Purpose::kDraft, Rows(0, 2000), day).dispute, "");
  ++today;
  Read(Purpose::kDraft, Rows(0, 2000), 2);
  for (int day = 0; day < 3; ++day) EXPECT_EQ(At(day).Rows(Role::kVanished), 1) << day;
  EXPECT_TRUE(Shows(rows, -1));
}

TEST_F(ShelfTest, ThinningOldDaysIsARetentionOnceItRecurs) {
  for (int day = -1; day < 4; ++day) Read(Purpose::kClose, Rows(0, 100), day);
  for (int day = 0; day < 4; ++day) {
    today = day + 20;
    Read(Purpose::kRevise, WithoutTimes(Rows(0, 100), 7, 100), day);
  }
  for (int day = 0; day < 4; ++day) EXPECT_TRUE(Shows(Rows(0, 100), day)) << day;
}

TEST_F(ShelfTest, ARemovalFromADayThatARetentionHasPassedIsNoPartOfIt) {
  for (int day = -5; day < 9; ++day) Read(Purpose::kClose, Rows(0, 100), day);
  const auto thin = [&](int day) {
    return Read(Purpose::kRevise, WithoutTimes(plant[day], 50, 60), day).dispute;
  };
  for (const int day : {0, 1, 2, 3}) {
    today = day + 20;
    if (day == 1) thin(-4);
    if (day == 3) thin(-2);
    thin(day);
  }
  today = 27;  // It has missed three nights.
  for (const int day : {4, 5, 6, 7}) EXPECT_EQ(thin(day), "") << day;
  for (int day = -5; day < 9; ++day) EXPECT_EQ(Shows(Rows(0, 100), day), day != -4 && day != -2) << day;
}

TEST_F(ShelfTest, ACleanupThatAnOperatorHasLeftOutNeedsNoFurtherDecision) {
  Samples rows = Rows(0, 2000);
  for (int day = -1; day < 7; ++day) Read(Purpose::kDraft, rows, day);
  const auto remove = [&](int day, int64_t end) {
    today = day + 2;
    return Read(Purpose::kDraft, WithoutTimes(plant[day], 700, end), day).dispute;
  };
  for (const int day : {0, 1, 2}) remove(day, 701);
  for (const int day : {0, 1, 2}) Put(Settle(At(day), false));
  for (const int day : {3, 4}) {
    EXPECT_EQ(remove(day, 701), "");
    EXPECT_TRUE(Shows(plant[day], day));
  }
  EXPECT_NE(remove(5, 800), "");
  Put(Settle(At(5), false));
  rows.push_back({99, 700, 0});  // The oldest row of its key.
  Read(Purpose::kDraft, rows, 6);
  EXPECT_NE(remove(6, 701), "");
}

TEST_F(ShelfTest, RowsThatAreDeletedAndWrittenUnderOtherKeysAreNoBackfill) {
  const auto revise = [&](int day, const Sample& added) {
    Read(Purpose::kClose, Rows(0, 100), day);
    Samples rows = Rows(10, 100);
    rows.push_back(added);
    today = day + 9;
    CHECK(
        Reviser(*shelf, Now(), {})
            .TakeIn({Day(day), Day(day + 1), Purpose::kRevise, {rows.size()}, false, 10}, Write(rows, day)));
    return At(day).dispute;
  };
  EXPECT_EQ(revise(0, {99, 5, -1}), "");
  EXPECT_EQ(At(0).VisibleRows(), 101);
  EXPECT_NE(revise(20, {99, 5, 5}), "");
  EXPECT_THAT(Faults(), IsEmpty());
}

TEST_F(ShelfTest, RowsForADroppedDayAreLateUnlessAFileHasThemWithTheSameValues) {
  Read(Purpose::kClose, Rows(0, 100));
  today = 9;
  Read(Purpose::kRevise, {});
  EXPECT_FALSE(Read(Purpose::kRevise, Rows(50, 100)).AwaitsOperator());
  EXPECT_EQ(Read(Purpose::kRevise, Rows(60, 103)).Rows(Role::kLate), 3);
  EXPECT_EQ(Put(Settle(slice, false)).VisibleRows(), 100);
  EXPECT_FALSE(Read(Purpose::kRevise, Rows(100, 103)).AwaitsOperator());
  EXPECT_EQ(Read(Purpose::kRevise, {{100 % 7, 100, -1}}).Rows(Role::kLate), 1);
  EXPECT_EQ(Read(Purpose::kRevise, {{100 % 7, 100, -2}}).Rows(Role::kLate), 1);
  Put(Settle(slice, true));
  Samples all = Rows(0, 100);
  all.push_back({100 % 7, 100, -2});
  EXPECT_TRUE(Shows(all));
}

TEST_F(ShelfTest, KeysAreComparedWhateverTypeTheyHaveGot) {
  Samples rows = Rows(0, 100);
  for (Sample& row : rows) row[0] *= 3;  // As text, they sort otherwise.
  for (const uint32_t type : {0U, kChar, kVarchar}) {
    tag_type = type;
    EXPECT_EQ(Read(Purpose::kDraft, rows).files.size(), 1);
  }
  today = 9;
  Read(Purpose::kClose, rows);
  Read(Purpose::kRevise, {});
  tag_type = 0;
  rows.push_back({99, 5, 5});
  EXPECT_EQ(Read(Purpose::kRevise, rows).Rows(Role::kLate), 1);
}

TEST_F(ShelfTest, RowsWithTheSameKeysAreToldApartByTheirValues) {
  const RowFile all = Write({{0, 1, 1}, {0, 2, 5}, {0, 2, 6}, {0, 2, 7}, {0, 2, 5}, {0, 3, 8}, {0, 4, 9}});
  const RowFile taken = Write({{0, 0, 0}, {0, 1, 2}, {0, 2, 7}, {0, 2, 5}, {0, 4, 9}, {0, 4, 3}});
  const std::stop_token stop;
  const RowMatcher matcher(shelf->files(), shelf->list(), stop);
  const RowMatch match = matcher.Match(all, taken, {}).value();
  EXPECT_EQ(matcher.Extract(all, match, RowMatch::kGone).value(), Write({{0, 2, 5}, {0, 2, 6}, {0, 3, 8}}));
  EXPECT_EQ(std::pair(match.Count(RowMatch::kChanged), match.new_rows), std::pair(1UL, 2UL));
}

TEST_F(ShelfTest, ADamagedFileDisputesItsDayUntilItIsPutBack) {
  const Path path = shelf->files().PathOf(Read(Purpose::kDraft, Rows(0, 100)).files[0].sha256);
  const std::string sound = RealDisk().ReadFile(path).value();
  std::filesystem::resize_file(path, 50);
  EXPECT_THAT(Read(Purpose::kClose, WithoutTimes(Rows(0, 100), 50, 90)).dispute, HasSubstr("is damaged"));
  EXPECT_EQ(slice.VisibleRows(), 60);
  ASSERT_TRUE(RealDisk().ReplaceFile(path, sound));
  EXPECT_THAT(Read(Purpose::kRevise, plant[0]).dispute, HasSubstr("40 of its rows"));
  Put(Settle(slice, true));
  EXPECT_TRUE(Shows(Rows(0, 100)));
}

RC_GTEST_FIXTURE_PROP(ShelfTest, AnOperatorWhoKeepsAllHasEachRowOnceButForCorrections, (uint8_t drafts)) {
  std::set<Sample> ever;
  for (int step = 0; step < 5; ++step) {
    const auto first = *rc::gen::inRange(0, 60);
    const Samples rows = Rows(first, first + *rc::gen::inRange(step == 0 ? 1 : 0, 60));
    ever.insert(rows.begin(), rows.end());
    ++period;  // So none is a correction.
    today += *rc::gen::inRange(0, 3);
    Read(step < drafts % 4 ? Purpose::kDraft : step == drafts % 4 ? Purpose::kClose : Purpose::kRevise, rows);
    if (*rc::gen::arbitrary<bool>()) Put(Settle(slice, true));
  }
  Put(Settle(slice, true));
  RC_ASSERT(Shows({ever.begin(), ever.end()}));
}

// 0.6.0 listed no start, and finished an interrupted first step at a later moment.
TEST_F(ShelfTest, AnUpgradeDisputesHolesAndTakesTheNoteIn) {
  today = 0;
  Read(Purpose::kClose, Rows(0, 9), -7);
  today = 3;
  Read(Purpose::kClose, Rows(0, 9), -4);
  ASSERT_TRUE(shelf->Put(Step{{1, 0, Day(3)}, Day(-1), Day(3)}));
  ASSERT_TRUE(RealDisk().ReplaceFile(shelf->PathOf("lacks-until"), fmt::format("{}\n", Day(-7))));
  lock.reset();
  ASSERT_TRUE(UpgradeHistory(config));
  shelf = Shelf::Open(config, "readings");
  EXPECT_EQ(shelf->list().start(), Start{Day(-7)});
  EXPECT_FALSE(RealDisk().Exists(shelf->PathOf("lacks-until")));
  for (int day = -7; day <= -4; ++day) EXPECT_EQ(At(day).AwaitsOperator(), day == -6 || day == -5) << day;
}

TEST_F(ShelfTest, AnUpgradeBringsBackAShorterRetentionThatPassedForCorrections) {
  const std::map<int, Sample> removed{
      {0, {99, 5, 0}}, {1, {99, 5, 0}}, {2, {3, 5000, 0}}, {3, {3, 5000, 0}}, {5, {99, 5, 0}}};
  for (const auto& [day, row] : removed) {
    RowFile file = Write({row}, day);
    file.role = Role::kReplaced;
    Put({Day(day), Day(day + 1), true, {}, "100:0", "", {Write(Rows(0, 100), day), file}});
  }
  ASSERT_TRUE(Reviser(*shelf, Now(), {}).BringBackEarlyRetentions());
  for (const auto& [day, row] : removed) EXPECT_EQ(At(day).Rows(Role::kVanished), day < 2 ? 1 : 0) << day;
  EXPECT_THAT(At(0).dispute, HasSubstr("same age"));
}

TEST_F(ShelfTest, ADamagedNoteForbidsAllThatItCouldHaveForbidden) {
  ASSERT_TRUE(shelf->Put(Step{{1, 0, Day(3)}, Day(-1), Day(3)}));
  ASSERT_TRUE(RealDisk().ReplaceFile(shelf->PathOf("lacks-until"), std::string(17, '\0')));
  ASSERT_TRUE(UpgradeStart(Readings(), *shelf));
  EXPECT_EQ(shelf->list().start(), (Start{0, Day(-1)}));
}

TEST_F(ShelfTest, AYoungerHistoryLacksWhatItsSiblingHasKeptOrExpired) {
  today = 0;
  for (const int day : {-7, -3}) Read(Purpose::kClose, Rows(0, 100), day);
  ASSERT_TRUE(shelf->Put(Step{{1, 0, Day(0)}, Day(-2), Day(0)}));
  const Start unvouched{0, Day(-6)};
  Outline younger{.began = Day(1), .rows = {{Day(-6), 100}, {Day(-2), 99}}};
  const auto judge = [&](const SiblingsOutlines& others = {}) {
    SiblingsOutlines siblings = others;
    siblings.emplace_back(ParseOutlines(EncodeOutlines({{"readings", Outline::Of(shelf->list())}})).value());
    return Reconsider(unvouched, Readings(), younger, siblings);
  };
  EXPECT_EQ(judge({Outlines()}), (Start{0, 0, true}));
  EXPECT_EQ(judge({std::nullopt}), unvouched);
  EXPECT_EQ(judge({Outlines{{"readings", {.began = Day(-9)}}}}), unvouched);  // As from 0.6.0.

  younger.rows.erase(Day(-6));
  ASSERT_TRUE(shelf->Expire(Day(-5)));
  EXPECT_EQ(judge(), (Start{Day(-6), 0, true}));
  Read(Purpose::kRevise, Rows(1, 100), -3);
  EXPECT_EQ(judge(), (Start{Day(-2), 0, true}));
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
