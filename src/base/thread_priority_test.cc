#include "base/thread_priority.h"

#include <gtest/gtest.h>

#include "base/task.h"
#include "base/thread.h"

namespace pgdiode {
namespace {

int Niceness() { return getpriority(PRIO_PROCESS, gettid()); }

// The second task runs on a worker that the first one's has started.
[[noreturn]] void ExitWithWhetherOnlyTasksAreLowered() {
  const int usual = Niceness();
  LowerOrdinaryThreads();
  std::promise<int> of_second;
  std::future<int> lowered = of_second.get_future();
  const Task first([&](const std::stop_token&) {
    const Task second(
        [&](const std::stop_token&) { return of_second.set_value(Niceness()), Instant::max(); });
    Sleep(1h, {});
    return Instant::max();
  });
  _exit(lowered.get() == std::min(usual + ordinary_niceness, 19) && Niceness() == usual ? 0 : 1);
}

TEST(ThreadPriorityTest, OnlyOrdinaryThreadsAreLoweredAndEachOfThemOnce) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, which has no workers yet.
  EXPECT_EXIT(ExitWithWhetherOnlyTasksAreLowered(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pgdiode
