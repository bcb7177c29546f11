#include <gmock/gmock.h>

#include "tests/fixtures/receiver_fixture.h"

namespace pgdiode {
namespace {

using ::testing::IsEmpty;

class UnblenderTest : public ::testing::Test, public ReceiverRig {
 protected:
  bool ServesAll(const std::vector<Frame>& frames) const {
    return std::ranges::all_of(frames, [&](const Frame& frame) { return Serves(frame); });
  }
  std::vector<std::string> Waiting() { return disk.List("/data/blends").value(); }

  TestRun run;
  const std::vector<Frame> a = run.Segment(3, 4), b = run.Segment(2, 5), c = run.Segment(4, 2);
};

TEST_F(UnblenderTest, TheOnePartThatIsMissingIsRebuilt) {
  Send(a);
  Send(c);
  const TestBlend blend(100, {a, b, c});
  Send(blend, 9);
  EXPECT_FALSE(Serves(b[0]));
  Send(blend, 3);
  EXPECT_TRUE(ServesAll(b));
  EXPECT_EQ(receiver->counters().blend_solves, 1);
  EXPECT_THAT(Waiting(), IsEmpty());
}

TEST_F(UnblenderTest, ABlendOfWhatIsHeldTouchesNoDisk) {
  Send(a);
  Send(b);
  const uint64_t read = disk.bytes_read();
  Send(TestBlend(100, {a, b}), 14);
  EXPECT_THAT(Waiting(), IsEmpty());
  EXPECT_EQ(disk.bytes_read(), read);
}

TEST_F(UnblenderTest, HolesInDifferentPlacesAreRebuiltTogether) {
  Send(std::span(a).subspan(1));
  Send(std::span(b).first(1));
  Send(TestBlend(100, {a, b}), 4 + 5 + 2);
  EXPECT_TRUE(ServesAll(a));
  EXPECT_TRUE(ServesAll(b));
}

TEST_F(UnblenderTest, WholeFramesBesideAClashAreRebuiltAtOnce) {
  Send({&b[1], 1});
  Send(TestBlend(100, {a, b}), 14);  // The first five places clash, and a's second frame begins at 4.
  EXPECT_FALSE(Serves(a[0]) || Serves(a[1]) || Serves(b[0]));
  EXPECT_TRUE(Serves(a[2]));
  Send(TestBlend(101, {b}), 7);
  EXPECT_TRUE(ServesAll(a));
  EXPECT_EQ(receiver->counters().bad_frame, 0);
}

TEST_F(UnblenderTest, OneSolveFreesTheBlendsThatWaitedForIt) {
  Send(TestBlend(100, {a, b, c}), 14);
  Send(TestBlend(101, {b, c}), 12);
  EXPECT_THAT(Waiting(), ::testing::SizeIs(2));
  Send(TestBlend(102, {c}), 10);
  for (const auto& frames : {a, b, c}) EXPECT_TRUE(ServesAll(frames));
  EXPECT_THAT(Waiting(), IsEmpty());
}

TEST_F(UnblenderTest, FramesFromAPeerFreeABlendToo) {
  Send(TestBlend(100, {a, b}), 14);
  ASSERT_TRUE(receiver->Store(b, Receiver::Origin::kPeer));
  Pass(1s);
  EXPECT_TRUE(ServesAll(a));
}

TEST_F(UnblenderTest, AForgedBlendStoresNothingAndSpoilsNoOther) {
  Send(a);
  TestBlend forged(100, {a, b});
  forged.sum.source[300] ^= 1;
  Send(forged, 14);
  EXPECT_FALSE(Serves(b[0]));
  EXPECT_GE(receiver->counters().bad_frame, 1);
  EXPECT_TRUE(ServesAll(a));
  Send(TestBlend(101, {a, b}), 14);
  EXPECT_TRUE(ServesAll(b));
}

TEST_F(UnblenderTest, ARecipeWhosePartLeavesTheBlendIsIgnored) {
  TestBlend blend(100, {a});
  blend.recipe.parts[0].offset = 1;
  Send(blend, 14);
  EXPECT_THAT(Waiting(), IsEmpty());
}

TEST_F(UnblenderTest, BlendsWithAnEvictedPartAreNotKept) {
  settings.quota = 16 << 20;
  Restart();
  Send({a.data(), 1});
  Send(TestBlend(100, {a, b}), 14);
  ASSERT_THAT(Waiting(), ::testing::SizeIs(1));
  for (int segment = 0; segment < 18; ++segment) Send(run.Segment(16, 100));
  Pass(1s);
  EXPECT_THAT(Waiting(), IsEmpty());
  Send(TestBlend(101, {b, run.Segment(1, 10)}), 12);
  EXPECT_THAT(Waiting(), IsEmpty());
}

TEST_F(UnblenderTest, BlendsThatCannotBeSolvedTakeAQuarterOfTheQuotaAtMost) {
  settings.quota = 256 << 10;
  Restart();
  for (RunId name = 100; name < 200; ++name) Send(TestBlend(name, {a, b}), 14);
  EXPECT_LE(disk.used(), settings.quota / 4 + MemoryDisk::kBlockBytes);
  Send(TestBlend(200, {b}), 12);
  EXPECT_TRUE(ServesAll(a));
}

}  // namespace
}  // namespace pgdiode
