// Why a mirror cannot go on.
#pragma once

#include "link/plants/health.h"
#include "mirror/sender_runs.h"

namespace pgdiode {

struct Halt {
  enum Cause { kGap, kFork, kReplay };

  Cause cause = kReplay;
  std::string what;
  std::string hint;
  // The plant's history is known to differ from the WAL held here, and so from whatever continues that WAL.
  bool contradicted = false;
  Lsn gap_end = 0;      // Of the range that it names, if any.
  Lsn missing_end = 0;  // Of the WAL in it that is missing already.

  Health At(Lsn lsn) const;
};

// The WAL that the sender can still bring to a receiver. It may overstate. `situation` must have a plant().
Intervals Repairable(const Situation& situation, const SenderRuns& runs);

Halt ForkHalt(const std::string& how);

// A fork if the plant's history is proven to differ from the WAL held here, and otherwise a gap if nothing
// can continue that WAL. The latest beacon must be fresh and tell of a streaming primary. `later` says
// whether it was made after the mirror's last frame.
std::optional<Halt> LogHalt(const Situation& situation, const SenderRuns& runs, bool later);

std::optional<Health> ReplayHalt(const StandbyStatus& standby);

}  // namespace pgdiode
