#include "base/turnstile.h"

#include <gtest/gtest.h>

#include <latch>

namespace pgdiode {
namespace {

TEST(TurnstileTest, NoMoreThanItsPlacesAreInside) {
  Turnstile turnstile(2, 1h);
  std::atomic<int> inside = 0;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const auto crowd = [&] { return ++inside, Sleep(1ms, {}), inside--; };
      for (int i = 0; i < 20; ++i) EXPECT_LE(turnstile.Pass(crowd), 2);
    });
  }
}

TEST(TurnstileTest, OneThatIsStuckHoldsNobodyUp) {
  Turnstile turnstile(1, 20ms);
  std::latch entered(1);
  std::latch mended(1);
  const std::jthread stuck([&] { turnstile.Pass([&] { return entered.count_down(), mended.wait(), 0; }); });
  entered.wait();
  EXPECT_EQ(turnstile.Pass([] { return 7; }), 7);
  mended.count_down();
}

TEST(TurnstileTest, NorDoesAWholeLineOfThem) {
  constexpr int kStuck = 8;
  Turnstile turnstile(1, 20ms);
  std::latch entered(kStuck);
  std::vector<std::jthread> threads(kStuck);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { turnstile.Pass([&] { return entered.arrive_and_wait(), 0; }); });
  threads.clear();
  EXPECT_TRUE(entered.try_wait());
}

}  // namespace
}  // namespace pgdiode
