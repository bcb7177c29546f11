#pragma once

#include "primary/connection.h"
#include "standby/access/data_directory.h"

namespace pgdiode {

// PostgreSQL knows the time of the last commit only if it has replayed one since its start, and none follows
// the checkpoint of a plant that has shut down. This carries the time from one postmaster to the next.
// Failing that, readers get the time at which the plant began the checkpoint that this one started from.
class LastCommit {
 public:
  explicit LastCommit(const DataDirectory& directory);
  ~LastCommit();

  // Takes what the standby has said, in this order, and returns the time of the last commit.
  Result<std::optional<WallTime>> Note(std::optional<WallTime> time, Lsn replayed, Connection& session);

 private:
  struct Mark {
    Lsn replayed = 0;  // It is the last commit before this.
    WallTime time;
  };

  void Save();

  const DataDirectory& directory_;
  std::optional<Mark> mark_;
  std::optional<WallTime> checkpoint_;  // What readers get while there is no mark.
  std::optional<Instant> unsaved_since_;
};

}  // namespace pgdiode
