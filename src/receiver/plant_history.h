#pragma once

#include <map>

#include "link/spool/spool.h"
#include "link/wire/beacon.h"

namespace pgdiode {

// Tells which runs are of a history that the plant has left. Their positions say nothing of its present one.
// This only steers what a receiver keeps and collects: mirrors judge by the WAL itself. It does no I/O.
class PlantHistory {
 public:
  // `logs` has every run of WAL, with what is or was held of it.
  void Note(const Beacon& beacon, const std::vector<RunSummary>& logs);
  bool Abandoned(RunId run, const RunFacts& facts) const;

 private:
  struct Streamed {
    uint64_t system_id = 0;
    Life life = 0;
    WallTime forked_at;
  };

  RunId run_ = 0;
  WallTime forked_at_;
  std::optional<Streamed> streamed_;  // From the last beacon that told of a primary.
  // Runs that went beyond the end of the plant's WAL, each with the last fork that was known before that.
  std::map<RunId, WallTime> overshot_;
};

}  // namespace pgdiode
