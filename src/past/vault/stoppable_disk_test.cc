#include "past/vault/stoppable_disk.h"

#include <gtest/gtest.h>

#include "tests/fakes/memory_disk.h"

namespace pgdiode::vault {
namespace {

TEST(StoppableDiskTest, AStopAbandonsACallAndNoLaterCallOvertakesIt) {
  MemoryDisk memory;
  StoppableDisk disk(memory);
  std::stop_source stop;
  std::promise<void> mended;
  const auto hang = [&, wait = mended.get_future().share()] {
    stop.request_stop();
    wait.wait();
    return memory.MakeDirectories("late");
  };
  std::future<bool> sees_late;
  {
    const StoppableDisk::Deadline deadline(stop.get_token(), 0s);
    EXPECT_FALSE(disk.Call(hang));
    sees_late = std::async(std::launch::async, [&] { return disk.Exists("late"); });
    EXPECT_EQ(sees_late.wait_for(50ms), std::future_status::timeout);
    mended.set_value();
    EXPECT_TRUE(sees_late.get());
    EXPECT_FALSE(disk.Remove("late"));
  }
  EXPECT_TRUE(disk.Exists("late"));
}

TEST(StoppableDiskTest, AFileIsClosedWhenItIsDropped) {
  MemoryDisk memory;
  StoppableDisk disk(memory);
  ASSERT_TRUE(disk.MakeDirectories("vault"));
  for (int round = 0; round < 100; ++round)
    ASSERT_TRUE(disk.Open("vault/lock", Disk::Mode::kWrite).value()->TryLock(File::Lock::kExclusive).value());
}

}  // namespace
}  // namespace pgdiode::vault
