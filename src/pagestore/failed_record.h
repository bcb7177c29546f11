// The standby's libraries include this too, and link with nothing but the C library.
#pragma once

#include "pagestore/waypoint_board.h"

namespace pgdiode {

// The WAL record that replay was applying when it died.
struct FailedRecord {
  uint64_t end;
  uint32_t count;                          // 0 if there was none, or if it reads no page.
  std::array<PriorImage::Place, 4> pages;  // The first that it reads, of tables and indexes.
};

}  // namespace pgdiode
