#include <gtest/gtest.h>
#include <sys/wait.h>

#include "site/children.h"
#include "site/subprocess.h"
#include "tests/testing/text_edits.h"

namespace pgdiode {
namespace {

// As the service of 0.5.0 writes it, but for the process id.
constexpr const char* kHandedOver =
    R"({"mirror north":{"command":["pgdiode","mirror","--config=north.toml"],"fixed":"a = 1\n","pid":PID}})";

TEST(ChildrenHandover, AMirrorThatAnEarlierReleaseHandedOverRunsOn) {
  const pid_t pid = StartProgram({"/bin/sleep", "infinity"}, "mirror north", 0, true).value();
  const Fd file = MemoryFile(Replaced(kHandedOver, "PID", std::to_string(pid))).value();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread uses the environment
  ASSERT_EQ(setenv("PGDIODE_CHILDREN_FD", std::to_string(dup(file.get())).c_str(), 1), 0);
  {
    Children children("/bin/false");
    ASSERT_TRUE(children.Inherit(Now()));
    children.Want(
        {{"mirror north",
          {.command = {"pgdiode", "mirror", "--config=north.toml"}, .fixed = "a = 1\n", .reloads = false}}},
        Now());
    // The first fatal signal decides the status, so a SIGTERM from Want() would show.
    kill(pid, SIGKILL);
    siginfo_t ended{};
    ASSERT_EQ(waitid(P_PID, pid, &ended, WEXITED | WNOWAIT), 0);
    EXPECT_EQ(ended.si_status, SIGKILL);
  }
  EXPECT_EQ(waitpid(pid, nullptr, WNOHANG), -1) << "the service has not taken the process for its own";
}

}  // namespace
}  // namespace pgdiode
