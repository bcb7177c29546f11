#pragma once

#include "tools/crowd/schedule.h"

namespace pgdiode::crowd {

// A frame whose bytes were those of the recording.
struct CheckedFrame {
  Lsn end = 0;
  Instant cut;
  Instant checked;
  size_t packed_bytes = 0;
};

// Follows one historian's receiver as a mirror would, up to the schedule's last commit. It fails if a byte is
// wrong, or is still missing at `give_up`.
Result<std::vector<CheckedFrame>> CheckHistorian(const Path& receiver_config, const Recording& wal,
                                                 const Schedule& schedule, Instant give_up);

}  // namespace pgdiode::crowd
