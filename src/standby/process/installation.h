#pragma once

#include <array>
#include <optional>

#include "base/clock.h"
#include "base/root_directory.h"

namespace pgdiode {

// Notices that PostgreSQL is updated under a running server, which cannot load a newer release's libraries.
class Installation {
 public:
  // Files are named by their paths inside `root`.
  explicit Installation(RootDirectory root = {}) : root_(std::move(root)) {}

  // From now on, as it is now. Naming a file again changes nothing. In another root, `in_server` may name the
  // file that the server finds, and `file` has also changed once it is no longer that one.
  void Follow(const Path& file, const Path& in_server = {});
  // Call it about once a second.
  void Look(Instant now);

  // A file that is not as it was.
  const std::optional<Path>& changed() const { return changed_; }
  // Whether all are there again, and have been left alone for long enough that the update must be over.
  bool settled() const { return settled_; }

 private:
  using Stamp = std::optional<std::array<int64_t, 4>>;
  struct File {
    Path path, in_server;
    Stamp first, last;
  };

  Stamp StampOf(const Path& file, const Path& in_server = {}) const;

  RootDirectory root_;
  std::vector<File> files_;
  std::optional<Path> changed_;
  Instant last_change_;
  bool settled_ = false;
};

}  // namespace pgdiode
