#include "sender/node/urgent_threads.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

// A log whose steps take a millisecond, until it is destroyed.
class FakeLog {
 public:
  FakeLog(UrgentThreads& threads, Duration uncut)
      : uncut_(uncut), thread_([this, &threads](const std::stop_token& stop) {
          const auto step = [&, own = std::this_thread::get_id()]() -> Result<> {
            urgent_ = std::this_thread::get_id() != own;
            ++steps_;
            return Sleep(1ms, stop) ? Result<>() : Fail("stopping");
          };
          EXPECT_EQ(threads.Repeat(step, [this] { return uncut_.load(); }).error().message, "stopping");
        }) {}

  void Set(Duration uncut) { uncut_ = uncut; }
  // These return only if that happens.
  void AwaitUrgent(bool urgent) const {
    while (steps_ == 0 || urgent_ != urgent) Sleep(1ms, {});
  }
  bool IsUrgentAfterSteps() const {
    for (const int until = steps_ + 200; steps_ < until;) Sleep(1ms, {});
    return urgent_;
  }

 private:
  std::atomic<Duration> uncut_;
  std::atomic<bool> urgent_ = false;
  std::atomic<int> steps_ = 0;
  std::jthread thread_;
};

TEST(UrgentThreadsTest, ALogThatKeepsUpStaysOnItsOwnThread) {
  UrgentThreads threads(1);
  EXPECT_FALSE(FakeLog(threads, UrgentThreads::kBehind / 2).IsUrgentAfterSteps());
}

TEST(UrgentThreadsTest, TheOldestLogsGetThemAndTheOthersGoOn) {
  UrgentThreads threads(2);
  const FakeLog oldest(threads, 9h);
  oldest.AwaitUrgent(true);
  const FakeLog young(threads, 1h);
  young.AwaitUrgent(true);
  FakeLog old(threads, 5h);
  old.AwaitUrgent(true);
  EXPECT_FALSE(young.IsUrgentAfterSteps());
  EXPECT_TRUE(oldest.IsUrgentAfterSteps());

  old.Set(0s);
  young.AwaitUrgent(true);
  old.AwaitUrgent(false);
}

TEST(UrgentThreadsTest, ALogThatFailsGivesItsThreadBack) {
  UrgentThreads threads(1);
  FakeLog(threads, 9h).AwaitUrgent(true);
  FakeLog(threads, 1h).AwaitUrgent(true);
}

}  // namespace
}  // namespace pgdiode
