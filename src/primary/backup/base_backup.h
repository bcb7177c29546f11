#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "pgformat/lsn.h"
#include "primary/backup/backup_pace.h"
#include "primary/backup/tar.h"
#include "primary/connection.h"

namespace pgdiode {

struct BackupOptions {
  // The server reads no faster than this. 0 means no limit.
  uint64_t max_bytes_per_second = 64 << 20;
  // A copy begins with a checkpoint. If that may have more than this to write, a primary spreads it over
  // minutes, as it does its own.
  uint64_t max_checkpoint_burst_bytes = uint64_t{2} << 30;
  ServerLife server;                                          // If it is known, no other will do.
  uint64_t buffered_bytes = BackupPace::kUsualBufferedBytes;  // How far it usually reads ahead of its caller.
};

struct BackupStart {
  WalLayout layout;
  Timeline timeline = 0;
  Lsn start = 0;  // Replay begins here.
  uint64_t estimated_bytes = 0;
  bool has_checksums = true;
};

// A directory, or a MiB of a file, or the rest of it. An empty file has one piece.
struct BackupPiece {
  static constexpr size_t kBytes = 1 << 20;

  TarEntry entry;
  uint32_t index = 0;  // In its file.
  Bytes bytes;
};

// Copies a whole cluster, from a primary or a standby, and returns the position that replay must reach before
// the copy is consistent. The copy holds no WAL, and nothing here keeps that WAL on the server.
//
// It fails, naming the file, if the server leaves out anything that a database needs.
//
// Of several hosts in `conninfo`, a primary is preferred.
//
// `on_start` is called once, then `on_piece` for each piece in order. The copy holds only files that
// PostgreSQL needs, with each tablespace as a plain directory pg_tblspc/OID, so it must run with
// allow_in_place_tablespaces. If a callback fails, the backup ends with that error. One that blocks holds up
// no command on the server: the backup is buffered, and given up once that would take too much memory.
Result<Lsn> ReadBaseBackup(const std::string& conninfo, const BackupOptions& options,
                           const std::function<Result<>(const BackupStart&)>& on_start,
                           const std::function<Result<>(BackupPiece)>& on_piece, const std::stop_token& stop,
                           uint64_t* peak_buffered_bytes = nullptr);

}  // namespace pgdiode
