#include "standby/process/sandbox.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

namespace pgdiode {
namespace {

// Exits with 0 if it gets into the sandbox and can then read the file.
[[noreturn]] void ReadFromSandbox(const Path& file, bool descriptors_to_spare) {
  const Sandbox rehearsal("/usr/bin",
                          "/nonexistent");  // UBSan needs a pipe for each type that it first meets.
  rlimit files{};
  CHECK(getrlimit(RLIMIT_NOFILE, &files) == 0);
  const rlimit none{0, files.rlim_max};
  CHECK(descriptors_to_spare || setrlimit(RLIMIT_NOFILE, &none) == 0);
  const Sandbox sandbox("/usr/bin", "/nonexistent");
  CHECK(setrlimit(RLIMIT_NOFILE, &files) == 0);
  _exit(sandbox.Enter() && RealDisk().Open(file, Disk::Mode::kRead) ? 0 : 1);
}

TEST(Sandbox, IsNoWeakerForAWantOfDescriptors) {
  const auto reads = [](bool descriptors_to_spare) {
    const pid_t child = fork();
    if (child == 0) ReadFromSandbox("/dev/zero", descriptors_to_spare);
    int status = 0;
    CHECK(waitpid(child, &status, 0) == child && WIFEXITED(status));
    return WEXITSTATUS(status) == 0;
  };
  if (reads(true)) GTEST_SKIP() << "this kernel has no Landlock";
  EXPECT_FALSE(reads(false));
}

// As `dpkg -x` leaves Debian's package. A standby may read all of /dev/shm, so this is elsewhere.
TEST(Sandbox, LetsAServerReadItsShareDirectoryOutsideItsPrefix) {
  std::string root = "/var/tmp/pgdiode-prefix-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  const Path bin = root + "/usr/lib/postgresql/15/bin";
  const Path share = root + "/usr/share/postgresql/15";
  for (const Path& file :
       {bin / "postgres", share / "tsearch_data/english.stop", share / "timezonesets/Default"}) {
    ASSERT_TRUE(RealDisk().MakeDirectories(file.parent_path()) && RealDisk().ReplaceFile(file, "text"));
  }
  const Sandbox sandbox(bin, "/nonexistent");
  const pid_t child = fork();
  if (child == 0) _exit(sandbox.Enter() && RealDisk().ReadFile(share / "timezonesets/Default") ? 0 : 1);
  int status = 0;
  CHECK(waitpid(child, &status, 0) == child);
  std::filesystem::remove_all(root);
  EXPECT_EQ(status, 0);
}

TEST(Sandbox, DeniesUserNamespacesAsTheBanAloneDoes) {
  const auto can_unshare = [](const auto& enter) {
    const pid_t child = fork();
    if (child == 0) _exit(!enter() ? 2 : unshare(CLONE_NEWUSER) != 0);
    int status = 0;
    CHECK(waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) != 2);
    return status == 0;
  };
  if (!can_unshare([] { return true; })) GTEST_SKIP() << "this machine allows no user namespace";
  const Sandbox sandbox("/usr/bin", "/nonexistent");
  const NamespaceBan ban;
  EXPECT_FALSE(can_unshare([&] { return sandbox.Enter(); }));
  EXPECT_FALSE(can_unshare([&] { return ban.Enter(); }));
}

#ifdef __x86_64__
// The same call has another number in the x32 convention.
TEST(Sandbox, LetsNoCallThroughByAnotherConvention) {
  const Sandbox sandbox("/usr/bin", "/nonexistent");
  const pid_t child = fork();
  if (child == 0) {
    if (sandbox.Enter()) syscall(__X32_SYSCALL_BIT | SYS_umask, S_IWGRP | S_IWOTH);
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_TRUE(testing::KilledBySignal(SIGSYS)(status));
}
#endif

}  // namespace
}  // namespace pgdiode
