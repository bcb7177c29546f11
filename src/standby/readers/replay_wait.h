// What replay is waiting for, and the cure if that is a reader. No I/O.
#pragma once

#include <map>

#include "standby/process/observation.h"
#include "standby/process/stall_detector.h"

namespace pgdiode {

// Any wait counts as one for a reader, unless it is known to be for WAL, a disk or an operator.
// `storage_awaited` is from Storage.
StallDetector::Activity ReplayActivity(const Observation& seen, bool storage_awaited);

// A session that waits for its client to read heeds no cancel, and nor does a login whose client is silent.
class BlockedClients {
 public:
  // Call with each observation. While replay has waited for a reader `too_long`, this picks the likeliest of
  // them, and twice as many each time.
  Terminations Decide(const Observation& seen, bool too_long);
  // Another program on the private socket, such as `pgdiode restore`, may have been suspended in a
  // transaction. Replay has no cause to spare that, even on an audit mirror.
  Terminations FindSuspended(const Observation& seen, bool replay_waits);

 private:
  std::map<std::pair<pid_t, int64_t>, Instant> silent_since_;  // By process, and the start of its statement.
  size_t count_ = 1;
  std::map<pid_t, Instant> logins_;  // When each was first seen.
};

}  // namespace pgdiode
