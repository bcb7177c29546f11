#include "mirror/node/shared_memory.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/crypto/sha256.h"

namespace pgdiode {
namespace {

Path FileFor(const Path& directory, const std::string& scope, const std::string& name) {
  Sha256 identity;
  identity.Add(AsBytes(scope + "\n" + name));
  return directory / fmt::format("{:02x}", fmt::join(identity.value(), ""));
}

// Makes `other` a second name of `file`, in one step.
Result<> Alias(const Path& file, const Path& other) {
  const Path draft = other.string() + ".new";
  TRY(RealDisk().Remove(draft));
  if (link(file.c_str(), draft.c_str()) != 0) return FailErrno("cannot create " + draft.string());
  TRY(RealDisk().Rename(draft, other));
  return RealDisk().Remove(draft);  // It stays if the two were one file already.
}

}  // namespace

Result<std::unique_ptr<BootMemory>> OpenBootMemory(const std::string& name, const std::string& first_key,
                                                   const Path& data_dir) {
  const std::string directory = fmt::format("/dev/shm/pgdiode-{}", geteuid());
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) return FailErrno("cannot create " + directory);
  struct stat entry {};
  struct statfs mounted {};
  if (lstat(directory.c_str(), &entry) != 0 || statfs(directory.c_str(), &mounted) != 0)
    return FailErrno("cannot examine " + directory);
  if (mounted.f_type != TMPFS_MAGIC)
    return Fail(directory + " is not in memory", "mount a tmpfs on /dev/shm");
  if (!S_ISDIR(entry.st_mode) || entry.st_uid != geteuid() || (entry.st_mode & 077) != 0)
    return Fail(directory + " is not a directory of this user's alone", "remove it");

  std::error_code error;
  const Path whole_path = std::filesystem::canonical(data_dir, error);
  if (error) return Fail(fmt::format("cannot examine {}: {}", data_dir.string(), error.message()));
  // A key's id holds no slash, so the two cannot meet.
  const std::array names = {FileFor(directory, first_key, name),
                            FileFor(directory, whole_path.string(), name)};
  auto [by_key, by_path] =
      std::pair(TRY(BootMemory::Open(RealDisk(), names[0])), TRY(BootMemory::Open(RealDisk(), names[1])));
  const auto written = [](const BootMemory& memory) { return memory.shown().value_or(Shown{}).at; };
  const bool key_leads = written(*by_key) > written(*by_path);
  TRY(Alias(names[key_leads ? 0 : 1], names[key_leads ? 1 : 0]));
  return std::move(key_leads ? by_key : by_path);
}

}  // namespace pgdiode
