#include "ops/node/trial.h"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "ops/node/data_dir.h"
#include "ops/node/key_watch.h"

namespace pgdiode {
namespace {

std::vector<Endpoint> ListenersOf(const Launch& launch) {
  std::vector<Endpoint> listeners = launch.listeners;
  if (launch.config.status_listen) listeners.push_back(*launch.config.status_listen);
  return listeners;
}

// As /proc/net/tcp and tcp6 write it. Empty for a name.
std::string KernelForm(const std::string& host) {
  std::array<uint32_t, 4> words{};
  if (inet_pton(AF_INET, host.c_str(), words.data()) == 1) return fmt::format("{:08X}", words[0]);
  if (inet_pton(AF_INET6, host.c_str(), words.data()) == 1)
    return fmt::format("{:08X}", fmt::join(words, ""));
  return "";
}

// The addresses, in the kernel's form, on which any process listens at that port.
std::set<std::string> ListeningAt(uint16_t port) {
  constexpr std::string_view kListening = "0A";
  std::set<std::string> hosts;
  for (const char* path : {"/proc/self/net/tcp", "/proc/self/net/tcp6"}) {
    std::ifstream table(path);
    for (std::string line, slot, local, remote, state; std::getline(table, line);) {
      std::istringstream(line) >> slot >> local >> remote >> state;
      if (state == kListening && local.ends_with(fmt::format(":{:04X}", port)))
        hosts.insert(local.substr(0, local.find(':')));
    }
  }
  return hosts;
}

// A bind cannot tell whether one of `own` is in the way, or somebody else. The kernel's list can.
Result<> TryPort(const Endpoint& listen, std::vector<Endpoint> own) {
  std::erase_if(own, [&](const Endpoint& each) { return each.port != listen.port; });
  std::set<std::string> own_hosts;
  for (const Endpoint& each : own) {
    // A name may stand for several addresses.
    if (each.host == listen.host || KernelForm(each.host).empty()) return {};
    own_hosts.insert(KernelForm(each.host));
  }
  const std::string wanted = KernelForm(listen.host);
  const bool wildcard = wanted.find_first_not_of('0') == std::string::npos;
  const auto is_in_the_way = [&](const std::string& host) {
    return !own_hosts.contains(host) && (wildcard ? host.size() == wanted.size() : host == wanted);
  };
  if (own.empty() || std::ranges::any_of(ListeningAt(listen.port), is_in_the_way)) TRY(Listen(listen));
  return {};
}

}  // namespace

Result<> TryAddress(const Endpoint& listen) {
  const Address address = TRY(Address::Resolve({listen.host, 0}));
  return Bind(TRY(address.OpenSocket(SOCK_DGRAM)), address, listen);
}

Result<> TryDirectory(Path directory) {
  directory = absolute(directory);
  while (eaccess((directory / "").c_str(), W_OK | X_OK) != 0) {
    if (errno != ENOENT || !directory.has_relative_path()) {
      const bool read_only = errno == EROFS;
      Result<> failure =
          FailErrno("cannot write in " + directory.string(),
                    "give the directory to the user pgdiode. Outside /var/lib/pgdiode, also add "
                    "ReadWritePaths= to the service with `systemctl edit`, and restart that");
      if (read_only) failure.error().code = kReadOnlyDirectory;
      return failure;
    }
    directory = directory.parent_path();
  }
  return {};
}

Result<> TryLaunch(const Launch& launch) {
  const NodeConfig& config = launch.config;
  for (const Endpoint& listen : ListenersOf(launch)) TRY(TryAddress(listen));
  TRY(TryDirectory(config.data_dir));
  if (RealDisk().Exists(config.data_dir)) {
    TRY(VetDataDir(config.data_dir, DataDirOwner(config)));
    TRY(KeyWatch::Vet(config));
  }
  return launch.try_rest();
}

Result<> TryClaims(const Launch& launch, const std::vector<Launch>& running) {
  const Path& data_dir = launch.config.data_dir;
  bool own_directory = false;
  std::vector<Endpoint> own_listeners;
  for (const Launch& other : running) {
    std::error_code absent;
    own_directory |= equivalent(other.config.data_dir, data_dir, absent);
    for (const Endpoint& listen : ListenersOf(other)) own_listeners.push_back(listen);
  }
  if (!own_directory && DataDirInUse(data_dir)) return Fail(InUse(data_dir));
  // A receiver starts within its reload, which is the better trial: `running` lacks its channel's port.
  if (launch.config.keys.role == Role::kReceiver) return {};
  std::set<std::string> wanted;
  for (const Endpoint& listen : ListenersOf(launch)) {
    if (!wanted.insert(listen.Text()).second)
      return Fail("two settings have the address " + listen.Text(), "give each a port of its own");
    TRY(TryPort(listen, own_listeners));
  }
  return {};
}

}  // namespace pgdiode
