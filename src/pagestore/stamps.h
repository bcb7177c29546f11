// Which files have not changed since our own standby, or a check, last had them.
#pragma once

#include <map>
#include <optional>

#include "base/disk.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// No program can write, replace or restore a file and leave this as it was.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t changed_ns = 0;  // st_ctime.
  uint64_t bytes = 0;

  bool operator==(const FileStamp&) const = default;
};
// Stands for a file that the manifest has and the disk lacks.
inline constexpr FileStamp kAbsentFile;
using FileStamps = std::map<std::string, FileStamp>;

// Nothing unless that is a regular file.
Result<std::optional<FileStamp>> ReadStamp(const Path& file);
// Of each file in the directory whose FileName::Kind is not kOther.
Result<FileStamps> ReadStamps(const Path& pgdata);

// All else that must outlive the process. Without it, every file is checked.
struct CheckNotes {
  FileStamps stamps;
  Lsn settled = 0;    // The redo point when they were taken.
  Lsn open_from = 0;  // Files were accepted on condition that replay gets this far before anybody reads.
  std::string damage;
  std::string scrub_after;  // The last path that the scrub under way has done.
  std::optional<WallTime> scrub_began;
  std::optional<WallTime> scrub_ended;

  static Result<CheckNotes> Load(Disk& disk, const Path& pgdata);
  Result<> Save(Disk& disk, const Path& pgdata) const;
  static Result<> Discard(Disk& disk, const Path& pgdata);
  Bytes Encode() const;
  static std::optional<CheckNotes> Parse(ByteView bytes);

  bool operator==(const CheckNotes&) const = default;
};

}  // namespace pgdiode
