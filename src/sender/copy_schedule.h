#pragma once

#include "sender/ledger.h"

namespace pgdiode {

// When a whole copy is sent that nobody has asked for.
struct CopySchedule {
  // A mirror with no sibling has nothing but the copies to prove its pages by.
  static constexpr Duration kLongestDefaultInterval = std::chrono::days(30);

  // Zero means never. With none, a copy is sent when it pays or after kLongestDefaultInterval, and a first
  // copy is repeated at growing ages.
  std::optional<Duration> interval;
  // The hours of the day, in UTC, in which one of the former two kinds may begin. They may span midnight.
  int from_hour = 0;
  int until_hour = 24;

  // `flushed` is the end of the plant's WAL. `repairable` says that the spool still holds all of the last
  // copy, and `has_partner` that another sender is there to repair its own.
  bool Due(const Ledger& ledger, Lsn flushed, bool repairable, WallTime wall, bool has_partner = false) const;
};

}  // namespace pgdiode
