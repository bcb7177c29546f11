#include "standby/process/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <fstream>

#include "pagestore/shared_page_map.h"
#include "pgext/log_sink.h"
#include "pgext/shared/board.h"
#include "pgext/shared/bulletin_page.h"
#include "primary/watchdog.h"
#include "standby/process/libraries.h"
#include "standby/process/root_mounts.h"
#include "standby/process/sandbox.h"

namespace pgdiode {
namespace {

std::vector<char*> Pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Its descriptor's number is `lowest` or more.
Result<Fd> FileInMemory(std::string_view bytes, int lowest) {
  const Fd file(memfd_create("pgdiode-library", MFD_CLOEXEC));
  const bool written = file && write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes);
  Fd moved(written ? fcntl(file.get(), F_DUPFD_CLOEXEC, lowest) : -1);
  if (!moved) return FailErrno("cannot make a file in memory");
  return moved;
}

struct Child {
  pid_t pid;
  Fd output;
  Fd errors;  // If they are kept apart.
};

struct Pipe {
  Fd ours;
  Fd theirs;
};

Result<Pipe> MakePipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return FailErrno("cannot make a pipe");
  return Pipe{Fd(ends[0]), Fd(ends[1])};
}

// The child starts in `directory`, and gets SIGQUIT, PostgreSQL's immediate shutdown, when this thread ends.
// A standby, which has `shared` memory, gets SIGINT instead: its extension bounds that fast shutdown.
// A tool, which has no `sandbox`, gets SIGKILL, or initdb would remove the next hub's directory as it ends.
Result<Child> Spawn(std::vector<std::string> command, const RootMounts& mounts, const Path& directory,
                    const Sandbox* sandbox, const std::vector<std::string_view>& libraries = {},
                    std::vector<int> shared = {}, const Path& log_backlog = {}, int standard_output = -1) {
  std::vector<std::string> environment = {"LC_ALL=C"};  // No PG* variable of ours may reach it.
  for (const char* name : kLibraryVariables) {
    if (const char* value = secure_getenv(name)) environment.push_back(fmt::format("{}={}", name, value));
  }
  if (sandbox != nullptr) std::ranges::copy(sandbox->variables(), std::back_inserter(environment));
  Fd backlog;
  if (!log_backlog.empty()) {
    // Without it the server starts all the same, and refuses each login that it cannot record.
    backlog = Fd(open(log_backlog.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  }
  if (backlog) {
    environment.push_back(fmt::format("{}={}", kLogBacklogVariable, PageLedger::kFd + shared.size()));
    shared.push_back(backlog.get());
  }
  // The child finds the libraries as its first descriptors after the standard ones. The loader is given
  // the first, and the second is at kExtensionPath.
  constexpr int kFirstInherited = 3;
  const int end_of_inherited = PageLedger::kFd + static_cast<int>(shared.size());
  std::vector<Fd> inherited;
  inherited.reserve(end_of_inherited);
  for (const std::string_view library : libraries)
    inherited.push_back(TRY(FileInMemory(library, end_of_inherited)));
  if (!libraries.empty()) environment.push_back(fmt::format("LD_PRELOAD=/proc/self/fd/{}", kFirstInherited));
  // The shared ones follow, from PageLedger::kFd on. A place that is -1 stays empty.
  inherited.resize(PageLedger::kFd - kFirstInherited);
  if (sandbox != nullptr)
    inherited[kMirrorsLogFd - kFirstInherited] = Fd(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, end_of_inherited));
  for (const int fd : shared) {
    if (!inherited.emplace_back(fcntl(fd, F_DUPFD_CLOEXEC, end_of_inherited)) && fd >= 0)
      return FailErrno("cannot start " + command[0]);
  }
  const std::vector<char*> arguments = Pointers(command);
  const std::vector<char*> variables = Pointers(environment);
  Pipe output = TRY(MakePipe());
  Pipe errors = sandbox != nullptr ? TRY(MakePipe()) : Pipe();
  if (errors.theirs) {
    // While we are frozen the postmaster loses its log, since it would not reload if it were blocked.
    fcntl(errors.theirs.get(), F_SETFL, O_NONBLOCK);
  }

  const pid_t parent = getpid();
  const pid_t pid = ForkWithSignalsBlocked();
  if (pid < 0) return FailErrno("cannot start " + command[0]);
  if (pid > 0) return Child{pid, std::move(output.ours), std::move(errors.ours)};

  setsid();  // Ctrl-C is for us to handle.
  for (const int number : {SIGINT, SIGQUIT, SIGTERM}) signal(number, SIG_DFL);
  signal(SIGHUP, SIG_IGN);  // A reload may come before the server has set its handler.
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  dup2(standard_output >= 0 ? standard_output : output.theirs.get(), STDOUT_FILENO);
  dup2((errors.theirs ? errors : output).theirs.get(), STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  if (!mounts.Enter()) _exit(1);
  prctl(PR_SET_PDEATHSIG, sandbox == nullptr ? SIGKILL : shared.empty() ? SIGQUIT : SIGINT);
  if (sandbox != nullptr && !sandbox->Enter()) {
    constexpr std::string_view kWhy = "[pgdiode] FATAL:  the kernel refuses its seccomp or Landlock rules\n";
    _exit(write(STDERR_FILENO, kWhy.data(), kWhy.size()) > 0 ? 1 : 127);
  }
  for (int number = kFirstInherited; const Fd& file : inherited) {
    if (!file) close(number);
    if (file && dup2(file.get(), number) < 0) _exit(127);
    ++number;
  }
  closefrom(end_of_inherited);
  if (getppid() == parent && chdir(directory.c_str()) == 0) {
    syscall(SYS_execveat, AT_FDCWD, arguments[0], arguments.data(), variables.data(), 0);
  }
  _exit(127);
}

// Appends what `fd` yields next. Returns false at its end.
bool ReadMore(const Fd& fd, std::string& text) {
  std::array<char, 8192> buffer;
  const ssize_t size = read(fd.get(), buffer.data(), buffer.size());
  if (size > 0) text.append(buffer.data(), size);
  return size > 0 || (size < 0 && errno == EINTR);
}

std::string DescribeExit(int status) {
  return WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                           : fmt::format("was killed by signal {}", WTERMSIG(status));
}

std::string ReadProcFile(pid_t pid, const char* name) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", pid, name)), line);
  return line;
}

Result<bool> AskIfServer(pid_t pid, const Path& pgdata) {
  std::error_code error;
  if (!std::filesystem::equivalent(fmt::format("/proc/{}/cwd", pid), pgdata, error)) return false;
  const std::string path = fmt::format("/proc/{}/comm", pid);
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno != ENOENT && errno != ESRCH) return FailErrno("cannot open " + path);
  std::string name;
  return file && ReadMore(file, name) && name == "postgres\n";
}

