// A file of a WAL archive. It may be compressed by gzip, zstd, lz4, xz or bzip2, with or without the suffix.
#pragma once

#include <optional>

#include "base/disk.h"

namespace pgdiode {

// PostgreSQL's name for the file that is listed as `name`.
std::string ArchivedName(const std::string& name);
// Where the file lies that PostgreSQL would call `path`.
std::optional<Path> FindArchived(Disk& disk, const Path& path);
// Its first `max_bytes`, or all that it has.
Result<std::string> ReadArchived(Disk& disk, const Path& path, size_t max_bytes);

}  // namespace pgdiode
