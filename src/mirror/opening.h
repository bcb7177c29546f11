#pragma once

#include "mirror/situation.h"

namespace pgdiode {

// The opening rule: a database admits readers only once a witness says that it holds all that the mirror can
// have shown. No disk is a witness, since any disk can be an old one. There are three:
//   - the plant, in a beacon certainly made since readers last saw anything new;
//   - this machine's memory, if it has not rebooted;
//   - all the receivers together, if none has restarted since the mirror last fetched from it.
// A record from a disk can only hold it back.
class Opening {
 public:
  struct Past {
    Instant changed_at;              // Readers have seen nothing new since.
    std::optional<Shown> this_boot;  // As BootMemory has it.
    WallTime replaced_at;            // Earlier records are of a database that an operator has replaced.
  };
  Opening(const Past& past, Instant now) : past_(past), started_(now), latest_(past.this_boot) {}

  // Why the mirror must stay closed. Once that is nothing, it may open when replay reaches its tip.
  std::optional<std::string> Obstacle(const Situation& situation);
  // Whether the mirror is known to have shown WAL that this database cannot be proven to hold.
  bool Lacks(const Follower::View& log) const { return latest_ && !log.Includes(*latest_); }

 private:
  void Listen(const Situation& situation);
  bool PlantVouches(const Situation& situation) const;

  Past past_;
  Instant started_;
  std::optional<Shown> latest_;                 // Of all the records that have been heard of.
  std::optional<std::pair<RunId, Lsn>> plant_;  // The first position past all commits, on the run last heard.
};

}  // namespace pgdiode
