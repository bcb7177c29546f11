#pragma once

#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

// A private directory that lasts as long as this object. It holds unsealed pages, so one that a killed
// process has left is removed when the next is made beside it.
class WorkDirectory {
 public:
  static Result<std::unique_ptr<WorkDirectory>> Make(const Path& parent);
  ~WorkDirectory();

  const Path& path() const { return path_; }

 private:
  WorkDirectory(Path path, Fd lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  const Path path_;
  const Fd lock_;
};

}  // namespace pgdiode
