#include <sched.h>

#include <csignal>

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

TEST_F(StandbyTest, LateReplayCancelsLongQueriesBeyondOneForEachCore) {
  // The standby's threads inherit the one core of the thread that starts them.
  std::jthread([&] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    Start();
  }).join();
  ASSERT_TRUE(Opens());
  const auto running = [&](const std::string& where) {
    return AskAsSuperuser("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND " + where);
  };
  const std::string busy = "DO $$ BEGIN LOOP END LOOP; END $$";
  Connection oldest = Login("bob").value();
  Connection asleep = Login("bob").value();
  Connection excess = Login("alice").value();
  ASSERT_TRUE(oldest.Send(busy) && asleep.Send("SELECT pg_sleep(600)"));
  ASSERT_TRUE(Eventually([&] { return running("usename = 'bob'") == "2"; }));
  ASSERT_TRUE(excess.Send(busy));
  ASSERT_TRUE(Eventually(
      [&] { return running("usename = 'alice' AND query_start < now() - interval '2 s'") == "1"; }));

  const pid_t startup = ProcessOf("startup");
  kill(startup, SIGSTOP);
  const Lsn end = Ship();
  EXPECT_THAT(excess.Finish().error().message, HasSubstr("canceling statement"));
  EXPECT_TRUE(Reaches([](const StandbyStatus& status) {
    return !status.warnings.empty() && status.warnings[0].starts_with("readers overload");
  }));
  EXPECT_EQ(running("usename = 'bob'"), "2");
  kill(startup, SIGCONT);
  EXPECT_TRUE(Replays(end));
}

}  // namespace
}  // namespace pgdiode
