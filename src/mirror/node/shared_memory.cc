#include "mirror/node/shared_memory.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/crypto/sha256.h"

namespace pgdiode {

Result<std::unique_ptr<BootMemory>> OpenBootMemory(const std::string& name, const Path& data_dir) {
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
  Sha256 identity;
  identity.Add(AsBytes(whole_path.string() + "\n" + name));
  return BootMemory::Open(RealDisk(),
                          Path(directory) / fmt::format("{:02x}", fmt::join(identity.value(), "")));
}

}  // namespace pgdiode
