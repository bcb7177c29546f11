#pragma once

#include "sender/ledger.h"

namespace pgdiode {

// What the corporate side holds of a primary that was rebuilt from it, so that a new sender can go on from
// there with no base copy. It is a comment in the primary's timeline history, which any sender can read.
struct Handover {
  Ledger::Log log;
  RunId copy = 0;
  WallTime copy_time;
  Lsn copy_start = 0;
  uint64_t copy_bytes = 0;

  // A line to append to the history file.
  std::string Comment() const;
  // Nothing unless the file ends with one. Later timelines inherit the line, and it says nothing of those.
  static std::optional<Handover> In(std::string_view history);

  // For a ledger that has no log.
  void ApplyTo(Ledger& ledger) const;
};

}  // namespace pgdiode
