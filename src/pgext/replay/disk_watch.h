// Turns PostgreSQL's recovery_prefetch on while replay reads pages from the disk, and off again after.
// It overlaps those reads, but looks up every page in the buffer table, which is the miss that we avoid.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

class DiskWatch {
 public:
  // Call it for each record. Returns whether decoding ahead is left to the caller.
  bool Tick(const XLogReaderState& reader) {
    if (--records_left_ == 0) Review();
    if (wanted_ != prefetching_) Switch(reader);
    return !wanted_ && recovery_prefetch == RECOVERY_PREFETCH_OFF;
  }
  bool prefetching() const { return prefetching_; }

 private:
  static constexpr int kRecordsInPeriod = 1024;  // About 300 microseconds of work.

  void Review();
  void Switch(const XLogReaderState& reader);

  int records_left_ = kRecordsInPeriod;
  int64 pages_read_ = 0, pages_from_disk_ = 0;
  int periods_to_stay_ = 0;
  bool wanted_ = false, prefetching_ = false;
};

}  // namespace pgdiode::replay
