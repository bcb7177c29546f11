#pragma once

#include <vector>

#include "base/root_directory.h"

namespace pgdiode {

// Gives a child process another system's root directory, with no privilege: it makes a user and a mount
// namespace, in which it keeps its user. Nothing is written to that root. See journal/other-systems.md.
//
// The child still has this machine's /dev, /proc and /sys, its users and name servers, and one data
// directory, all under their usual paths.
class RootMounts {
 public:
  // `pgdata` and `more` may be empty. For this machine's own root, the plan is to do nothing.
  static Result<RootMounts> Plan(const RootDirectory& root, const Path& pgdata, const Path& more = {});

  // Whether the child finds this machine's own file at `path`.
  static bool IsOfThisMachine(const Path& path);

  // If the kernel refuses, says why on standard error and returns false. Safe between fork and exec.
  bool Enter() const;

 private:
  struct Step {
    enum Kind { kMakeDirectory, kMakeFile, kMakeLink, kBind } kind;
    Path target;
    Path source;

    bool Take() const;
  };

  void Add(const Path& inside, const Path& source);
  Path Staged(const Path& inside) const { return stage_ / inside.relative_path(); }

  Path stage_;  // Where the child puts its root together.
  std::string uid_map_, gid_map_;
  std::vector<Step> steps_;
};

}  // namespace pgdiode
