#include "base/sweep.h"

namespace pgdiode {

Result<std::vector<Path>> OwnEntries(Disk& disk, const Path& directory, const std::regex& ours) {
  std::vector<Path> entries;
  const Result<std::vector<std::string>> names = disk.List(directory);
  if (!names && !disk.Exists(directory)) return entries;
  for (const std::string& name : TRY(names)) {
    if (std::regex_match(name, ours)) entries.push_back(directory / name);
  }
  return entries;
}

Result<> Sweep(Disk& disk, const Path& directory, const std::regex& ours,
               const std::function<bool(const Path&)>& wanted) {
  for (const Path& entry : TRY(OwnEntries(disk, directory, ours))) {
    if (!wanted || !wanted(entry)) TRY(disk.Remove(entry));
  }
  return {};
}

}  // namespace pgdiode
