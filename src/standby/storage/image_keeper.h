#pragma once

#include "base/thread.h"
#include "pagestore/image_journal.h"

namespace pgdiode {

// Runs the ImageJournalWriter of one start of a standby, whenever a process of that standby calls for it.
class ImageKeeper {
 public:
  // `board` must outlive this. The journals never take the disk below twice the reserve at which replay
  // waits.
  ImageKeeper(const Path& pgdata, WaypointBoard& board, std::optional<uint64_t> disk_reserve_bytes);

 private:
  void Run(const std::stop_token& stop);

  WaypointBoard& board_;
  ImageJournalWriter writer_;
  std::jthread thread_;
};

}  // namespace pgdiode
