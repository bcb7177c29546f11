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

Beacon From(const Speaker& speaker, MachineId machine, uint32_t doubt = 0) {
  Beacon beacon = TestBeacon(speaker.run, 1);
  beacon.plant->life = speaker.life;
  beacon.machine = machine;
  beacon.doubt.id = doubt;
  return beacon;
}

TEST(RollTest, OnlyANewMachineInANewLifeIsDoubted) {
  Roll roll;
  roll.Vouch(kOriginal.run, kOriginal);
  EXPECT_EQ(roll.Doubts(From(kClone, 7)), Unproven::kNo);  // As after the sender's upgrade.
  roll.NoteMachines({.machine = 7, .spare_machine = 8});
  for (const MachineId machine : {0, 7, 8}) EXPECT_EQ(roll.Doubts(From(kClone, machine)), Unproven::kNo);
  EXPECT_EQ(roll.Doubts(From(kRestarted, 9)), Unproven::kNo);
  EXPECT_EQ(roll.Doubts(From(kClone, 9)), Unproven::kNewMachine);

  roll = roll.Naming(kClone, {}, kNoon, From(kClone, 9));
  EXPECT_EQ(roll.Doubts(From({5, 300}, 9)), Unproven::kNo);
  EXPECT_EQ(roll.Doubts(From({5, 300}, 7)), Unproven::kNewMachine);
}

TEST(RollTest, AnOperatorSettlesOneDoubtAtATime) {
  Roll roll = Roll().Naming(kOriginal, {}, kNoon, From(kOriginal, 7, 41));
  EXPECT_EQ(roll.Doubts(From(kRestarted, 7, 41)), Unproven::kNo);
  EXPECT_EQ(roll.Doubts(From(kRestarted, 7, 42)), Unproven::kTwoPrimaries);
  roll = roll.Naming(kClone, {}, kNoon, From(kClone, 7, 42));
  EXPECT_EQ(roll.Doubts(From(kRestarted, 7, 41)), Unproven::kTwoPrimaries);
}

TEST(RollTest, OnlyASenderThatHadADoubtEndsIt) {
  Roll roll;
  roll.NoteDoubt(From(kOriginal, 7, 41));
  const Roll old_disk = roll;
  Beacon spare = From(kRestarted, 8);
  spare.doubt.earlier = {40};
  roll.NoteDoubt(spare);
  EXPECT_EQ(roll.Doubts(spare), Unproven::kOpenDoubt);
  EXPECT_EQ(roll.Doubts(From(kRestarted, 7)), Unproven::kOpenDoubt);  // It has lost its disk.
  Roll empty_disk;
  empty_disk.Merge(roll);
  EXPECT_EQ(empty_disk.Doubts(spare), Unproven::kOpenDoubt);

  Beacon ended = From(kOriginal, 7);
  ended.doubt.earlier = {41};
  EXPECT_EQ(roll.Doubts(ended), Unproven::kNo);
  roll.NoteDoubt(ended);
  roll.Merge(old_disk);
  EXPECT_EQ(roll.Doubts(spare), Unproven::kNo);
}

TEST(RollTest, OneNameServesForBothSendersOfThatPrimary) {
  Roll roll;
  roll.NoteDoubt(From(kOriginal, 7, 41));
  const Roll same = roll.Naming(kRestarted, {}, kNoon, From(kRestarted, 7));
  EXPECT_EQ(same.Doubts(From(kRestarted, 7)), Unproven::kNo);
  EXPECT_EQ(same.Doubts(From(kOriginal, 7, 41)), Unproven::kNo);
  const Roll other = roll.Naming(kClone, {}, kNoon, From(kClone, 7));
  EXPECT_EQ(other.Doubts(From(kClone, 7)), Unproven::kNo);
  EXPECT_EQ(other.Doubts(From(kOriginal, 7, 41)), Unproven::kTwoPrimaries);
}

TEST(RollTest, AClonesDoubtIsNotThePlants) {
  Roll roll;
  roll.NoteMachines({.machine = 7});
  roll.NoteDoubt(From(kClone, 9, 41));
  EXPECT_EQ(roll.Doubts(From(kOriginal, 7)), Unproven::kNo);
}

TEST(RollTest, AnotherPrimarysWordDoesNotVouchForARunThatStreamedInDoubt) {
  Roll roll;
  roll.NoteDoubted(kClone);
  roll.Vouch(kClone.run, kOriginal);
  EXPECT_FALSE(roll.Vouched(kClone.run));
  roll.Vouch(kClone.run, {5, kClone.life});
  EXPECT_TRUE(roll.Vouched(kClone.run));
}

RC_GTEST_PROP(RollTest, NodesAgreeWhateverTheOrderOfTheirNews, ()) {
  const auto any = [] { return Speaker{*rc::gen::inRange<RunId>(1, 6), *rc::gen::inRange<Life>(0, 3)}; };
  std::array<Roll, 3> rolls;
  for (Roll& roll : rolls) {
    for (int i = 0; i < 4; ++i) roll.Vouch(any().run, any());
    for (int i = 0; i < 2; ++i) roll.NoteDoubt(From(any(), 0, *rc::gen::inRange<uint32_t>(0, 3)));
    if (*rc::gen::arbitrary<bool>()) roll.NoteTogether(any(), any());
  }
  Roll forward;
  Roll backward;
  for (const int i : {0, 1, 2}) forward.Merge(rolls.at(i));
  for (const int i : {2, 0, 1, 2}) backward.Merge(rolls.at(i));
  RC_ASSERT(forward == backward);
}

TEST(RollTest, ItsFileKeepsAllOfIt) {
  Roll roll = Contest(kClone).Naming(kRestarted, {}, kNoon, From(kRestarted, 7, 41));
  roll.NoteDoubted({5, 300});
  for (const uint32_t doubt : {42, 43}) roll.NoteDoubt(From(kRestarted, 7, doubt));
  roll.NoteTogether(kRestarted, kTwin);
  MemoryDisk disk;
  ASSERT_TRUE(RollFile(disk, "").Save(roll));
  disk.CutPower();
  EXPECT_EQ(RollFile(disk, "").Load().value(), roll);
}

}  // namespace
}  // namespace pgdiode
