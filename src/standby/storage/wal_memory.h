#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "pgext/shared/board.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// The segments of one postmaster's pg_wal that are in memory. Each lies in a slot, a file with no name that
// the server inherits, so nothing depends on /dev/shm and nothing outlasts a kill. For one thread at a time.
class WalMemory {
 public:
  // Twice what is sent ahead of replay. Only a record of hundreds of megabytes needs more.
  static constexpr uint64_t kMaxBytes = 512 << 20;
  // Until then a spent slot keeps its pages for the next segment, which saves the kernel from clearing
  // others.
  static constexpr Duration kSpareFor = std::chrono::seconds(1);

  static Result<WalMemory> Make(const WalLayout& layout);

  StandbyBoard& board() const { return *board_; }
  // For the server, from StandbyBoard::kFd on.
  std::vector<int> descriptors() const;

  // Call before the segment that holds `lsn` is sent. With no slot free, the server makes it on the disk.
  void Place(Timeline timeline, Lsn lsn);
  // Frees the segments before the one that holds `replayed`, unless the server has them open.
  void Release(Lsn replayed, Instant now);

 private:
  struct Slot {
    Fd memory;
    Instant freed_at = Instant::max();  // If it is free and still has its pages.
  };
  struct Unmap {
    void operator()(StandbyBoard* board) const;
  };

  uint64_t NumberOf(Lsn lsn) const { return StandbyBoard::NumberIn(layout_.FileName(0, lsn).c_str()); }

  WalLayout layout_;
  Fd page_;
  std::unique_ptr<StandbyBoard, Unmap> board_;
  std::vector<Slot> slots_;
  std::map<Timeline, Lsn> placed_until_;
};

}  // namespace pgdiode
