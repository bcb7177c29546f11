#pragma once

#include "base/disk.h"
#include "base/thread.h"
#include "link/channel/messages.h"

namespace pgdiode {

// The most that this mirror has shown since its machine booted. It is kept in this process, and in a file
// that lives in the machine's memory alone, so no restored disk can bring back an older one. Thread-safe.
class BootMemory {
 public:
  // For a machine that has no such place.
  BootMemory() = default;
  static Result<std::unique_ptr<BootMemory>> Open(Disk& memory, const Path& path);

  std::optional<Shown> shown() const { return shown_.Get(); }
  // Call before readers can see that much.
  Result<> Write(const Shown& shown);

 private:
  std::shared_ptr<File> file_;
  Guarded<std::optional<Shown>> shown_;
};

}  // namespace pgdiode
