#include "base/spare_threads.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <latch>
#include <set>

namespace pgdiode {
namespace {

TEST(SpareThreads, NoWorkWaitsForAnother) {
  for (int round = 0; round < 3; ++round) {
    const auto all = std::make_shared<std::latch>(20);
    std::vector<std::future<void>> done(20);
    for (auto& each : done) each = OnSpareThread([all] { all->arrive_and_wait(); }).value();
    for (auto& each : done) each.get();
  }
}

TEST(SpareThreads, WorkInTurnTakesFewThreads) {
  std::set<pid_t> threads;
  for (int i = 0; i < 1000; ++i) threads.insert(OnSpareThread(gettid).value().get());
  EXPECT_LT(threads.size(), 500);
}

TEST(SpareThreads, AResultThatNobodyWantsIsFreedBeforeTheThreadRests) {
  auto result = std::make_shared<std::promise<void>>();
  const std::future<void> freed = result->get_future();
  ASSERT_TRUE(OnSpareThread([result = std::move(result)] { return result; }));
  freed.wait();
}

}  // namespace
}  // namespace pgdiode
