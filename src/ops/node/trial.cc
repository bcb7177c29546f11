#include "ops/node/trial.h"

#include <unistd.h>

#include <set>

#include "ops/node/data_dir.h"
#include "ops/node/key_watch.h"

namespace pgdiode {
namespace {

std::vector<Endpoint> ListenersOf(const Launch& launch) {
  std::vector<Endpoint> listeners = launch.listeners;
  if (launch.config.status_listen) listeners.push_back(*launch.config.status_listen);
  return listeners;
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
      return FailErrno("cannot write in " + directory.string(),
                       "give the directory to the user pgdiode. Outside /var/lib/pgdiode, also add "
                       "ReadWritePaths= to the service with `systemctl edit`, and restart that");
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
  std::set<uint16_t> own_ports;
  for (const Launch& other : running) {
    std::error_code absent;
    own_directory |= equivalent(other.config.data_dir, data_dir, absent);
    for (const Endpoint& listen : ListenersOf(other)) own_ports.insert(listen.port);
  }
  if (!own_directory && DataDirInUse(data_dir)) return Fail(InUse(data_dir));
  std::set<std::string> wanted;
  for (const Endpoint& listen : ListenersOf(launch)) {
    if (!wanted.insert(listen.Text()).second)
      return Fail("two settings have the address " + listen.Text(), "give each a port of its own");
    if (!own_ports.contains(listen.port)) TRY(Listen(listen));
  }
  return {};
}

}  // namespace pgdiode
