#include "postgres/standby/access/tcp_sessions.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace pgdiode {
namespace {

bool HasTcpSocket(pid_t pid) {
  const Path descriptors = fmt::format("/proc/{}/fd", pid);
  const Result<std::vector<std::string>> names = RealDisk().List(descriptors);
  return !names || std::ranges::any_of(*names, [&](const std::string& name) {
    std::array<char, 32> protocol{};
    return getxattr((descriptors / name).c_str(), "system.sockprotoname", protocol.data(),
                    protocol.size() - 1) > 0 &&
           std::string_view(protocol.data()).starts_with("TCP");
  });
}

}  // namespace

void EndSession(pid_t pid) {
  kill(pid, SIGTERM);
  kill(pid, SIGCONT);
}

Result<> EndTcpSessions(const Path& pgdata, pid_t postmaster, Duration patience) {
  std::set<pid_t> readers = TRY(ServerProcesses(pgdata));
  std::erase_if(readers, [&](pid_t pid) { return pid == postmaster || !HasTcpSocket(pid); });
  for (const pid_t pid : readers) EndSession(pid);
  for (const Instant deadline = Now() + patience;; Sleep(1ms, {})) {
    std::erase_if(readers, [&](pid_t pid) { return !IsServerProcess(pid, pgdata); });
    if (readers.empty()) return {};
    if (Now() > deadline)
      return Fail(fmt::format("the session in process {} does not end", *readers.begin()));
  }
}

}  // namespace pgdiode
