#pragma once

#include <functional>

#include "base/thread.h"
#include "postgres/client/connection.h"
#include "postgres/standby/access/data_directory.h"
#include "postgres/standby/feed/wal_filter.h"
#include "postgres/standby/file_copies.h"

namespace pgdiode {

// Holds one data directory to the rule of FileCopies, across all starts of its standby.
class FileCopyGuard {
 public:
  FileCopyGuard(const DataDirectory& directory, const WalLayout& layout)
      : pgdata_(directory.path()), layout_(layout), major_version_(directory.major_version()) {}

  // Call before each start. It reads what the server will replay from its own pg_wal, where nothing can be
  // held back. After a failure the server must not start: a restartpoint would erase the evidence.
  Result<> Survey(const std::stop_token& stop);

  // Ask again and again until it returns true, and only then send the piece. For any thread.
  bool MaySend(const WalFilter::Piece& piece);
  std::optional<Error> refusal() const;

  // Asks for the restartpoint that WAL waits for. Without that, the standby makes one by its own timer.
  Result<> Tend(Lsn replayed, const std::function<Result<Connection>()>& connect);

 private:
  FileCopies::Files ReadFiles() const;

  const Path pgdata_;
  const WalLayout layout_;
  const int major_version_;
  Guarded<FileCopies> copies_;
  Lsn asked_for_ = 0;
};

}  // namespace pgdiode
