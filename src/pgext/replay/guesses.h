// Which buffer held each page when replay last used it. PostgreSQL's own table costs a lock and two cache
// misses that cannot be foreseen. A guess may be out of date, or another page's: PostgreSQL checks it.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

class Guesses {
 public:
  void Start();

  // InvalidBuffer, or some shared buffer.
  Buffer& For(uint32 file, BlockNumber block) const { return table_[(file * 0x9E3779B1U + block) & mask_]; }
  Buffer& For(const DecodedBkpBlock& block) const { return For(FileNumberOf(FileOf(block)), block.blkno); }

  // Asks PostgreSQL.
  Buffer Learn(const DecodedBkpBlock& block) const;

 private:
  Buffer* table_ = nullptr;
  uint32 mask_ = 0;
};

}  // namespace pgdiode::replay
