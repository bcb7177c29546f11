#include "base/task.h"

#include <gtest/gtest.h>

#include <latch>
#include <list>

#include "base/thread.h"

namespace pgdiode {
namespace {

TEST(Task, StepsThatHangHoldUpNoOtherTask) {
  constexpr int kHung = 100;
  std::latch hanging(kHung);
  std::list<Task> hung;
  for (int i = 0; i < kHung; ++i) {
    hung.emplace_back([&](const std::stop_token& stop) {
      hanging.count_down();
      Sleep(1h, stop);
      return Now();
    });
  }
  hanging.wait();
  Signal ticks;
  const Task sound(Task::kSlot, [&] { ticks.Notify(); });
  for (uint64_t seen = 0; seen < 3; ++seen) ticks.Wait(seen, Now() + 1min);
  EXPECT_GE(ticks.count(), 3);
}

TEST(Task, AWakeDuringAStepBringsOneMoreRunAfterIt) {
  Signal runs;
  std::latch woken(1);
  Task task([&](const std::stop_token&) {
    runs.Notify();
    woken.wait();
    return Instant::max();
  });
  runs.Wait(0, Now() + 1min);
  task.Wake();
  task.Wake();
  EXPECT_EQ(runs.count(), 1);
  woken.count_down();
  runs.Wait(1, Now() + 1min);
  EXPECT_EQ(runs.count(), 2);
}

TEST(Task, AWakeCanBringARunForwardButNotPutItOff) {
  Signal runs;
  Task task([&](const std::stop_token&) {
    runs.Notify();
    return Now() + 1h;
  });
  runs.Wait(0, Now() + 1min);
  const Instant at = Now() + 20ms;
  task.Wake(at);
  task.Wake(at + 2h);
  runs.Wait(1, Now() + 1min);
  EXPECT_EQ(runs.count(), 2);
  EXPECT_GE(Now(), at);
}

TEST(Task, ItsEndWaitsForTheStep) {
  std::latch began(1);
  bool ended = false;
  {
    const Task task([&](const std::stop_token& stop) {
      began.count_down();
      Sleep(1h, stop);
      Sleep(20ms, {});
      ended = true;
      return Now();
    });
    began.wait();
  }
  EXPECT_TRUE(ended);
}

}  // namespace
}  // namespace pgdiode
