#pragma once

#include <array>
#include <optional>

#include "base/clock.h"
#include "base/disk.h"

namespace pgdiode {

// Notices that PostgreSQL is updated under a running server, which cannot load a newer release's libraries.
class Installation {
 public:
  // From now on, as it is now. Naming a file again changes nothing.
  void Follow(const Path& file);
  // Call it about once a second.
  void Look(Instant now);

  // A file that is not as it was.
  const std::optional<Path>& changed() const { return changed_; }
  // Whether all are there again, and have been left alone for long enough that the update must be over.
  bool settled() const { return settled_; }

 private:
  using Stamp = std::optional<std::array<int64_t, 3>>;
  struct File {
    Path path;
    Stamp first, last;
  };

  static Stamp StampOf(const Path& file);

  std::vector<File> files_;
  std::optional<Path> changed_;
  Instant last_change_;
  bool settled_ = false;
};

}  // namespace pgdiode
