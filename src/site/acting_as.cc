#include "site/acting_as.h"

#include <fcntl.h>
#include <sys/file.h>

namespace pgdiode {

// Otherwise a file that exists keeps its owner and mode, and a symbolic link stays one.
Result<> WriteConfigFile(const Path& path, std::string_view text, const Path& private_like) {
  Disk& disk = RealDisk();
  const Result<std::string> old = disk.ReadFile(path);
  const bool same = old && *old == text;  // Then it is not replaced, since an editor may be saving it.
  if (same && private_like.empty()) return {};
  std::error_code error;
  const Path target = weakly_canonical(absolute(path), error);
  if (error) return Fail(fmt::format("cannot write {}: {}", path.string(), error.message()));
  const Path draft = same ? target : Path(target.string() + ".draft");
  if (!same) TRY(disk.ReplaceFile(draft, text));
  struct stat wanted {};
  if (stat(target.c_str(), &wanted) != 0 && stat(draft.c_str(), &wanted) == 0) wanted.st_mode = 0644;
  if (struct stat model{}; stat(private_like.c_str(), &model) == 0) wanted.st_gid = model.st_gid;
  if (!private_like.empty()) wanted.st_mode = 0640;
  if (chown(draft.c_str(), wanted.st_uid, wanted.st_gid) != 0 ||
      chmod(draft.c_str(), wanted.st_mode & ACCESSPERMS) != 0) {
    return FailErrno("cannot keep the owner of " + path.string(), "run this as its owner, or as root");
  }
  if (!same) TRY(disk.Rename(draft, target));
  return disk.SyncDirectory(target.parent_path());
}

Result<Fd> LockDirectoryOf(const Path& file) {
  Fd lock(open(absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0)
    return FailErrno("cannot lock the directory of " + file.string());
  return lock;
}

}  // namespace pgdiode
