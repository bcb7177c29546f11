// What a plant's own WAL files say of its load.
#pragma once

#include "base/clock.h"
#include "base/disk.h"

namespace pgdiode {

struct WalSample {
  static constexpr uint64_t kMostBytes = 256 << 20;  // But at least one segment is read.

  // From the first commit to the last.
  uint64_t bytes = 0;
  uint64_t padding_bytes =
      0;  // Besides. A switch, as by archive_timeout, fills the rest of its segment with zeros.
  Duration span{};
  // As a sender would cut and pack them.
  uint64_t frames = 0;
  uint64_t packed_bytes = 0;
};

// Reads the newest WAL in `directory`, which is a pg_wal or an archive.
Result<WalSample> SampleWal(Disk& disk, const Path& directory);

}  // namespace pgdiode