bool HasAny(std::string_view line, std::initializer_list<std::string_view> phrases) {
  for (const std::string_view phrase : phrases) {
    if (line.find(phrase) != std::string_view::npos) return true;
  }
  return false;
}

// What our own reloads and every end of WAL make the server say.
bool IsRoutine(std::string_view line) {
  return HasAny(line, {"LOG:  received SIGHUP", "LOG:  parameter \"", "LOG:  waiting for WAL",
                       "FATAL:  terminating walreceiver process due to administrator command"});
}

}  // namespace

Result<std::string> RunProgram(const std::vector<std::string>& command, const RootDirectory& root,
                               const Path& pgdata) {
  const RootMounts mounts = TRY(RootMounts::Plan(root, pgdata));
  if (root.Locate(command[0]).empty())
    return Fail(fmt::format("{} has no program {}", root.Name(), command[0]),
                "postgres.root must hold a whole system, with PostgreSQL");
  const Child child = TRY(Spawn(command, mounts, "/", nullptr));
  std::string output;
  while (ReadMore(child.output, output)) continue;
  int status = 0;
  while (waitpid(child.pid, &status, 0) < 0 && errno == EINTR) continue;
  if (status != 0) return Fail(fmt::format("{} {}: {}", command[0], DescribeExit(status), output));
  return output;
}

bool IsServerProcess(pid_t pid, const Path& pgdata) { return AskIfServer(pid, pgdata).value_or(false); }

