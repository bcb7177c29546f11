#include "past/moments/server_process.h"

#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "base/crypto/secret.h"
#include "base/sweep.h"
#include "past/moments/config.h"
#include "standby/process/process.h"

namespace pgdiode::moments {
namespace {

// No other socket has the port, and then only one that asks to share it can get it, as PostgreSQL does.
Result<Fd> HoldPort(const Endpoint& endpoint) {
  const Address address = TRY(Address::Resolve(endpoint));
  Fd socket = TRY(address.OpenSocket(SOCK_STREAM));
  TRY(Bind(socket, address, endpoint));
  SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

Result<Fd> HoldFreePort(const std::string& host, uint16_t first) {
  if (first == 0) return HoldPort({host, 0});
  for (uint16_t offset = 0; offset < kPorts; ++offset) {
    if (Result<Fd> held = HoldPort({host, static_cast<uint16_t>(first + offset)})) return held;
  }
  return Fail(
      fmt::format("all {} ports that this machine has for servers of the past are in use", kPorts),
      "try again in a few minutes. An operator can give its mirrors different values of past.first_port");
}

// A fork would stall the mirror's threads while it copies their page tables.
Result<pid_t> Spawn(const Path& config_file, const Fd& input) {
  std::array<std::string, 4> words = {"pgdiode", "past", "--serve", "--config=" + config_file.string()};
  std::array<char*, words.size() + 1> arguments{};
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/proc/self/exe", &files, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  return error == 0 ? Result<pid_t>(pid) : FailErrno("cannot start a server of the past");
}

Result<> EndServer(const Path& pgdata) {
  // Only a postmaster that ends by itself removes its shared memory.
  std::set<pid_t> pids = TRY(ServerProcesses(pgdata));
  for (const pid_t pid : pids) {
    kill(pid, SIGQUIT);
    kill(pid, SIGCONT);
  }
  for (const Instant deadline = Now() + 2s; !pids.empty() && Now() < deadline; Sleep(2ms, {}))
    std::erase_if(pids, [&](pid_t pid) { return !IsServerProcess(pid, pgdata); });
  return KillServerProcesses(pgdata);
}

}  // namespace

Path ParentOfServers(const Path& data_dir) {
  std::error_code error;
  Path moments = absolute(data_dir) / "moments";
  if (!is_symlink(moments, error)) return moments;
  return moments /
         fmt::format("pgdiode-moments-{:08x}", Crc32c(AsBytes(weakly_canonical(data_dir, error).native())));
}

Result<> RemoveServer(const Path& directory) {
  std::error_code error;
  if (!is_symlink(directory, error)) {
    for (std::filesystem::recursive_directory_iterator at(directory, error), end; !error && at != end;
         at.increment(error)) {
      if (at->path().filename() != "pgdata" || at->is_symlink(error)) continue;
      at.disable_recursion_pending();
      TRY(EndServer(at->path()));
    }
  }
  return RealDisk().Remove(directory);
}

Result<> RemoveLeftServers(const Path& parent) {
  for (const Path& directory : TRY(OwnEntries(RealDisk(), parent, std::regex("[0-9a-f]{16}"))))
    TRY(RemoveServer(directory));
  return {};
}

Result<std::unique_ptr<ServerProcess>> ServerProcess::Start(const Setup& setup, const NamedMoment& moment,
                                                            const std::string& person) {
  std::unique_ptr<ServerProcess> server(new ServerProcess);
  server->port_holder_ = TRY(HoldFreePort(setup.host, setup.first_port));
  server->port_ = Address::Of(server->port_holder_).port();
  const std::string word = fmt::format("{:016x}", RandomNumber());
  server->ticket_ = fmt::format("{} {}", server->port_, word);
  server->directory_ = setup.parent / word;

  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return FailErrno("cannot start a server of the past");
  server->reports_ = Fd(ends[0]);
  const Fd theirs(ends[1]);
  Order order{.moment = moment, .port = server->port_, .keys = DigestOf(setup.channel_keys)};
  Put(server->ticket_, order.ticket);
  Put(person, order.person);
  Put(server->directory_.string(), order.directory);
  if (send(ends[0], &order, sizeof order, 0) < 0) return FailErrno("cannot start a server of the past");
  server->pid_ = TRY(Spawn(setup.config_file, theirs));
  return server;
}

ServerProcess::~ServerProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
}

std::optional<Report> ServerProcess::TakeReport() const {
  Report report;
  const ssize_t size = recv(reports_.get(), &report, sizeof report, MSG_DONTWAIT);
  if (size == sizeof report) return report;
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  report = {.state = Report::kFailed};
  Put("the process of that server of the past has ended", report.text);
  Put("try again. The mirror's log may say why", report.hint);
  return report;
}

}  // namespace pgdiode::moments
