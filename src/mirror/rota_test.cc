#include "mirror/rota.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

class RotaTest : public ::testing::Test {
 protected:
  // Those receivers bring the next frame, in that order, and are asked again unless they rest.
  void Bring(const std::vector<size_t>& receivers) {
    now += 2ms;
    ++frame.end;
    for (const size_t receiver : receivers) {
      rota.NoteReply(receiver, &frame, now);
      rest.at(receiver) = rota.Rest(receiver, now);
    }
  }

  Rota rota{3};
  Instant now{1h};
  FrameHeader frame;
  std::array<Duration, 3> rest{};
};

TEST_F(RotaTest, TwoAreAskedWhateverTheOrderOfReplies) {
  for (std::vector<size_t> order{0, 1, 2}; std::ranges::next_permutation(order).found;) {
    now += Rota::kLongestRest;
    for (const size_t receiver : order) ASSERT_EQ(rota.Rest(receiver, now), 0s);
    Bring({order[0]});
    Bring(order);
    EXPECT_EQ(std::ranges::count(rest, 0s), 2);
    EXPECT_EQ(rest.at(order[0]), 0s);
  }
}

TEST_F(RotaTest, TheThirdComesBackWhenOneFallsSilentOrFails) {
  for (const bool fails : {false, true}) {
    now += 1s;
    ASSERT_EQ(rota.Rest(2, now), 0s);
    Bring({0});
    Bring({0, 1, 2});
    ASSERT_EQ(rest[2], Rota::kQuiet);
    if (fails) rota.NoteReply(1, nullptr, now);
    for (int frames = fails ? 1 : 8; frames > 0; --frames) Bring({0});
    EXPECT_EQ(rota.Rest(2, now), 0s);
  }
}

TEST_F(RotaTest, ARestedOneIsAskedTenTimesASecondAndStaysIfItIsAhead) {
  ASSERT_EQ(rota.Rest(2, now), 0s);
  const Instant asked = now;
  Bring({0});
  for (Bring({0, 1, 2}); rota.Rest(2, now) > 0s;) Bring({0, 1});
  EXPECT_EQ(now - asked, Rota::kLongestRest);
  Bring({2, 0});
  EXPECT_EQ(rest[2], 0s);
  EXPECT_GT(rest[0], 0s);
}

}  // namespace
}  // namespace pgdiode
