#include "site/children.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "base/thread.h"
#include "site/subprocess.h"

namespace pgdiode {
namespace {

constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 16s;
constexpr Duration kStopPatience = 100s;  // A mirror's stop waits for its PostgreSQL.

Endpoint EndpointOf(const std::string& listen) { return Endpoint::Parse(listen).value_or(Endpoint()); }

bool IsMirror(const SiteProgram& program) {
  return program.command.size() > 1 && program.command[1] == "mirror";
}

}  // namespace

// A socket that is bound like this, and does not listen, is in nobody's way.
bool HasListener(const std::string& listen) {
  const Result<Address> address = Address::Resolve(EndpointOf(listen));
  if (!address) return false;
  const Result<Fd> socket = address->OpenSocket(SOCK_STREAM);
  const int on = 1;
  return socket && setsockopt(socket->get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
         bind(socket->get(), address->get(), address->size) != 0 && errno == EADDRINUSE;
}

Children::~Children() {
  Want({}, Now());
  while (!children_.empty() && Sleep(10ms, {})) Tend(Now());
}

void Children::Want(const SitePrograms& programs, Instant now) {
  for (auto& [name, child] : children_) {
    if (programs.contains(name)) continue;
    child.wanted.reset();
    Stop(child, now);
  }
  for (const auto& [name, program] : programs) {
    Child& child = children_[name];
    if (!child.wanted || child.wanted->command != program.command || child.wanted->fixed != program.fixed) {
      Stop(child, now);
    } else if (child.pid != 0 && program.reloads) {
      kill(child.pid, SIGHUP);
    }
    child.wanted = program;
    child.start_at = now;
    child.data_dirs.insert(program.data_dirs.begin(), program.data_dirs.end());
  }
  FreePortsFor(programs);
}

// A mirror that waits for its turn may listen on its old port again.
void Children::ForgetFreedPorts(Child& child) {
  if (!child.wanted || IsMirror(*child.wanted)) return;
  std::erase_if(child.listeners, [&](const std::string& listen) {
    return !child.wanted->listeners.contains(listen) && !HasListener(listen);
  });
}

// A reload would not do: two programs that trade ports would each find the other in its way.
void Children::FreePortsFor(const SitePrograms& programs) {
  std::map<uint16_t, std::string> takers;
  for (const auto& [name, program] : programs) {
    for (const std::string& listen : program.listeners) {
      if (children_.at(name).listeners.insert(listen).second) takers[EndpointOf(listen).port] = name;
    }
  }
  for (auto& [name, child] : children_) {
    ForgetFreedPorts(child);
    for (const std::string& listen : child.listeners) {
      const auto taker = takers.find(EndpointOf(listen).port);
      const bool keeps = child.wanted && child.wanted->listeners.contains(listen);
      if (keeps || taker == takers.end() || taker->second == name) continue;
      Stop(child, Now());
      while (child.pid != 0 && Sleep(10ms, {})) Reap(name, child, Now());
    }
  }
}

Children::State Children::StateOf(const std::string& name) const {
  const Child& child = children_.at(name);
  return {child.kill_at ? 0 : child.pid, child.failures, child.failed_pid, child.data_dirs};
}

void Children::Tend(Instant now) {
  for (auto& [name, child] : children_) {
    if (child.pid != 0) Reap(name, child, now);
    if (child.pid == 0 && child.wanted && now >= child.start_at) Start(name, child, now);
  }
  std::erase_if(children_, [](const auto& entry) { return entry.second.pid == 0 && !entry.second.wanted; });
}

void Children::Stop(Child& child, Instant now) {
  if (child.pid == 0 || child.kill_at) return;
  kill(child.pid, SIGTERM);
  child.kill_at = now + kStopPatience;
}

void Children::Reap(const std::string& name, Child& child, Instant now) {
  if (child.kill_at && now >= *child.kill_at) kill(child.pid, SIGKILL);
  int status = 0;
  if (waitpid(child.pid, &status, WNOHANG) == 0) return;
  const pid_t pid = std::exchange(child.pid, 0);
  if (std::exchange(child.kill_at, std::nullopt) || ExitStatus(status) == 0) {
    spdlog::info("{}: stopped", name);
    child.start_at = std::max(now, child.started_at + kFirstPause);
    return;
  }
  ++child.failures;
  child.failed_pid = pid;
  const bool ran_well = now - child.started_at > 2 * kLongestPause;
  child.pause = ran_well ? kFirstPause : std::clamp(2 * child.pause, kFirstPause, kLongestPause);
  child.start_at = now + child.pause;
  spdlog::error("{}: ended with status {}. Starting it again in {} s", name, ExitStatus(status),
                Seconds(child.pause));
}

void Children::Start(const std::string& name, Child& child, Instant now) const {
  std::vector<std::string> command = child.wanted->command;
  if (command.front() == SiteProgram::kPgdiode) command.front() = pgdiode_;
  const Result<pid_t> pid = [&]() -> Result<pid_t> {
    // A program with no nodes shows that it runs by listening, so another's socket would pass for it.
    for (const std::string& listen : child.wanted->listeners) {
      if (child.data_dirs.empty() && HasListener(listen))
        return Fail(fmt::format("cannot listen on {}: another program does", listen));
    }
    return StartProgram(std::move(command), name, child.wanted->niceness, IsMirror(*child.wanted));
  }();
  child.pid = pid.value_or(0);
  child.listeners = child.wanted->listeners;
  child.started_at = now;
  child.start_at = now + kFirstPause;
  if (pid) {
    spdlog::info("{}: started as process {}", name, *pid);
  } else {
    ++child.failures;
    child.failed_pid = 0;
    spdlog::error("{}: {}", name, pid.error().message);
  }
}

}  // namespace pgdiode
