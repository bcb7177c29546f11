#include "link/plants/roll.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "link/plants/roll_file.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

constexpr Speaker kOriginal{1, 100};
constexpr Speaker kRestarted{3, 100};
constexpr Speaker kClone{2, 200};
constexpr Speaker kTwin{4, 100};

Roll Contest(const Speaker& clone) {
  Roll roll;
  roll.Vouch(clone.run, clone);
  roll.Vouch(12, clone);
  roll.Vouch(11, clone);
  roll.Vouch(11, kOriginal);
  roll.Vouch(13);
  roll.NoteTogether(kOriginal, clone);
  roll.NoteRival(kRestarted);
  return roll;
}

TEST(RollTest, BetweenTwoPlantsOnlyALifeThatIsNotSharedLeadsOn) {
  EXPECT_TRUE(Contest(kClone).Leads(1, 3));
  EXPECT_FALSE(Contest(kClone).Leads(1, 2));
  EXPECT_FALSE(Contest(kClone).Leads(7, 3));
  EXPECT_FALSE(Contest(kTwin).Leads(1, 3));
  EXPECT_FALSE(Contest(kTwin).Leads(1, 4));
}

TEST(RollTest, NamingOneVoidsTheOthersWordAndBarsItsLife) {
  const Roll roll = Contest(kClone).Naming(kRestarted, {}, kNoon);
  EXPECT_FALSE(roll.contested());
  for (const RunId run : {1, 3, 11, 13}) EXPECT_TRUE(roll.Vouched(run)) << run;
  for (const RunId run : {2, 12}) EXPECT_FALSE(roll.Vouched(run)) << run;
  EXPECT_TRUE(roll.Barred({6, kClone.life}));
  EXPECT_FALSE(roll.Barred({5, kOriginal.life}));
}

TEST(RollTest, NamingOneOfTwinsBarsEveryOtherRunButNotTheirLife) {
  const Roll roll = Contest(kTwin).Naming(kRestarted, {}, kNoon);
  EXPECT_THAT(roll.Disowned(), ElementsAre(1, 4));
  EXPECT_FALSE(roll.Vouched(12));
  EXPECT_FALSE(roll.Barred({5, kOriginal.life}));
}

TEST(RollTest, AWrongChoiceIsUndoneByAnotherThoughTheClockWentBack) {
  Roll roll = Contest(kClone).Naming(kClone, {kRestarted}, kNoon);
  ASSERT_TRUE(roll.Barred(kRestarted));
  EXPECT_TRUE(roll.Merge(roll.Naming(kRestarted, {kClone}, kNoon - 1h)));
  EXPECT_FALSE(roll.Barred({5, kOriginal.life}));
  EXPECT_TRUE(roll.Barred(kClone));
}

TEST(RollTest, AnOldDiskDoesNotReopenWhatAnOperatorSettled) {
  Roll roll = Contest(kClone).Naming(kRestarted, {}, kNoon);
  EXPECT_FALSE(roll.Merge(Contest(kClone)));
  EXPECT_FALSE(roll.contested());
  EXPECT_FALSE(roll.Vouched(12));
}

RC_GTEST_PROP(RollTest, NodesAgreeWhateverTheOrderOfTheirNews, ()) {
  const auto any = [] { return Speaker{*rc::gen::inRange<RunId>(1, 6), *rc::gen::inRange<Life>(0, 3)}; };
  std::array<Roll, 3> rolls;
  for (Roll& roll : rolls) {
    for (int i = 0; i < 4; ++i) roll.Vouch(any().run, any());
    if (*rc::gen::arbitrary<bool>()) roll.NoteTogether(any(), any());
  }
  Roll forward;
  Roll backward;
  for (const int i : {0, 1, 2}) forward.Merge(rolls.at(i));
  for (const int i : {2, 0, 1, 2}) backward.Merge(rolls.at(i));
  RC_ASSERT(forward == backward);
}

TEST(RollTest, ItsFileKeepsAllOfIt) {
  Roll roll = Contest(kClone).Naming(kRestarted, {}, kNoon);
  roll.NoteTogether(kRestarted, kTwin);
  MemoryDisk disk;
  ASSERT_TRUE(RollFile(disk, "").Save(roll));
  disk.CutPower();
  EXPECT_EQ(RollFile(disk, "").Load().value(), roll);
}

}  // namespace
}  // namespace pgdiode
