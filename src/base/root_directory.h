#pragma once

#include "base/disk.h"

namespace pgdiode {

// The root directory of an operating system: this machine's own by default, or another that is unpacked here.
class RootDirectory {
 public:
  RootDirectory() = default;
  // An empty path, or any name for "/", means this machine's own.
  explicit RootDirectory(const Path& path);

  bool is_own() const { return path_.empty(); }
  const Path& path() const { return path_; }
  // "this machine", or "the system in /opt/rhel9".
  std::string Name() const;

  // What realpath() gives a process that has this root. Empty if there is no such file.
  Path Canonical(const Path& inside) const;
  // Where our own process finds the file that such a process calls `inside`. No symbolic link leads out of
  // the root. If there is no such file, the result names none either.
  Path Locate(const Path& inside) const;

 private:
  Path path_;
};

}  // namespace pgdiode
