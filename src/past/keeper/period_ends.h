// What a period's first and last frames say of how other WAL joins it.
#pragma once

#include "past/vault/period.h"

namespace pgdiode {

// The digest at the end of a period.
struct PeriodEnd {
  WalLayout layout;
  LogHasher hasher;
  Timeline timeline = 0;

  // Nothing if the period's own frames disagree.
  static Result<std::optional<PeriodEnd>> Of(const vault::Period& period, Lsn end);
  // For a frame that holds the next byte.
  Result<bool> LeadsTo(const Frame& frame) const;
};

Result<WallTime> TimeOfFirstFrame(const vault::Period& period);

}  // namespace pgdiode
