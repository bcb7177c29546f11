#pragma once

#include "sender/ledger.h"

namespace pgdiode {

// When a whole copy is sent that nobody has asked for.
struct CopySchedule {
  // Zero means never. With none, a copy is sent when it pays, and a first copy is repeated at growing ages.
  std::optional<Duration> interval;
  // The hours of the day, in UTC, in which one that pays may begin. They may span midnight.
  int from_hour = 0;
  int until_hour = 24;

  // `flushed` is the end of the plant's WAL. `repairable` says that the spool still holds all of the last
  // copy.
  bool Due(const Ledger& ledger, Lsn flushed, bool repairable, WallTime wall) const;
};

}  // namespace pgdiode
