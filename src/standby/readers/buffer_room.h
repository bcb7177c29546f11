#pragma once

#include <optional>

#include "standby/process/observation.h"

namespace pgdiode {

// Keeps buffers free for replay, which dies if readers' open cursors have pinned them all. PostgreSQL does
// not say who has a pin, but each cursor takes memory. So the reader with the most is disconnected. No I/O.
class BufferRoom {
 public:
  // Call with each observation. `private_memory` gives the size of a process, in any unit.
  Terminations Decide(const Observation& seen, int64_t (*private_memory)(pid_t));
  // For a minute after it has disconnected any.
  std::optional<std::string> warning() const;

 private:
  pid_t ended_ = 0;
  Instant ended_at_;
};

}  // namespace pgdiode
