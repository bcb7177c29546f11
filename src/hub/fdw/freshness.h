#pragma once

#include "hub/fdw/server.h"
#include "pgext/shared/history.h"

namespace pgdiode::hub {

// How far a mirror has got. It decides which mirror answers while none is live.
struct Freshness {
  // A position means nothing across a fork, and the plant's clock misleads after it has been set back. So
  // positions decide within one history, and the times of the last commits otherwise.
  bool IsBefore(const Freshness& other) const {
    const bool is_one_history = position < other.position ? other.history.Continues(history, position)
                                                          : history.Continues(other.history, other.position);
    return is_one_history || last_commit == 0 || other.last_commit == 0 ? position < other.position
                                                                        : last_commit < other.last_commit;
  }

  uint64 position = 0;
  TimestampTz last_commit = 0;  // 0 if it is not known.
  ServedHistory history;
};

}  // namespace pgdiode::hub
