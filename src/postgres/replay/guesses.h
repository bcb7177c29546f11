// Which buffer held each page when replay last used it. PostgreSQL's own table costs a lock and two cache
// misses that cannot be foreseen. A guess may be out of date, or another page's: PostgreSQL checks it.
#pragma once

#include "postgres/replay/server.h"

namespace pgdiode::replay {

class Guesses {
 public:
  void Start();

  // InvalidBuffer, or some shared buffer.
  Buffer& For(const BufferTag& tag) const {
    return table_[(FileNumberOf(tag) * 0x9E3779B1U + tag.blockNum) & mask_];
  }

  // Asks PostgreSQL.
  Buffer Learn(BufferTag tag) const;

 private:
  Buffer* table_ = nullptr;
  uint32 mask_ = 0;
};

}  // namespace pgdiode::replay
