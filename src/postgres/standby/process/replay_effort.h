#pragma once

#include "base/clock.h"
#include "base/disk.h"

namespace pgdiode {

// Tells a record that takes long, as the copy of a whole database does, from one that gets nowhere.
class ReplayEffort {
 public:
  explicit ReplayEffort(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // Whether the process that replays has read, written or been answered by a disk since the last look. It
  // looks only now and then.
  bool HasGrown();

 private:
  const Path pgdata_;
  std::string bytes_;
  std::string waits_;
  Instant next_look_;
};

}  // namespace pgdiode
