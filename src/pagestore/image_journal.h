// The journals of a standby's prior images. Each begins at a position in the WAL, and is a series of packed
// batches. docs/internals/waypoints.md has the format.
#pragma once

#include <zstd.h>

#include <functional>
#include <map>
#include <span>

#include "base/disk.h"
#include "pagestore/waypoint_board.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Moves one start's images from the ring to the journals. For one thread.
class ImageJournalWriter {
 public:
  // The journals may take `room()` more bytes.
  ImageJournalWriter(Disk& disk, Path pgdata, WaypointBoard& board, std::function<uint64_t()> room)
      : disk_(disk), pgdata_(std::move(pgdata)), board_(board), room_(std::move(room)) {}

  // Writes the full batches. If it is to `sync`, or replay has gone far, it writes all and makes that
  // durable. It also removes the journals that no waypoint needs. A failure breaks the board's epoch.
  Result<> Drain(bool sync);

 private:
  Result<> Write(bool sync);
  Result<> SwitchTo(Lsn journal);
  Result<> Append(std::span<const PriorImage> images);

  Disk& disk_;
  const Path pgdata_;
  WaypointBoard& board_;
  const std::function<uint64_t()> room_;
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> packer_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  Bytes batch_;
  std::shared_ptr<File> file_;
  Lsn journal_ = 0;                                      // That file's.
  uint64_t size_ = 0;                                    // The same.
  uint64_t unpacked_size_ = 0, last_unpacked_size_ = 0;  // Of that file's images, and the previous one's.
  Lsn logged_to_ = 0;                                    // As the next batch will say.
  Lsn kept_from_ = 0;                                    // Earlier journals have been removed.
};

// The sound part of the journals that follow a waypoint without a gap.
class ImageJournals {
 public:
  // What cannot be read counts as missing.
  static ImageJournals Scan(Disk& disk, const Path& pgdata, Lsn waypoint);

  // They hold the images of all records from the waypoint up to here.
  Lsn logged_to() const { return logged_to_; }

  // The forks that the records up to `until` have truncated or dropped, each with the count of its blocks
  // then.
  std::vector<PriorImage::Place> RemovedForks(Lsn until) const;
  // Calls `use` with each page's image for the waypoint, if a record up to `until` has changed that page.
  // Images that share a frame come first, in no order. The others follow in the files' order, once
  // `before_sorted` has been told their count.
  Result<> ForEachImage(Lsn until, const std::function<Result<>(PriorImage&)>& use,
                        const std::function<void(size_t)>& before_sorted = nullptr) const;
  // For a start that will append a journal from `position` on. After a crash, the others may be only in the
  // page cache.
  Result<> ContinueAt(Lsn position) const;

 private:
  struct Journal {
    Lsn begin = 0;
    std::shared_ptr<File> file;
    uint64_t sound_bytes = 0;
  };

  ImageJournals(Disk& disk, Path pgdata, Lsn waypoint)
      : disk_(&disk), pgdata_(std::move(pgdata)), waypoint_(waypoint), logged_to_(waypoint) {}

  void NoteLengths(ByteView packed);

  Disk* disk_;
  Path pgdata_;
  Lsn waypoint_;
  Lsn logged_to_;
  std::vector<Journal> journals_;
  std::multimap<Lsn, PriorImage::Place> removed_forks_;  // By the record's end.
};

// Removes those that begin from `from` up to before `until`.
Result<> RemoveImageJournals(Disk& disk, const Path& pgdata, Lsn from = 0, Lsn until = UINT64_MAX);

}  // namespace pgdiode
