#pragma once

#include <functional>

#include "base/intervals.h"
#include "link/spool/run_writer.h"

namespace pgdiode {

// Makes frames that cover `range` from PostgreSQL's own WAL files, in an archive or in pg_wal, on the newest
// timeline there. The digest needs the WAL segment before the range too, and its anchor needs
// those back to the last commit.
Result<> FrameWalFiles(Disk& disk, const Path& directory, const Interval& range, RunWriter writer,
                       WallTime time, const std::function<Result<>(const Frame&)>& emit);

}  // namespace pgdiode
