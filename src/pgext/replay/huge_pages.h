// Puts what replay uses of shared memory on 2 MB pages, which spares it a walk of the page tables for each
// record. MADV_COLLAPSE, from Linux 6.1, needs no privilege and no setting. Where it fails, nothing changes.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode::replay {

inline constexpr size_t kHugePageBytes = 2 << 20;

class HugePages {
 public:
  // Covers the buffers' headers.
  void Start();
  // Covers the buffer and its neighbours. Memory is taken only as buffers come into use, so a quiet mirror
  // stays small.
  void Cover(Buffer buffer);

 private:
  void Collapse(uintptr_t piece);

  uintptr_t first_piece_ = 0;
  bool* tried_ = nullptr;
  uint32 failures_ = 0;  // In a row.
};

}  // namespace pgdiode::replay
