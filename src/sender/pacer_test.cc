#include "sender/pacer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

namespace pgdiode {
namespace {

constexpr Instant kStart(1h);
constexpr size_t kLargest = 1538;

RC_GTEST_PROP(PacerTest, HoldsTheRateOverAny10msHoweverItIsPolled, (uint32_t seed)) {
  const double rate = *rc::gen::element(125e3, 1.25e6, 12.5e6, 100e6, 1.25e9);
  std::mt19937 random(seed);
  Pacer pacer(rate);
  std::deque<std::pair<Instant, size_t>> window;
  size_t in_window = 0;
  Instant now = kStart;
  for (int poll = 0; poll < 200; ++poll) {
    for (; !window.empty() && window.front().first + 10ms <= now; window.pop_front())
      in_window -= window.front().second;
    size_t batch = 0;
    while (pacer.Ready(now)) {
      const size_t size = random() % 4 == 0 ? 128 : kLargest;
      pacer.Sent(size, now);
      batch += size;
    }
    window.emplace_back(now, batch);
    in_window += batch;
    RC_ASSERT(batch <= size_t{64'000});
    RC_ASSERT(static_cast<double>(in_window) <= rate / 100 + kLargest);
    RC_ASSERT(pacer.NextReady() > now);
    now = random() % 2 == 0 ? pacer.NextReady()
                            : now + Duration(1 + random() % (random() % 20 == 0 ? 50'000'000 : 300'000));
  }
}

TEST(PacerTest, WhatIsSentAndWhatIsMissedAddUpToTheLink) {
  for (const auto& [step, missed] : {std::pair<Duration, double>(250us, 0), {1ms, 37e6}}) {
    Pacer pacer(100e6);
    pacer.Ready(kStart);
    pacer.TakeMissed();
    double sent = 0;
    for (Instant now = kStart; now < kStart + 1s; now += step) {
      for (; pacer.Ready(now); sent += kLargest) pacer.Sent(kLargest, now);
    }
    EXPECT_NEAR(pacer.TakeMissed(), missed, 2e6);
    EXPECT_NEAR(sent + missed, 99e6, 2e6);
  }
}

TEST(PacerTest, AnEagerSenderGetsNearlyTheWholeLink) {
  for (const double rate : {125e3, 1.25e6, 12.5e6, 100e6, 1.25e9}) {
    Pacer pacer(rate);
    double sent = 0;
    for (Instant now = kStart; now < kStart + 1s; now = pacer.NextReady()) {
      for (; pacer.Ready(now); sent += kLargest) pacer.Sent(kLargest, now);
    }
    EXPECT_NEAR(sent / rate, 0.985, 0.015) << rate;
  }
}

}  // namespace
}  // namespace pgdiode
