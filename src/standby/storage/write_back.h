#pragma once

#include <atomic>
#include <istream>

#include "base/disk.h"
#include "base/thread.h"

namespace pgdiode {

// Whether the machine's dirty pages, by the text of /proc/vmstat, are on their way to the number at which the
// kernel queues them all for writing. With 4 GB of memory that is about 250 MB.
bool KernelMaySoonFlush(std::istream&& vmstat);

// How long to leave the disk to others after a piece, by its counts of completed writes before and after.
Duration PauseAfterPiece(uint64_t writes_before, uint64_t writes_after);

// Writes a standby's changed files to the disk all the time, one short piece after another. Left alone, the
// kernel and the restartpoint's fsync queue gigabytes at once, and whatever needs the disk next waits for
// seconds. This makes nothing durable.
class WriteBack {
 public:
  static constexpr uint64_t kPieceBytes =
      1 << 20;  // 8 ms at 125 MiB/s, or 43 ms of single pages at 3,000 IOPS.

  // `page_writes` is that of the StandbyBoard.
  WriteBack(Path pgdata, const std::atomic<uint64_t>& page_writes);

  // The kernel may report a failed write only once, and to us. So the server's own fsync proves nothing until
  // the pieces that were begun before it have ended well.
  uint64_t pieces_begun() const { return begun_; }
  Result<> AwaitPieces(uint64_t count, const std::stop_token& stop) const;

 private:
  void Run(const std::stop_token& stop);
  void WriteFile(const Path& path, uint64_t bytes, const std::stop_token& stop);

  const Path pgdata_;
  const std::atomic<uint64_t>& page_writes_;
  std::atomic<uint64_t> begun_ = 0;
  Signal ended_;  // Counts pieces.
  Guarded<Result<>> outcome_;
  std::jthread thread_;
};

}  // namespace pgdiode
