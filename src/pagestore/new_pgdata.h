// Makes a data directory for stock PostgreSQL to recover.
#pragma once

#include <functional>
#include <map>

#include "base/disk.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Calls `fill` once `pgdata` exists, is empty and is closed to other users. Empties it again if that fails.
Result<> FillNewPgdata(const Path& pgdata, const std::function<Result<>()>& fill);

// Writes WAL into pg_wal.
class WalDirectory {
 public:
  WalDirectory(const Path& pgdata, const WalLayout& layout)
      : directory_(pgdata / "pg_wal"), layout_(layout) {}

  // Call in the order of the WAL.
  Result<> Put(Timeline timeline, Lsn start, ByteView bytes);
  // Adds the history files, and syncs the whole file system.
  Result<> Finish(const std::map<Timeline, std::string>& histories) const;

  Path HistoryFile(Timeline timeline) const;

 private:
  Path Segment(Timeline timeline, Lsn lsn) const { return directory_ / layout_.FileName(timeline, lsn); }

  Path directory_;
  WalLayout layout_;
  Timeline timeline_ = 0;
};

}  // namespace pgdiode
