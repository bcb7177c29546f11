#include "pagestore/new_pgdata.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/fd.h"

namespace pgdiode {

Result<> FillNewPgdata(const Path& pgdata, const std::function<Result<>()>& fill) {
  Disk& disk = RealDisk();
  if (!disk.Exists(pgdata)) TRY(disk.MakeDirectories(std::filesystem::absolute(pgdata)));
  if (!TRY(disk.List(pgdata)).empty())
    return Fail(pgdata.string() + " is not empty",
                "give --out a new or empty directory. Nothing was changed");
  if (chmod(pgdata.c_str(), 0700) != 0)
    return FailErrno("cannot close " + pgdata.string() + " to other users");

  Result<> filled = fill();
  if (!filled) {
    for (const std::string& name : disk.List(pgdata).value_or(std::vector<std::string>()))
      std::ignore = disk.Remove(pgdata / name);
  }
  return filled;
}

Result<> WalDirectory::Put(Timeline timeline, Lsn start, ByteView bytes) {
  // A timeline's first segment begins with the last bytes of the one before.
  if (const Timeline before = std::exchange(timeline_, timeline);
      before != timeline && RealDisk().Exists(Segment(before, start)))
    TRY(RealDisk().Rename(Segment(before, start), Segment(timeline, start)));
  const uint32_t segment_bytes = layout_.segment_bytes;
  while (!bytes.empty()) {
    const Path path = Segment(timeline, start);
    const ByteView part = bytes.first(std::min<size_t>(bytes.size(), segment_bytes - start % segment_bytes));
    TRY(TRY(RealDisk().Open(path, Disk::Mode::kWrite))->Write(start % segment_bytes, part));
    if (truncate(path.c_str(), segment_bytes) != 0) return FailErrno("cannot write " + path.string());
    start += part.size();
    bytes = bytes.subspan(part.size());
  }
  return {};
}

Result<> WalDirectory::Finish(const std::map<Timeline, std::string>& histories) const {
  for (const auto& [timeline, history] : histories) {
    if (!history.empty()) TRY(RealDisk().ReplaceFile(HistoryFile(timeline), history));
  }
  const Fd directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return syncfs(directory.get()) == 0 ? Result<>() : FailErrno("cannot sync " + directory_.string());
}

Path WalDirectory::HistoryFile(Timeline timeline) const {
  return directory_ / fmt::format("{:08X}.history", timeline);
}

}  // namespace pgdiode
