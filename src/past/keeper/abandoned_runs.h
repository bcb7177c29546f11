#pragma once

#include "mirror/sources.h"
#include "past/keeper/late_writer.h"

namespace pgdiode {

// A plant that is restored to a point beyond the vault's end simply continues its period. Only the abandoned
// WAL shows that fork, if it ever comes. So each period is told of any run's last commit that lies within its
// times and that it lacks, and then refuses the times around it. See vault/earlier_histories.h. For one
// thread.
class AbandonedRuns {
 public:
  explicit AbandonedRuns(vault::Store store) : store_(std::move(store)) {}

  // Looks at the runs that have ended, or have grown since, for about a second. Call it only while the vault
  // has all the plant's WAL.
  Result<> Step(const Outlook& outlook, const FetchWal& fetch);

 private:
  const vault::Store store_;
  std::map<RunId, Intervals> noted_;
};

}  // namespace pgdiode
