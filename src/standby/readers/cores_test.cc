#include "standby/readers/cores.h"

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

std::vector<int> Numbers(const cpu_set_t& cores) {
  std::vector<int> numbers;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) numbers.push_back(core);
  }
  return numbers;
}

cpu_set_t CoresOf(pid_t pid) {
  cpu_set_t cores;
  CHECK(sched_getaffinity(pid, sizeof cores, &cores) == 0);
  return cores;
}

TEST(CoresTest, ReadersKeepAtLeastThreeQuarters) {
  const auto left_of = [](std::initializer_list<int> numbers) {
    cpu_set_t all{};
    for (const int core : numbers) CPU_SET(core, &all);
    return Numbers(ReadersCores(all));
  };
  EXPECT_THAT(left_of({0, 1, 2}), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(left_of({3, 5, 7, 9}), testing::ElementsAre(5, 7, 9));
  EXPECT_THAT(left_of({0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}),
              testing::ElementsAre(3, 4, 5, 6, 7, 8, 9, 10, 11, 12));
}

TEST_F(StandbyTest, OnlyReplayMayUseEveryCore) {
  ASSERT_TRUE(Opens());
  const cpu_set_t all = CoresOf(0);
  Connection reader = Login("alice").value();
  EXPECT_EQ(Numbers(CoresOf(std::stoi(Answer(reader, "SELECT pg_backend_pid()")))),
            Numbers(ReadersCores(all)));
  for (const char* type : {"startup", "walreceiver"})
    EXPECT_EQ(Numbers(CoresOf(ProcessOf(type))), Numbers(all));
}

}  // namespace
}  // namespace pgdiode
