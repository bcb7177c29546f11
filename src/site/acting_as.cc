#include "site/acting_as.h"

namespace pgdiode {

// A file that exists keeps its owner and mode, and a symbolic link stays one.
Result<> WriteConfigFile(const Path& path, std::string_view text) {
  Disk& disk = RealDisk();
  if (const auto old = disk.ReadFile(path); old && *old == text) return {};
  std::error_code error;
  const Path target = weakly_canonical(absolute(path), error);
  if (error) return Fail(fmt::format("cannot write {}: {}", path.string(), error.message()));
  const Path draft = target.string() + ".draft";
  TRY(disk.ReplaceFile(draft, text));
  struct stat old {};
  const bool exists = stat(target.c_str(), &old) == 0;
  if ((exists && chown(draft.c_str(), old.st_uid, old.st_gid) != 0) ||
      chmod(draft.c_str(), exists ? old.st_mode & ACCESSPERMS : 0644) != 0) {
    return FailErrno("cannot keep the owner of " + path.string(), "run this as its owner, or as root");
  }
  TRY(disk.Rename(draft, target));
  return disk.SyncDirectory(target.parent_path());
}

}  // namespace pgdiode
