#pragma once

#include "base/disk.h"
#include "link/plants/roll.h"

namespace pgdiode {

// A node's Roll on its disk. For one thread at a time.
class RollFile {
 public:
  RollFile(Disk& disk, const Path& data_dir) : disk_(disk), path_(data_dir / "roll") {}

  // Whether one was ever saved here, sound or not.
  bool Exists() const { return disk_.Exists(path_); }
  // A blank one if the file is missing or damaged.
  Result<Roll> Load();
  // Writes only if it has changed.
  Result<> Save(const Roll& roll);

 private:
  Disk& disk_;
  const Path path_;
  std::optional<Roll> saved_;
};

}  // namespace pgdiode
