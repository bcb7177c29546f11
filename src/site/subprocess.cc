#include "site/subprocess.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/text/printable.h"
#include "standby/process/sandbox.h"

namespace pgdiode {
namespace {

std::vector<char*> NullTerminated(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  for (size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
  return pointers;
}

}  // namespace

Result<Fd> MemoryFile(std::string_view content) {
  Fd file(memfd_create("pgdiode", MFD_CLOEXEC));
  if (!file || pwrite(file.get(), content.data(), content.size(), 0) != std::ssize(content))
    return FailErrno("cannot make a file in memory");
  return file;
}

int ExitStatus(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

Result<int> RunCommand(std::vector<std::string> command, std::string_view input, int output) {
  const Fd file = TRY(MemoryFile(input));
  const std::vector<char*> arguments = NullTerminated(command);
  std::ignore = std::fflush(stdout);
  posix_spawn_file_actions_t actions;
  CHECK(posix_spawn_file_actions_init(&actions) == 0);
  CHECK(posix_spawn_file_actions_adddup2(&actions, file.get(), STDIN_FILENO) == 0);
  if (output != STDOUT_FILENO) CHECK(posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO) == 0);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  int status = 0;
  if (error != 0 || waitpid(pid, &status, 0) != pid) return FailErrno("cannot run " + command[0]);
  return ExitStatus(status);
}

Result<pid_t> StartProgram(std::vector<std::string> command, const std::string& log_name, int niceness,
                           bool is_mirror) {
  std::vector<std::string> environment = {fmt::format("{}={}", kLogNameVariable, log_name)};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    // Only a service's main process may speak to systemd.
    if (!std::string_view(*variable).starts_with("NOTIFY_SOCKET=")) environment.emplace_back(*variable);
  }
  const std::vector<char*> arguments = NullTerminated(command);
  const std::vector<char*> variables = NullTerminated(environment);
  const NamespaceBan ban;
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return FailErrno("cannot start " + command[0]);
  if (pid > 0) return pid;

  sigset_t hangup;
  sigemptyset(&hangup);
  sigaddset(&hangup, SIGHUP);
  pthread_sigmask(SIG_SETMASK, &hangup, nullptr);
  if (niceness != 0) setpriority(PRIO_PROCESS, 0, niceness);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() == parent && (is_mirror || ban.Enter()))
    execve(arguments[0], arguments.data(), variables.data());
  _exit(127);
}

}  // namespace pgdiode
