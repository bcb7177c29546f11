#include "ops/node/data_dir.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "link/spool/state_file.h"

namespace pgdiode {
namespace {

constexpr const char* kCommands = "commands";
constexpr const char* kOwner = "owner";
constexpr Duration kPatience = 10s;
constexpr char kSeparator = '|';  // A failed command's file is named "INODE|MESSAGE|HINT".

// Every node keeps small records, which no stranger's file can be mistaken for. One that has lost all its
// files has only directories left.
bool IsOurs(const Path& directory, const std::vector<std::string>& names) {
  Disk& disk = RealDisk();
  const auto is_record = [&](const std::string& name) {
    const Result<std::string> content = disk.ReadFile(directory / name, 16 << 20);
    return content && UnwrapRecord(AsBytes(*content), name).value_or(std::nullopt);
  };
  const auto is_directory = [&](const std::string& name) { return disk.List(directory / name).has_value(); };
  const auto commands = disk.List(directory / kCommands);
  return commands && (std::ranges::any_of(names, is_record) ||
                      (commands->empty() && std::ranges::all_of(names, is_directory)));
}

// Whoever gives a command holds a lock on its file while waiting. One that was left behind must not take
// effect later. If the file has gone meanwhile, its name may be a new command's.
// Returns whether it is known to be awaited.
bool DropUnlessAwaited(const Path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return false;
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return true;
  if (struct stat info{}; fstat(file.get(), &info) == 0 && info.st_nlink > 0)
    std::ignore = RealDisk().Remove(path);
  return false;
}

std::vector<std::string> CommandFiles(const Path& data_dir) {
  return RealDisk().List(data_dir / kCommands).value_or(std::vector<std::string>());
}

// If the file cannot be renamed it stays, so that its giver still sees no success.
void AnswerWith(const Error& error, const Path& path) {
  struct stat info {};
  if (stat(path.c_str(), &info) != 0) return;
  const std::string name = fmt::format("{1}{0}{2}{0}{3}", kSeparator, info.st_ino, error.message, error.hint);
  std::ignore = RealDisk().Rename(path, path.parent_path() / name);
}

Result<> ReadAnswer(const Path& data_dir, const Fd& posted) {
  struct stat info {};
  if (fstat(posted.get(), &info) != 0) return FailErrno("cannot read the node's answer");
  const std::string prefix = fmt::format("{}{}", info.st_ino, kSeparator);
  for (const std::string& name : TRY(RealDisk().List(data_dir / kCommands))) {
    if (!name.starts_with(prefix)) continue;
    const size_t last = name.rfind(kSeparator);
    return Fail(name.substr(prefix.size(), last - prefix.size()), name.substr(last + 1));
  }
  return {};
}

// A file is executable while it is being posted, so that the node cannot have taken one that has gone.
bool IsPosted(const Path& path) {
  struct stat info {};
  return stat(path.c_str(), &info) == 0 && (info.st_mode & S_IXUSR) == 0;
}

// The node must be able to open it, whoever gives the command.
Result<Fd> PostCommand(const Path& path) {
  for (;;) {
    Fd file(open(path.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0544));
    struct stat info {};
    if (!file || flock(file.get(), LOCK_SH) != 0 || fstat(file.get(), &info) != 0 ||
        fchmod(file.get(), 0444) != 0)
      return FailErrno("cannot create " + path.string());
    if (info.st_nlink > 0) return file;
  }
}

template <typename Done>
bool WaitUntil(Duration patience, Done done) {
  for (const Instant deadline = Now() + patience; !done(); Sleep(10ms, {})) {
    if (Now() > deadline) return false;
  }
  return true;
}

std::string Owner(const NodeConfig& config) {
  return fmt::format("a {} of historian \"{}\"", RoleName(config.keys.role),
                     config.keys.verifier.historian());
}

}  // namespace

Result<bool> VetDataDir(const NodeConfig& config) { return VetDataDir(config.data_dir, Owner(config)); }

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

Result<Fd> ClaimDataDir(const NodeConfig& config) { return ClaimDataDir(config.data_dir, Owner(config)); }

Result<Fd> ClaimDataDir(const Path& directory, const std::string& owner) {
  Disk& disk = RealDisk();
  if (!disk.Exists(directory)) TRY(disk.MakeDirectories(directory));
  Fd lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return FailErrno("cannot open " + directory.string());
  // A process that was just killed can take a moment to let go.
  if (!WaitUntil(3s, [&] { return flock(lock.get(), LOCK_EX | LOCK_NB) == 0; })) {
    if (errno != EWOULDBLOCK)
      return FailErrno("cannot lock " + directory.string(), "use a local file system");
    return Fail(directory.string() + " is in use by another pgdiode process",
                "give each node a data_dir of its own");
  }

  if (!TRY(VetDataDir(directory, owner))) TRY(SaveState(disk, directory / kOwner, AsBytes(owner)));
  TRY(disk.MakeDirectories(directory / kCommands));
  return lock;
}

Result<> SendCommand(const Path& data_dir, const std::string& command) {
  Disk& disk = RealDisk();
  const Path path = data_dir / kCommands / command;
  const auto not_running =
      Fail("no node is running in " + data_dir.string(), "start it, and run this on its machine");
  if (!disk.Exists(path.parent_path())) return not_running;
  // Givers take turns, so that no two share a file, and none overtakes a command that has been posted.
  const Fd turn(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!turn) return FailErrno("cannot open " + path.parent_path().string());
  if (!WaitUntil(2 * kPatience, [&] { return flock(turn.get(), LOCK_EX | LOCK_NB) == 0; }))
    return Fail("another command still waits for the node in " + data_dir.string(), "end it, and try again");
  DropUnlessAwaited(path);
  const Fd waiting = TRY(PostCommand(path));
  if (WaitUntil(kPatience, [&] { return !disk.Exists(path); })) return ReadAnswer(data_dir, waiting);
  TRY(disk.Remove(path));
  return not_running;
}

void TakeCommands(const Path& data_dir, const std::function<Result<>(const std::string&)>& act) {
  for (const std::string& name : CommandFiles(data_dir)) {
    const Path path = data_dir / kCommands / name;
    if (!DropUnlessAwaited(path) || name.find(kSeparator) != std::string::npos || !IsPosted(path)) continue;
    if (const Result<> outcome = act(name); !outcome) {
      AnswerWith(outcome.error(), path);
    } else {
      std::ignore = RealDisk().Remove(path);
    }
  }
}

}  // namespace pgdiode
