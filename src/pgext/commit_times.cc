#include "pgext/commit_times.h"

#include <utility>

namespace pgdiode {

void TrackCommitTimes(const xl_parameter_change& change) {
  static bool switched_off = false;
  // In any other case, PostgreSQL has just begun the range there itself.
  if (std::exchange(switched_off, !change.track_commit_timestamp) && change.track_commit_timestamp)
    AdvanceOldestCommitTsXid(ReadNextTransactionId());
}

}  // namespace pgdiode
