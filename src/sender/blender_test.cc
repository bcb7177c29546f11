#include "sender/blender.h"

#include <gmock/gmock.h>

#include "sender/link_extras.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr Duration kStep = 100ms;
constexpr uint32_t kSymbols = 2;  // In a frame.
constexpr uint32_t kFramesPerSegment = 100;

// The log is one frame each step.
class BlenderTest : public ::testing::Test {
 protected:
  void Start(uint64_t reach = UINT64_MAX) {
    blender.emplace(*spool, FrameLimits{kMinSymbolSize, kSymbols, kSymbols, kSymbols * kFramesPerSegment},
                    reach, now);
    for (size_t i = 0; i < frames.size(); ++i) Announce(i);
  }
  void Announce(size_t i) {
    const FrameHeader& header = frames[i].header();
    const Instant sent = kStart + i * kStep;
    blender->Add({run.run, header.start, header.end, header.place.bytes(), sent, sent});
  }

  // The link takes a blend every `steps_per_blend`, or with 0 all that are due.
  void Run(Duration time, int steps_per_blend = 0) {
    for (int step = 0; step < time / kStep; ++step, now += kStep) {
      frames.push_back(frames.size() % kFramesPerSegment == kFramesPerSegment - 1
                           ? run.Segment(1, kSymbols)[0]
                           : run.Next(kSymbols));
      ages.emplace_back();
      ASSERT_TRUE(spool->Put(frames.back()));
      Announce(frames.size() - 1);
      if (steps_per_blend == 0) {
        while (const auto blend = blender->Next(now, strands)) Check(*blend);
      } else if (step % steps_per_blend == 0) {
        if (const auto blend = blender->Next(now, strands)) Check(*blend);
      }
    }
  }

  void Check(const Blender::Blend& blend) {
    Bytes sum(blend.symbols.size());
    for (const auto& [range, offset] : blend.recipe.parts) {
      for (uint32_t at = 0; at < range.count; at += kSymbols) {
        const size_t i = range.segment.number * kFramesPerSegment + (range.first + at) / kSymbols;
        XorInto(MutableBytes(sum).subspan(size_t{offset + at} * kMinSymbolSize), frames[i].bytes());
        ages[i].push_back(now - (kStart + i * kStep));
      }
    }
    ASSERT_EQ(sum, blend.symbols);
    symbols_sent += sum.size() / kMinSymbolSize;
  }

  // Whatever an outage's length, a frame lost in it comes again before as long again has passed.
  void ExpectAgesLessThanDouble(size_t frame) {
    Duration last = 2s;
    for (const Duration age : ages[frame]) {
      ASSERT_LE(age, 1.9 * last + 2s) << "frame " << frame;
      last = age;
    }
    ASSERT_LE(now - (kStart + frame * kStep), 1.9 * last + 2s) << "frame " << frame;
  }
  double Cost() const {
    return static_cast<double>(symbols_sent) / static_cast<double>(frames.size() * kSymbols);
  }

  MemoryDisk disk;
  std::unique_ptr<Spool> spool = Spool::Open(disk, "/spool", PlantVerifier()).value();
  std::optional<Blender> blender;
  int strands = Extras::kMostStrands;
  TestRun run;
  Instant now = kStart;
  std::vector<Frame> frames;
  std::vector<std::vector<Duration>> ages;  // At which each frame was blended.
  size_t symbols_sent = 0;
};

TEST_F(BlenderTest, EveryFrameRecursAtEveryAgeForTheCostOfThreeRepeats) {
  Start();
  Run(30min);
  EXPECT_LT(Cost(), 3.5);
  EXPECT_EQ(ages[0].size(), 16);
  for (size_t i = 0; i < frames.size(); ++i) ASSERT_NO_FATAL_FAILURE(ExpectAgesLessThanDouble(i));
}

TEST_F(BlenderTest, ACrashLoopNeitherResetsAgesNorSkipsAFrame) {
  for (int crash = 0; crash < 40; ++crash) {
    Start();
    Run(3s);
  }
  for (size_t i = 0; i < frames.size(); ++i) ASSERT_NO_FATAL_FAILURE(ExpectAgesLessThanDouble(i));
  EXPECT_THAT(ages[0], ::testing::Contains(::testing::Lt(20s)).Times(::testing::Le(14)));
}

TEST_F(BlenderTest, OnAThinLinkTheStrandsShareOneBlend) {
  Start();
  Run(5min, 70);
  EXPECT_LT(Cost(), 1.5);
  EXPECT_GT(ages[0].back(), 3min);
}

TEST_F(BlenderTest, FewerStrandsCostLessAndAreStillOnTime) {
  Start();
  for (strands = 1; strands <= 3; ++strands) {
    const size_t before = symbols_sent;
    Run(5min);
    EXPECT_NEAR(static_cast<double>(symbols_sent - before) / (5min / kStep * kSymbols), strands,
                0.15 * strands);
    EXPECT_FALSE(blender->Short(now));
  }
  for (size_t i = 0; i < frames.size(); ++i) ASSERT_NO_FATAL_FAILURE(ExpectAgesLessThanDouble(i));
}

TEST_F(BlenderTest, NothingBeyondItsReachIsBlended) {
  Start(300 * kSymbols * kMinSymbolSize);
  Run(2min);
  EXPECT_GT(ages[0].back(), 20s);
  for (const std::vector<Duration>& of_frame : ages)
    ASSERT_THAT(of_frame, ::testing::Each(::testing::Le(31s)));
}

TEST_F(BlenderTest, NoTapKeepsAFileOpenBetweenBlends) {
  Start();
  Run(2min);
  ASSERT_TRUE(spool->Sync());
  ASSERT_GT(symbols_sent, 0);
  EXPECT_EQ(disk.open_files(), 0);
}

TEST_F(BlenderTest, TapsStepOverWhatTheSpoolHasLost) {
  Start();
  Run(25s);
  ASSERT_TRUE(spool->Drop({1, 0}));
  ASSERT_TRUE(disk.FlipBit("/spool" / Path(SegmentFileName({1, 1})), SymbolOffset(0, kMinSymbolSize) + 200));
  Run(1min);
  EXPECT_LT(ages[kFramesPerSegment].back(), 15s);
  for (size_t i = kFramesPerSegment + 1; i < frames.size(); ++i)
    ASSERT_NO_FATAL_FAILURE(ExpectAgesLessThanDouble(i));
}

}  // namespace
}  // namespace pgdiode
