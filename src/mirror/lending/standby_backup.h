#pragma once

#include "mirror/replica.h"
#include "pagestore/copy_piece.h"
#include "primary/connection.h"

namespace pgdiode {

// PostgreSQL's non-exclusive backup mode on a running standby, whose files the caller reads itself.
class StandbyBackup {
 public:
  // It makes a restartpoint first, and waits for that as long as `patience`.
  static Result<StandbyBackup> Start(Replica& replica, Duration patience, const std::stop_token& stop);

  Lsn start() const { return start_; }

  struct End {
    Lsn lsn = 0;
    Timeline timeline = 0;         // At the start.
    std::vector<CopyPiece> files;  // backup_label and global/pg_control.
  };
  // Fails if full_page_writes was off in any of the WAL since the start.
  Result<End> Stop();
  // The end of the last record that the standby has replayed.
  Result<Lsn> Replayed();

 private:
  StandbyBackup(Connection session, Path pgdata, Duration patience)
      : session_(std::move(session)), pgdata_(std::move(pgdata)), patience_(patience) {}

  Result<Row> Run(const std::string& sql);

  Connection session_;
  Path pgdata_;
  Duration patience_;
  Lsn start_ = 0;
};

}  // namespace pgdiode
