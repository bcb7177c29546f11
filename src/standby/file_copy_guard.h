#pragma once

#include "base/disk.h"
#include "base/thread.h"
#include "pgext/shared/restartpoints.h"
#include "standby/feed/wal_filter.h"
#include "standby/file_copies.h"

namespace pgdiode {

// Holds one data directory to the rule of FileCopies, across all starts of its standby. Each start is
// sent all the WAL that it replays, so a checkpoint that shows the files to be wrong never reaches it.
class FileCopyGuard {
 public:
  // A file-copy record waits until `may_copy` returns true for its start.
  FileCopyGuard(Path pgdata, std::function<bool(Lsn)> may_copy)
      : pgdata_(std::move(pgdata)), may_copy_(std::move(may_copy)) {}

  // Call before each start. Fails once the files have been refused.
  Result<> Begin();

  // Ask again and again until it returns true, and only then send the piece. For any thread.
  bool MaySend(const WalFilter::Piece& piece);
  std::optional<Error> refusal() const;
  Lsn latest() const {
    return copies_.With([](const FileCopies& copies) { return copies.latest(); });
  }

  // Asks for the restartpoint that WAL waits for, or that is a shortcut. Without that, the standby makes one
  // by its own timer. It must need no session: the WAL that would let one in may be the WAL that waits.
  // A shortcut floods the disk for seconds, so none is asked for while the mirror is `open`.
  void Tend(Lsn replayed, bool open, RestartpointRequest& request);
  // Whether the last try at that restartpoint failed, while WAL still waits for it.
  bool failing() const { return failing_; }

 private:
  FileCopies::Files ReadFiles() const;

  const Path pgdata_;
  const std::function<bool(Lsn)> may_copy_;
  mutable Guarded<FileCopies> copies_;
  Instant next_try_;
  bool failing_ = false;
};

}  // namespace pgdiode
