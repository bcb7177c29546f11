#include "ops/node/child_process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/text/toml_file.h"
#include "base/units.h"

namespace pgdiode {
namespace {

// It has the node's process ID. The command's standard input is then the file's text.
constexpr std::string_view kNodeVariable = "PGDIODE_STARTED_BY";

std::vector<char*> Pointers(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

// A fork would stall the node's threads while it copies their page tables.
Result<pid_t> Spawn(std::vector<std::string> words, const std::string& input, Fd& output) {
  const Fd text(memfd_create("pgdiode-config", MFD_CLOEXEC));
  std::array<int, 2> ends{};
  if (!text || std::cmp_not_equal(pwrite(text.get(), input.data(), input.size(), 0), input.size()) ||
      pipe2(ends.data(), O_CLOEXEC) != 0)
    return FailErrno("cannot start a process");
  output = Fd(ends[0]);
  const Fd theirs(ends[1]);
  std::vector<std::string> variables{fmt::format("{}={}", kNodeVariable, getpid())};
  for (char** variable = environ; *variable != nullptr; ++variable) variables.emplace_back(*variable);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, text.get(), STDIN_FILENO);
  for (const int fd : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&files, theirs.get(), fd);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);  // To none.
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/proc/self/exe", &files, &attributes, Pointers(words).data(),
                                Pointers(variables).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  return error == 0 ? Result<pid_t>(pid) : FailErrno("cannot start a process");
}

// A process whose disk hangs outlasts even SIGKILL, and is left.
void End(pid_t pid) {
  for (const int signal : {SIGTERM, SIGKILL}) {
    kill(pid, signal);
    for (const Instant deadline = Now() + 1s; Now() < deadline; std::this_thread::sleep_for(10ms)) {
      if (waitpid(pid, nullptr, WNOHANG) != 0) return;
    }
  }
}

}  // namespace

Result<ConfigInForce> ConfigInForce::Read(const Path& path) {
  return ConfigInForce{absolute(path), TRY(RealDisk().ReadFile(path, TomlFile::kMaxBytes))};
}

Result<bool> ChildProcess::Run(std::vector<std::string> words, const ConfigInForce& config,
                               const Limits& limits, const std::function<void(const std::string&)>& hear,
                               const std::stop_token& stop) {
  constexpr Duration kTick = 50ms;
  words.insert(words.begin(), "pgdiode");
  const std::string name = fmt::format("`{}`", fmt::join(words, " "));
  words.push_back("--config=" + config.path.string());
  Fd output;
  const pid_t pid = TRY(Spawn(std::move(words), config.text, output));
  std::string text;
  Duration silence{};  // It counts ticks, since the whole machine may have been paused.
  Instant last_line = Now();
  for (std::array<char, 4096> buffer{};;) {
    if (stop.stop_requested() || silence > limits.silence || Now() - last_line > limits.idling) {
      End(pid);
      return Fail(fmt::format("{} was ended after {} without progress", name,
                              FormatSeconds(Seconds(Now() - last_line))));
    }
    pollfd readable{output.get(), POLLIN, 0};
    silence = poll(&readable, 1, kTick / 1ms) > 0 ? Duration() : silence + kTick;
    if (silence > Duration()) continue;
    const ssize_t size = read(output.get(), buffer.data(), buffer.size());
    if (size <= 0) break;
    // A zero byte is a sign of life.
    std::ranges::remove_copy(std::span(buffer).first(size), std::back_inserter(text), '\0');
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      hear(text.substr(0, end));
      last_line = Now();
    }
  }
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  return status == 0;
}

Result<> ChildProcess::AttendNode(const Path& config_file) {
  const char* const node = getenv(std::string(kNodeVariable).c_str());  // NOLINT(concurrency-mt-unsafe)
  if (node == nullptr) return {};
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (std::to_string(getppid()) != node) return Fail("the node that started this command has ended");
  std::string text(TomlFile::kMaxBytes, '\0');
  const ssize_t size = pread(STDIN_FILENO, text.data(), text.size(), 0);
  if (size < 0) return FailErrno("cannot read the node's configuration");
  TomlFile::Substitute(config_file, text.substr(0, size));
  std::thread([] {
    while (write(STDOUT_FILENO, "", 1) == 1) std::this_thread::sleep_for(1s);
  }).detach();
  return {};
}

}  // namespace pgdiode
