#pragma once

#include <functional>

#include "base/disk.h"
#include "base/thread.h"
#include "postgres/client/connection.h"
#include "postgres/standby/feed/wal_filter.h"
#include "postgres/standby/file_copies.h"

namespace pgdiode {

// Holds one data directory to the rule of FileCopies, across all starts of its standby. Each start is
// sent all the WAL that it replays, so a checkpoint that shows the files to be wrong never reaches it.
class FileCopyGuard {
 public:
  explicit FileCopyGuard(Path pgdata) : pgdata_(std::move(pgdata)) {}

  // Call before each start. Fails once the files have been refused.
  Result<> Begin();

  // Ask again and again until it returns true, and only then send the piece. For any thread.
  bool MaySend(const WalFilter::Piece& piece);
  std::optional<Error> refusal() const;
  Lsn latest() const {
    return copies_.With([](const FileCopies& copies) { return copies.latest(); });
  }

  // Asks for the restartpoint that WAL waits for, or that is a shortcut. Without that, the standby makes one
  // by its own timer.
  Result<> Tend(Lsn replayed, const std::function<Result<Connection>()>& connect);
  // Whether the last try at that restartpoint failed, while WAL still waits for it.
  bool failing() const { return failing_; }

 private:
  FileCopies::Files ReadFiles() const;

  const Path pgdata_;
  mutable Guarded<FileCopies> copies_;
  std::optional<Connection> asking_;  // It may take longer than our caller can wait.
  Instant next_try_;
  bool failing_ = false;
};

}  // namespace pgdiode
