#pragma once

#include <deque>

#include "base/disk.h"
#include "sender/wave_block.h"

namespace pgdiode {

// Keeps the later waves of repair in temporary files. They wait for up to 3 s, so on a fast link they would
// otherwise take most of the sender's memory. A file has no name and lives for a few seconds, so the kernel
// need write it to the disk only if memory is short. For one thread at a time. It may wait for the disk.
class WaveSpill {
 public:
  WaveSpill(Disk& disk, Path path) : disk_(&disk), path_(std::move(path)) {}

  // Moves all but the next wave out of the block. A small block stays whole, as does any if the disk fails.
  void Spill(WaveBlock& block, Instant now);
  // Brings back the next wave of a block that AwaitsLoad().
  static Result<> Load(WaveBlock& block, SymbolPool& pool);
  // Closes the files that no block needs any more. That may wait for the disk too, so blocks do not do it.
  void CloseUnused();

 private:
  Result<> TrySpill(WaveBlock& block, Instant now);

  Disk* disk_;
  Path path_;
  std::deque<std::shared_ptr<File>> files_;  // The last is being written,
  uint64_t size_ = 0;
  Instant written_until_;  // until then.
};

}  // namespace pgdiode