Result<std::set<pid_t>> ServerProcesses(const Path& pgdata) {
  std::set<pid_t> pids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const auto pid = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (pid > 0 && TRY(AskIfServer(pid, pgdata))) pids.insert(pid);
  }
  if (error) return Fail("cannot list /proc: " + error.message());
  return pids;
}

Result<> KillServerProcesses(const Path& pgdata) {
  for (const Instant deadline = Now() + 3s;; Sleep(10ms, {})) {
    const std::set<pid_t> pids = TRY(ServerProcesses(pgdata));
    if (pids.empty()) return {};
    if (Now() > deadline) {
      return Fail(fmt::format("process {} of the last standby does not end", *pids.begin()),
                  "check whether the disk of " + pgdata.string() + " hangs");
    }
    for (const pid_t pid : pids) kill(pid, SIGKILL);
  }
}

bool IsStopped(pid_t pid) { return HasAny(ReadProcFile(pid, "stat"), {") T ", ") t "}); }

bool IsAsleep(pid_t pid) { return HasAny(ReadProcFile(pid, "stat"), {") S "}); }

bool HasLostSharedMemory(pid_t pid) {
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(maps, line);) {
    if (line.ends_with(" (deleted)") && HasAny(line, {" /dev/shm/PostgreSQL."})) return true;
  }
  return false;
}

int64_t PrivateMemory(pid_t pid) {
  int64_t all = 0;
  int64_t resident = 0;
  int64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> all >> resident >> shared;
  return resident - shared;
}

bool HasTcpSocket(pid_t pid, const Path& pgdata) {
  if (!AskIfServer(pid, pgdata).value_or(true)) return false;
  const Path descriptors = fmt::format("/proc/{}/fd", pid);
  const Result<std::vector<std::string>> names = RealDisk().List(descriptors);
  return !names || std::ranges::any_of(*names, [&](const std::string& name) {
    std::array<char, 32> protocol{};
    return getxattr((descriptors / name).c_str(), "system.sockprotoname", protocol.data(),
                    protocol.size() - 1) > 0 &&
           std::string_view(protocol.data()).starts_with("TCP");
  });
}

void Terminate(const Termination& session) {
  spdlog::warn("ending the session in process {}: {}", session.pid, session.reason);
  kill(session.pid, SIGTERM);
  kill(session.pid, SIGCONT);
}

Result<std::shared_ptr<Postmaster>> Postmaster::Start(const RootDirectory& root, const Path& bin_dir,
                                                      const Path& pgdata, std::string_view extension,
                                                      int page_map, const Bulletin& bulletin,
                                                      const std::vector<int>& shared, const Path& log_backlog,
                                                      const Path& readable) {
  const RootMounts mounts = TRY(RootMounts::Plan(root, pgdata, readable));
  const Sandbox sandbox(bin_dir, pgdata, Sandbox::Network::kDenied, root, readable);
  static_assert(BulletinPage::kFd == PageLedger::kFd + 1 && StandbyBoard::kFd == BulletinPage::kFd + 1);
  std::vector<int> descriptors = {page_map, bulletin.descriptor()};
  descriptors.insert(descriptors.end(), shared.begin(), shared.end());
  Child child = TRY(Spawn({bin_dir / "postgres", "-D", pgdata}, mounts, pgdata, &sandbox,
                          {ShimLibrary(), extension}, descriptors, log_backlog));
  return Adopt(child.pid, pgdata, &bulletin.page(), std::move(child.errors), std::move(child.output));
}

Result<std::shared_ptr<Postmaster>> Postmaster::StartPlain(const Path& bin_dir, const Path& pgdata,
                                                           const Sandbox& sandbox, std::string_view library,
                                                           const Path& log_backlog) {
  Child child = TRY(Spawn({bin_dir / "postgres", "-D", pgdata}, {}, pgdata, &sandbox,
                          {HubShimLibrary(), library}, {}, log_backlog, STDERR_FILENO));
  return Adopt(child.pid, pgdata, nullptr, std::move(child.errors), std::move(child.output));
}

