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

// A name that the mirror has left may become another mirror's, and the two would then write one file.
Result<> RemoveOtherNames(const std::array<Path, 2>& names) {
  const Path directory = names[0].parent_path();
  std::error_code gone;
  if (hard_link_count(names[0], gone) <= names.size()) return {};
  for (const std::string& entry : TRY(RealDisk().List(directory))) {
    const Path other = directory / entry;
    if (other != names[0] && other != names[1] && equivalent(other, names[0], gone))
      TRY(RealDisk().Remove(other));
  }
  return {};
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
  // The directory may last have been that of another historian's mirror.
  const std::optional<Shown> ours = by_key->shown();
  const Shown there = by_path->shown().value_or(Shown{});
  const bool key_leads = ours && (ours->at > there.at || ours->system_id != there.system_id);
  TRY(Alias(names[key_leads ? 0 : 1], names[key_leads ? 1 : 0]));
  TRY(RemoveOtherNames(names));
  return std::move(key_leads ? by_key : by_path);
}

}  // namespace pgdiode
