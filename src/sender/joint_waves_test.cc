#include "sender/joint_waves.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr Duration kGap = 320ms;
constexpr Duration kSending = 5ms;

class JointWavesTest : public ::testing::Test {
 protected:
  // Sends a frame at each 10 ms for which `sends` holds, and takes the groups as they come.
  void Run(Duration time, uint32_t joint, const std::function<bool(Duration)>& sends) {
    for (const Instant end = now + time; now < end; now += 10ms) {
      if (sends(now - kStart)) {
        const SymbolRange frame{{1, static_cast<uint32_t>(began.size())}, 0, 50, kMinSymbolSize};
        began[frame] = now;
        joint_waves.Add(frame, {.gap = kGap, .whole = true, .joint = joint}, now, now + kSending);
      }
      while (const auto group = joint_waves.Take(now)) {
        EXPECT_LE(now, group->due + 110ms);
        groups.push_back(*group);
      }
    }
  }

  JointWaves joint_waves;
  Instant now = kStart;
  std::map<SymbolRange, Instant> began;
  std::vector<JointWaves::Group> groups;
};

TEST_F(JointWavesTest, EachFrameIsInOneGroupOfWhichABurstTakesOnlyOneWave) {
  std::mt19937 random(1);
  for (const uint32_t joint : {2, 5, 3}) Run(20s, joint, [&](Duration) { return random() % 4 == 0; });
  Run(1s, 2, [](Duration) { return false; });
  for (const JointWaves::Group& group : groups) {
    Instant earliest = kStart;
    for (const SymbolRange& frame : group.frames) {
      ASSERT_TRUE(began.contains(frame));
      EXPECT_GE(began[frame], earliest);
      earliest = began.extract(frame).mapped() + kSending + kGap;
    }
    EXPECT_EQ(group.due, earliest);
  }
  EXPECT_TRUE(began.empty());
}

TEST_F(JointWavesTest, TheyPayForASteadyLogAndNotForOneThatComesInBatches) {
  Run(40s, 2, [](Duration time) { return time % 40ms == 0s; });
  EXPECT_TRUE(joint_waves.Pay(now));
  EXPECT_LT(groups.size(), began.size() * 51 / 100);
  Run(25s, 2, [](Duration time) { return time % 1s < 250ms; });
  EXPECT_FALSE(joint_waves.Pay(now));
  EXPECT_TRUE(joint_waves.Pay(now + 2min));
}

}  // namespace
}  // namespace pgdiode
