#pragma once

#include "link/channel/messages.h"

namespace pgdiode {

// How many plants are sending under the historian's key.
enum class Plants {
  kOne,
  kUnsure,  // A run has just appeared. It may follow a restart of the sender, or be a second plant's.
  kTwo,     // Until an operator names one.
};

// Which runs a mirror may follow.
struct LiveRuns {
  RunId latest = 0;  // The run that the one plant last spoke in, or 0.
  Roll roll;
  std::set<RunId> opposed;  // See Rivalry.
  // Barred runs that still stream, each with the position up to which it is the plant's past too.
  std::map<RunId, Lsn> barred;
  // If `latest` has fallen silent: where the plant's WAL ended then, and when its sender last found a fork.
  Lsn unfinished = 0;
  WallTime forked_at;
  std::vector<std::shared_ptr<const Catalog>> catalogs;  // Of all the receivers.

  // How far a branch that is on `own` may follow `run`.
  Lsn Limit(RunId own, RunId run) const {
    if (barred.contains(run)) return barred.at(run);
    return run == own || run == latest || (roll.Leads(own, run) && !opposed.contains(run)) ? UINT64_MAX : 0;
  }
};

}  // namespace pgdiode
