#pragma once

#include <optional>

#include "postgres/client/connection.h"
#include "postgres/standby/process/replay_delay.h"

namespace pgdiode {

// Keeps a live mirror live when its readers ask more than its processors can do.
//
// A reader that is waiting for a processor may hold one of the locks on PostgreSQL's buffers, and among
// dozens one nearly always does. No priority helps replay then, but only fewer readers.
class Shedder {
 public:
  // Call often. While replay is late, it cancels long queries until there are no more of them than
  // processors.
  Result<> Tend(Connection& session, Lsn sent, Lsn replayed);

  // For a minute after it has cancelled any.
  std::optional<std::string> warning() const;

 private:
  ReplayDelay delay_;
  Instant next_look_;
  Instant warn_until_;
};

}  // namespace pgdiode
