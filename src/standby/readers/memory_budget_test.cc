#include "standby/readers/memory_budget.h"

#include <gtest/gtest.h>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

TEST(SpareMemoryTest, IsWhatTheTightestOfTheMachineAndItsControlGroupsLeaves) {
  const ScratchDirectory root;
  const auto write = [&](const Path& path, const std::string& text) {
    create_directories(root.path() / path.parent_path());
    ASSERT_TRUE(RealDisk().ReplaceFile(root.path() / path, text));
  };
  write("proc/meminfo", "MemTotal: 10000 kB\nMemFree: 1 kB\nMemAvailable: 6000 kB\n");
  write("proc/self/cgroup", "4:memory:/old\n0::/system.slice/mirror.service\n");
  write("sys/fs/cgroup/system.slice/mirror.service/memory.max", "max\n");
  EXPECT_EQ(SpareMemory(root.path()), 5000 << 10);

  write("sys/fs/cgroup/system.slice/memory.max", "1000\n");
  write("sys/fs/cgroup/system.slice/memory.current", "990\n");
  write("sys/fs/cgroup/system.slice/memory.stat", "shmem 400\nactive_file 200\ninactive_file 300\n");
  EXPECT_EQ(SpareMemory(root.path()), 410);

  write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "500\n");
  write("sys/fs/cgroup/memory/old/memory.usage_in_bytes", "300\n");
  EXPECT_EQ(SpareMemory(root.path()), 150);
}

}  // namespace
}  // namespace pgdiode
