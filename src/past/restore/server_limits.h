// Keeps a server of the past from taking what its mirror needs.
#pragma once

#include "past/moments/config.h"
#include "primary/connection.h"
#include "standby/access/standby_config.h"

namespace pgdiode {

// The calling thread, and all that it starts, come after the mirror for the processor and the disk. They are
// the first that the kernel kills for memory.
void YieldToTheMirror();

// Half of the memory is for buffers. The rest is for WAL during replay, and then for the sessions.
void LimitServer(const moments::Config& limits, StandbyConfig& server);

// Measures what no setting of PostgreSQL's can limit: the sum over all sessions, and the pages that replay
// changes. For one thread.
class UsageWatch {
 public:
  struct Usage {
    uint32_t sessions = 0;
    uint64_t memory_bytes = 0;
  };

  // All of the server's files are within `directory`.
  UsageWatch(moments::Config limits, Path directory)
      : limits_(std::move(limits)), directory_(std::move(directory)) {}

  // Fails if they take too much, unless it can end a session instead. `pgdata` is empty during replay.
  Result<uint64_t> CheckDisk(const Path& pgdata);
  // Ends the largest session if together they take too much, as many can that are each too small to be
  // refused.
  Result<Usage> CheckSessions(Connection& superuser, uint64_t buffers_mb) const;

 private:
  const moments::Config limits_;
  const Path directory_;
  uint64_t disk_bytes_ = 0;
  Instant next_measure_;
  std::optional<Instant> over_since_;
};

}  // namespace pgdiode
