#pragma once

#include <functional>

#include "base/intervals.h"
#include "link/spool/run_writer.h"

namespace pgdiode {

// What a sender knows of the history that it ships.
struct ShippedLog {
  uint64_t system_id = 0;
  Timeline timeline = 0;  // The latest.
  // The nearest point at or after a position, if it knows of any.
  std::function<Result<std::optional<LogPoint>>(Lsn)> point_from;
  // Upwards, the last point of each segment that it has shipped, whether or not it has evicted that.
  struct Remembered {
    LogPoint point;
    bool before_fork = false;  // So the plant may have left it.
  };
  std::vector<Remembered> remembered;
  // That no other server has written to the files. Otherwise each needs a digest of what was shipped.
  bool trusts_files = false;
};

// Makes frames that cover `range` from PostgreSQL's own WAL files, in an archive or in pg_wal. Other servers
// may have written there too, so the files must first be proven to lead on to WAL that was `shipped`. The
// digest needs the WAL segment before the range too, and its anchor needs those back to the last commit.
Result<> FrameWalFiles(Disk& disk, const Path& directory, const Interval& range, const ShippedLog& shipped,
                       RunWriter writer, WallTime time, const std::function<Result<>(const Frame&)>& emit);

}  // namespace pgdiode
