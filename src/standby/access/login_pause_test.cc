#include "standby/access/login_pause.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "standby/process/process.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

class LoginPauseTest : public testing::Test {
 protected:
  ~LoginPauseTest() override { End(server_); }

  // A process that runs `first`, and then sleeps.
  static pid_t Begin(const std::function<void()>& first) {
    const pid_t pid = fork();
    if (pid != 0) return pid;
    first();
    while (true) pause();
  }
  static void End(pid_t pid) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
  // Waits for the server to stop, or to go on.
  bool Changes(int how) const {
    siginfo_t info{};
    return Eventually([&] { return waitid(P_PID, server_, &info, how | WNOHANG) == 0 && info.si_pid != 0; });
  }
  void ExpectToOutlive(int fate) {
    const pid_t owner = Begin([&] {
      const std::unique_ptr<LoginPause> held = LoginPause::Begin(server_);
      while (!IsStopped(server_)) continue;
      raise(fate);
    });
    EXPECT_TRUE(Changes(WCONTINUED));
    EXPECT_FALSE(IsStopped(server_));
    End(owner);
  }

  const pid_t server_ = Begin([] {});
};

// Each has a server of its own, or the last owner's watchdog could cancel the next one's stop.
TEST_F(LoginPauseTest, EndsByItselfIfItsOwnerFreezes) { ExpectToOutlive(SIGSTOP); }
TEST_F(LoginPauseTest, EndsByItselfIfItsOwnerDies) { ExpectToOutlive(SIGKILL); }

TEST_F(LoginPauseTest, LeavesAServerThatSomebodyElseHasStopped) {
  kill(server_, SIGSTOP);
  ASSERT_TRUE(Changes(WSTOPPED));
  EXPECT_EQ(LoginPause::Begin(server_), nullptr);
  EXPECT_TRUE(IsStopped(server_));
}

}  // namespace
}  // namespace pgdiode
