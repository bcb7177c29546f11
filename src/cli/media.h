// Carrying WAL and base copies across on removable media.
#pragma once

#include "base/disk.h"
#include "base/intervals.h"
#include "base/net/endpoint.h"

namespace pgdiode {

// From the node's spool, or on the plant side from the WAL files in `wal_dir` if that is not empty.
Result<> Export(const Path& config, const Interval& range, const Path& wal_dir, const Path& out,
                bool trust_archive = false);
// What lies from `from` on, or as much of that as the receiver can keep, and then it fails.
Result<> Import(const Path& config_path, const Path& path, uint64_t from = 0);

// A base copy, on the disks that are mounted at `directories`. Unless `afresh`, it goes on with an unfinished
// one.
Result<> ExportCopy(const Path& config_path, const std::vector<Path>& directories, bool afresh = false);
// Some or all of those disks, or their files.
Result<> ImportCopy(const Path& config_path, const std::vector<Path>& paths);

Error RefusalOfImport(const Endpoint& receiver, const Error& cause);

}  // namespace pgdiode
