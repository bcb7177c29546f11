#pragma once

#include <map>

#include "primary/backup/backup_archive.h"
#include "primary/backup/base_backup.h"

namespace pgdiode {

// All that ReadBaseBackup() gives of a small server.
struct BackupInMemory {
  BackupStart start;
  Lsn end = 0;
  std::vector<std::string> directories;
  std::map<std::string, std::string> files;
  uint64_t bytes = 0;

  // `meanwhile` is called once the backup has begun.
  static Result<BackupInMemory> Take(
      const std::string& conninfo, const BackupOptions& options = {.max_bytes_per_second = 0},
      const std::function<void()>& meanwhile = [] {}, const std::stop_token& stop = {}) {
    BackupInMemory copy;
    const auto begin = [&](const BackupStart& start) -> Result<> {
      copy.start = start;
      meanwhile();
      return {};
    };
    const auto add = [&](const BackupPiece& piece) -> Result<> {
      copy.bytes += piece.bytes.size();
      if (piece.entry.kind == TarEntry::Kind::kDirectory) {
        copy.directories.push_back(piece.entry.path);
      } else {
        copy.files[piece.entry.path] += AsText(piece.bytes);
      }
      return {};
    };
    copy.end = TRY(ReadBaseBackup(conninfo, options, begin, add, stop));
    return copy;
  }

  Result<> Restore(const Path& pgdata) const {
    for (const char* path : StandardDirectories()) TRY(RealDisk().MakeDirectories(pgdata / path));
    for (const std::string& path : directories) TRY(RealDisk().MakeDirectories(pgdata / path));
    permissions(pgdata, std::filesystem::perms::owner_all);
    for (const auto& [path, content] : files)
      TRY(TRY(RealDisk().Open(pgdata / path, Disk::Mode::kWrite))->Write(0, AsBytes(content)));
    return {};
  }
};

}  // namespace pgdiode
