#include "ops/commission/check.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "hub/node/hub_node.h"
#include "ops/node/data_dir.h"
#include "ops/node/key_watch.h"

namespace pgdiode {
namespace {

namespace fs = std::filesystem;

struct stat Stat(const Path& path) {
  struct stat facts {};
  std::ignore = stat(path.c_str(), &facts);
  return facts;
}

// The directory, or else the one in which it would be made.
Path Existing(Path path) {
  path = fs::absolute(path);
  while (!RealDisk().Exists(path) && path.has_relative_path()) path = path.parent_path();
  return path;
}

uint64_t BytesIn(const Path& directory) {
  uint64_t bytes = 0;
  std::error_code error;  // A running node removes files as we go.
  for (fs::recursive_directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    bytes += uint64_t{512} * Stat(entry->path()).st_blocks;
  return bytes;
}

void CheckPassword(const Path& file, Checklist& found) {
  if ((Stat(file).st_mode & S_IROTH) != 0 &&
      RealDisk().ReadFile(file).value_or("").find("password=") != std::string::npos) {
    found.Add(Finding::kWarning, "password",
              {file.string() + " holds a password, and all users can read it",
               "run chmod o= on it, or use a passfile"});
  }
}

void CheckKeys(const NodeConfig& config, Checklist& found) {
  const Path& file = config.keys.file;
  if (!found.Expect(KeyWatch::Vet(config), "keys", "check data_dir")) return;
  const struct stat facts = Stat(file);
  if ((facts.st_mode & S_IWGRP) != 0) {
    found.Add(Finding::kWarning, "keys",
              {file.string() + " can be replaced by anyone in its group", "run chmod g-w on it"});
  } else {
    found.Ok("keys", fmt::format("{} is sound, with mode {:o}", file.string(), facts.st_mode & ACCESSPERMS));
  }
}

// access() can pass a file system that an error has made read-only. The trial's file never has a name. Not
// every file system can make such a file, and room is checked elsewhere.
Result<> TryToWrite(const Path& directory) {
  const Fd trial(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (trial || (errno != EROFS && errno != EIO && errno != EUCLEAN)) return {};
  return FailErrno("cannot write in " + directory.string());
}

// Returns whether it will do. `may_be_root` is false of a node that cannot run as root.
bool CheckDataDir(const Path& data_dir, const std::string& owner, bool may_be_root, Checkup& checkup) {
  Checklist& found = checkup.found;
  checkup.claims.insert("the data_dir " + (absolute(data_dir) / "").lexically_normal().string());
  const Path place = Existing(data_dir);
  const bool exists = RealDisk().Exists(data_dir);
  if (!found.Expect(TryToWrite(place), "data_dir", "check that disk, and how it is mounted")) return false;
  if (!S_ISDIR(Stat(place).st_mode) || access(place.c_str(), R_OK | W_OK | X_OK) != 0) {
    found.Add(Finding::kFailure, "data_dir",
              {place.string() + " is not a directory in which this user can write",
               "run the check as the node's user, and give data_dir to that user"});
    return false;
  }
  if (exists && !found.Expect(VetDataDir(data_dir, owner), "data_dir", "check its owner and mode"))
    return false;
  checkup.running = DataDirInUse(data_dir);
  found.Ok("data_dir", data_dir.string() + (checkup.running ? " is in use: the node is running"
                                            : exists        ? " is ready, and the node is not running"
                                                            : " can be made"));
  if (geteuid() == 0 && !may_be_root) {
    found.Add(Finding::kWarning, "user",
              {"the node runs as another user, who may not be able to open what root can",
               "run the check as that user, as with `sudo -u pgdiode`"});
  }
  return true;
}

template <typename Config>
void CheckAs(const Result<Config>& config, void (*check_role)(const Config&, Checkup&), Checkup& checkup) {
  if (!checkup.found.Expect(config, "config", "see pgdiode.toml(5)")) return;
  checkup.found.Ok("config", fmt::format("a {} of historian \"{}\"", RoleName(config->keys.role),
                                         config->keys.verifier.historian()));
  const Path& owned = RealDisk().Exists(config->data_dir) ? config->data_dir : config->keys.file;
  const bool may_be_root = config->keys.role != Role::kMirror && Stat(owned).st_uid == 0;
  const bool usable = CheckDataDir(config->data_dir, DataDirOwner(*config), may_be_root, checkup);
  if (usable) CheckKeys(*config, checkup.found);
  CheckPort("status_listen", config->status_listen, checkup);
  check_role(*config, checkup);
  if (!usable) checkup.space.reset();
}

Checkup CheckAsHub(const Result<HubConfig>& config) {
  Checkup checkup;
  if (!checkup.found.Expect(config, "config", "see pgdiode.toml(5)")) return checkup;
  checkup.found.Ok("config", fmt::format("a hub of {} historians", config->historians.size()));
  CheckDataDir(config->data_dir, kHubOwner, false, checkup);
  CheckPort("status_listen", config->status_listen, checkup);
  CheckHub(*config, checkup);
  return checkup;
}

}  // namespace

Checkup CheckNode(const Path& config_file) {
  if (const auto file = TomlFile::Load(config_file); file && IsHubFile(*file))
    return CheckAsHub(LoadHubConfig(config_file));
  Checkup checkup;
  const Result<Role> role = ConfiguredRole(config_file);
  if (!checkup.found.Expect(role, "config", "see pgdiode.toml(5)")) return checkup;
  if (*role == Role::kSender) CheckAs(LoadSenderConfig(config_file), CheckSender, checkup);
  if (*role == Role::kReceiver) CheckAs(LoadReceiverConfig(config_file), CheckReceiver, checkup);
  if (*role == Role::kMirror) CheckAs(LoadMirrorConfig(config_file), CheckMirror, checkup);
  if (*role == Role::kSender) CheckPassword(config_file, checkup.found);
  return checkup;
}

void NeedSpace(const NodeConfig& config, uint64_t bytes, Checkup& checkup) {
  const Path place = Existing(config.data_dir);
  struct statvfs disk {};
  if (statvfs(place.c_str(), &disk) != 0) return;  // CheckDataDir() has said why.
  const uint64_t used = BytesIn(config.data_dir);
  checkup.space = {config.data_dir, Stat(place).st_dev, uint64_t{disk.f_bavail} * disk.f_frsize,
                   bytes - std::min(bytes, used), used};
}

void CheckPort(const char* key, const std::optional<Endpoint>& address, Checkup& checkup) {
  if (address) checkup.claims.insert("the address " + address->Text());
  if (address && !checkup.running && checkup.found.Expect(Listen(*address), "port", "correct that address"))
    checkup.found.Ok("port", fmt::format("{} is free for {}", address->Text(), key));
}

}  // namespace pgdiode
