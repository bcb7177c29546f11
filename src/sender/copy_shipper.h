#pragma once

#include "link/wire/copy_basis.h"
#include "primary/backup/base_backup.h"
#include "sender/board.h"
#include "sender/copy_carrier.h"

namespace pgdiode {

// Turns one pass of a base copy into the frames of a run of its own.
//
// A copy is only a database together with the WAL written while it was taken. So it names the run that
// carries that WAL, and gets its last frame only once that run has been sent past the copy's end. It fails if
// that WAL copies a database's files, which replay would take from the copy, where they may be newer. A copy
// that fails is removed from the spool, unless another pass can build on it. For one thread at a time.
class CopyShipper {
 public:
  // Make this before asking the primary for the backup. With a `carrier`, no frame enters the spool.
  CopyShipper(const Shipyard& yard, WallTime wall, CopyCarrier* carrier = nullptr);
  CopyShipper(const CopyShipper&) = delete;
  CopyShipper& operator=(const CopyShipper&) = delete;
  ~CopyShipper();

  // Of the spool. The log's backlog may take half, and both must fit under the quota.
  static uint64_t Share(uint64_t quota) { return quota / 16 * 5; }

  // As they were when this was made.
  const Ledger& ledger() const { return before_.ledger; }
  RunId log_run() const { return before_.log_run; }

  bool on_disks() const { return carrier_ != nullptr; }
  // How much of it a later pass could build on.
  uint64_t SafeBytes(const Board& board) const;

  Result<> Begin(const BackupStart& start, const CopyBasis& basis = {});
  // Counts bytes of the plant's files, whether or not they are sent.
  void NoteRead(uint64_t bytes);
  // Whether Add() may be called now. Fails once the copy can no longer be completed.
  Result<bool> HasRoom() const;
  Result<> Add(ByteView bytes, Instant now);
  // Call after the last Add(), until it returns true: the copy has then been sent in full, and no restart
  // will send it again. `read_ahead` is the most that was ever read from the primary and not yet added.
  Result<bool> Finish(Lsn consistent_at, Instant now, uint64_t read_ahead = 0);

 private:
  Result<> CheckRuns() const;
  Result<> CheckFileCopies(Lsn until) const;
  size_t TargetContent() const;
  Result<> Cut(Instant now);
  Result<bool> Ship(FrameKind kind, const FrameNotes& notes, ByteView content, Instant now);
  uint64_t BytesThatHaveLeft() const;

  const Shipyard& yard_;
  CopyCarrier* const carrier_;
  const Board before_;
  RunWriter writer_;
  Lsn start_ = UINT64_MAX;  // Of the copy's replay.
  FrameHeader header_;
  FrameNotes notes_;  // For the first frame and the last.
  Bytes pending_;
  bool ended_ = false;
};

}  // namespace pgdiode
