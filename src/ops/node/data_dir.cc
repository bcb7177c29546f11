#include "ops/node/data_dir.h"

#include <fcntl.h>
#include <sys/file.h>

#include "link/spool/state_file.h"
#include "ops/node/control.h"
#include "ops/node/wait_until.h"

namespace pgdiode {
namespace {

constexpr const char* kOwner = "owner";

// Every node keeps small records, which no stranger's file can be mistaken for. One that has lost all its
// files has only directories left.
bool IsOurs(const Path& directory, const std::vector<std::string>& names) {
  Disk& disk = RealDisk();
  const auto is_record = [&](const std::string& name) {
    const Result<std::string> content = disk.ReadFile(directory / name, 16 << 20);
    return content && UnwrapRecord(AsBytes(*content), name).value_or(std::nullopt);
  };
  const auto is_directory = [&](const std::string& name) { return disk.List(directory / name).has_value(); };
  const Path control = directory / ControlSocket::kDirectory;
  const auto is_socket = [&](const std::string& name) {
    std::error_code unknown;
    return std::filesystem::is_socket(control / name, unknown);
  };
  const auto sockets = disk.List(control);
  return sockets && (std::ranges::any_of(names, is_record) ||
                     (std::ranges::all_of(*sockets, is_socket) && std::ranges::all_of(names, is_directory)));
}

}  // namespace

std::string DataDirOwner(const NodeConfig& config) {
  return fmt::format("a {} of historian \"{}\"", RoleName(config.keys.role),
                     config.keys.verifier.historian());
}

Result<bool> VetDataDir(const Path& directory, const std::string& owner) {
  Disk& disk = RealDisk();
  if (const auto saved = TRY(LoadState(disk, directory / kOwner))) {
    if (AsText(*saved) == owner) return true;
    return Fail(fmt::format("{} belongs to {}, and this is {}", directory.string(), AsText(*saved), owner),
                "give each node a data_dir of its own. Nothing was changed");
  }
  std::vector<std::string> names = TRY(disk.List(directory));
  std::erase(names, "lost+found");
  std::erase(names, std::string(kOwner) + ".new");
  if (!names.empty() && !disk.Exists(directory / kOwner) && !IsOurs(directory, names)) {
    return Fail(directory.string() + " holds files that are not pgdiode's",
                "use an empty directory. Nothing was changed");
  }
  return false;
}

// A node that starts at this very moment waits for the lock.
bool DataDirInUse(const Path& data_dir) {
  const Fd lock(open(data_dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return lock && flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
}

Error InUse(const Path& data_dir) {
  return {data_dir.string() + " is in use by another pgdiode process",
          "give each node a data_dir of its own"};
}

Result<Fd> ClaimDataDir(const NodeConfig& config) {
  return ClaimDataDir(config.data_dir, DataDirOwner(config));
}

Result<Fd> ClaimDataDir(const Path& directory, const std::string& owner) {
  Disk& disk = RealDisk();
  if (!disk.Exists(directory)) TRY(disk.MakeDirectories(directory));
  Fd lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return FailErrno("cannot open " + directory.string());
  // A process that was just killed can take a moment to let go.
  if (!WaitUntil(3s, [&] { return flock(lock.get(), LOCK_EX | LOCK_NB) == 0; })) {
    if (errno != EWOULDBLOCK)
      return FailErrno("cannot lock " + directory.string(), "use a local file system");
    return Fail(InUse(directory));
  }

  if (!TRY(VetDataDir(directory, owner))) TRY(SaveState(disk, directory / kOwner, AsBytes(owner)));
  TRY(disk.MakeDirectories(directory / ControlSocket::kDirectory));
  return lock;
}

}  // namespace pgdiode
