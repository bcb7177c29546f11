#pragma once

#include <sys/types.h>

#include <string>

namespace pgdiode {

// Tells a record that takes long, as the copy of a whole database does, from one that gets nowhere.
class ReplayEffort {
 public:
  // Whether the process that replays has read, written or been answered by a disk since the last look.
  bool HasGrown(pid_t startup);

 private:
  std::string bytes_;
  std::string waits_;
};

}  // namespace pgdiode
