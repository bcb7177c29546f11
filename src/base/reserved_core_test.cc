#include "base/reserved_core.h"

#include <gtest/gtest.h>

#include <thread>

namespace pgdiode {
namespace {

int AllowedCores() {
  cpu_set_t cores;
  EXPECT_EQ(sched_getaffinity(0, sizeof cores, &cores), 0);
  return CPU_COUNT(&cores);
}

TEST(ReservedCoreTest, OnlyAThreadThatAsksMayRunOnIt) {
  const int all = AllowedCores();
  const int others = all < 4 ? all : all - 1;
  std::thread([&] {
    ReserveCore();
    std::thread([&] {
      EXPECT_EQ(AllowedCores(), others);
      UseReservedCore();
      EXPECT_EQ(AllowedCores(), all);
    }).join();
    EXPECT_EQ(AllowedCores(), others);
  }).join();
}

TEST(ReservedCoreTest, OneThreadSpinsAtATime) {
  const auto spins = [] { return SpinOnReservedCore([] { return true; }); };
  EXPECT_TRUE(SpinOnReservedCore([&] {
    std::thread([&] { EXPECT_FALSE(spins()); }).join();
    return true;
  }));
  EXPECT_TRUE(spins());
}

}  // namespace
}  // namespace pgdiode
