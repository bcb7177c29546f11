// The start of the file in which a standby that stops cleanly leaves its stand-in checkpoint. The extension
// writes it and the mirror reads it. docs/internals/restarts.md has the design.
#pragma once

#include <cstdint>

namespace pgdiode {

// No copy of a data directory has the files of pg_wal.
inline constexpr const char* kStandInPath = "pg_wal/pgdiode.stand-in";

// In the machine's byte order. The rest of the file is the extension's own.
struct StandInHeader {
  // Raise them with any change to the file. A start ignores a file of another version. With the second, the
  // standby has not synced its files, so it counts only until the machine restarts.
  static constexpr uint32_t kVersion = 1, kUnsyncedVersion = 2;

  uint32_t crc;  // CRC-32C of all the file's later bytes.
  uint32_t version;
  uint32_t control_crc;  // The CRC in global/pg_control as the server left it. Any start changes that.
  uint32_t padding;
  uint64_t last_record;  // The start of the last record that was replayed.
  uint64_t position;     // That record's end. The files hold every change before it, and no later one.
};

}  // namespace pgdiode