std::shared_ptr<Postmaster> Postmaster::Adopt(pid_t pid, const Path& pgdata, BulletinPage* bulletin,
                                              Fd server_log, Fd sessions_log) {
  auto server = std::make_shared<Postmaster>();
  server->pgdata_ = pgdata;
  server->bulletin_ = bulletin;
  server->pid_ = pid;
  server->log_thread_ =
      StartThread("standby-log", [self = server.get(), server_log = std::move(server_log),
                                  sessions_log = std::move(sessions_log)](const std::stop_token& stop) {
        self->RelayLogs(server_log, sessions_log, stop);
      });
  return server;
}

void Postmaster::Send(int signal) {
  ended_.With([&](const auto& ended) {
    if (!ended) kill(pid_, signal);  // Until it is reaped, the number cannot be another process's.
  });
  // A stopped postmaster passes nothing on, and its sessions would keep their old settings.
  if (signal != SIGHUP || !IsStopped(pid_)) return;
  for (const pid_t pid : ServerProcesses(pgdata_).value_or(std::set<pid_t>())) kill(pid, SIGHUP);
}

std::optional<std::string> Postmaster::Ended() {
  return ended_.With([&](std::optional<std::string>& ended) {
    int status = 0;
    if (!ended && waitpid(pid_, &status, WNOHANG) != 0) ended = DescribeExit(status);
    return ended;
  });
}

void Postmaster::Stop(int signal) {
  const auto ask = [&](int how, Duration patience) {
    Send(how);
    Send(SIGCONT);
    for (const Instant deadline = Now() + patience; !Ended() && Now() < deadline;) Sleep(5ms, {});
  };
  if (signal != SIGQUIT) ask(signal, 10s);
  ask(SIGQUIT, 1s);
  // A busy session does not notice that its postmaster has died, and would go on answering.
  if (const Result<> killed = KillServerProcesses(pgdata_); !killed)
    spdlog::error("{}", killed.error().Text());
  ask(SIGKILL, 1s);
  log_thread_ = {};
}

// A reader chooses much of what its session logs, line ends included. So the library sends that to standard
// output, and only standard error is believed.
void Postmaster::RelayLogs(const Fd& server_log, const Fd& sessions_log, const std::stop_token& stop) {
  constexpr size_t kMaxLineBytes = 2000;  // A longer line is logged in parts.
  const auto relay = [&](const std::string& line, bool own) {
    if (own && IsRoutine(line)) return;
    const std::string_view body = std::string_view(line).substr(line.find(' ') + 1);  // After "[pid] ".
    const bool fatal = own && (body.starts_with("FATAL:") || body.starts_with("PANIC:"));
    spdlog::log(fatal ? spdlog::level::warn : spdlog::level::info, "postgres {}", line);
    if (fatal) last_fatal_line_.Set(std::string(body));
  };
  std::atomic<uint32_t> none = 0;
  std::atomic<uint32_t>& left_out = bulletin_ != nullptr ? bulletin_->session_messages.left_out : none;
  Instant next_count;
  const std::array logs = {&server_log, &sessions_log};
  std::array<pollfd, 2> waiting = {{{server_log.get(), POLLIN, 0}, {sessions_log.get(), POLLIN, 0}}};
  std::array<std::string, 2> texts;
  while (waiting[0].fd >= 0 || waiting[1].fd >= 0) {
    if (left_out > 0 && Now() >= next_count) {
      spdlog::info("postgres: {} messages of sessions left out", left_out.exchange(0));
      next_count = Now() + 1s;
    }
    if (poll(waiting.data(), waiting.size(), 1000) <= 0) {
      if (stop.stop_requested()) return;
      continue;
    }
    for (size_t index = 0; index < logs.size(); ++index) {
      std::string& text = texts[index];
      if (waiting[index].revents != 0 && !ReadMore(*logs[index], text)) waiting[index].fd = -1;
      for (size_t end = 0; (end = std::min(text.find('\n'), kMaxLineBytes)) < text.size();) {
        relay(text.substr(0, end), logs[index] == &server_log);
        text.erase(0, text[end] == '\n' ? end + 1 : end);
      }
    }
  }
}

std::string Postmaster::last_complaint() const {
  if (bulletin_ == nullptr) return last_fatal_line_.Get();
  const BulletinPage::Message failure = bulletin_->last_failure;
  return failure[0] != 0 ? failure.data() : last_fatal_line_.Get();
}

}  // namespace pgdiode
