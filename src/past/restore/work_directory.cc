#include "past/restore/work_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/sweep.h"

namespace pgdiode {
namespace {

constexpr std::string_view kPrefix = "pgdiode-restore-";
// An empty file within it. A name alone does not tell it from a directory of the operator's.
constexpr const char* kMark = "work-directory";

// Holds nothing unless the directory is this user's, and no other process has locked it.
Fd Lock(const Path& path) {
  Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat facts {};
  const bool ours = directory && fstat(directory.get(), &facts) == 0 && facts.st_uid == geteuid();
  return ours && flock(directory.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(directory) : Fd();
}

}  // namespace

Result<std::unique_ptr<WorkDirectory>> WorkDirectory::Make(const Path& parent) {
  constexpr const char* kHint = "give --work-dir a directory in which this user can write";
  const std::regex ours(std::string(kPrefix) + "[0-9A-Za-z]{6}");
  for (const Path& left : TRY(WithHint(OwnEntries(RealDisk(), parent, ours), kHint))) {
    if (Lock(left) && RealDisk().Exists(left / kMark)) std::ignore = RealDisk().Remove(left);
  }
  // It gets its name only once it is locked, so that no other restore takes it for abandoned.
  std::string draft = std::filesystem::absolute(parent / ".XXXXXX");
  if (mkdtemp(draft.data()) == nullptr)
    return FailErrno("cannot make a directory in " + parent.string(), kHint);
  const Path path = Path(draft).replace_filename(std::string(kPrefix) + draft.substr(draft.size() - 6));
  Fd lock = Lock(draft);
  if (!lock) return FailErrno("cannot lock " + draft, "use a local file system");
  TRY(RealDisk().Open(Path(draft) / kMark, Disk::Mode::kWrite));
  TRY(RealDisk().Rename(draft, path));
  return std::unique_ptr<WorkDirectory>(new WorkDirectory(path, std::move(lock)));
}

WorkDirectory::~WorkDirectory() { std::ignore = RealDisk().Remove(path_); }

}  // namespace pgdiode
