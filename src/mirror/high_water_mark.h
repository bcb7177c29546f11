#pragma once

#include "mirror/situation.h"

namespace pgdiode {

// What a mirror can have shown its readers, by the word of witnesses. The AdmissionPolicy opens a database
// only once one of them says that it holds all of that. No disk is a witness, since any disk can be an old
// one. There are three:
//   - the plant, in a beacon certainly made since readers last saw anything new;
//   - this machine's memory, if it has not rebooted;
//   - all the receivers together, if none has restarted since the mirror last fetched from it.
// A record from a disk can only hold it back.
class HighWaterMark {
 public:
  struct Past {
    Instant changed_at;              // Readers have seen nothing new since.
    std::optional<Shown> this_boot;  // As BootMemory has it.
    WallTime replaced_at;            // Earlier records are of a database that an operator has replaced.
  };
  HighWaterMark(const Past& past, Instant now) : past_(past), started_(now), latest_(past.this_boot) {}

  // Why the database's WAL is not known to reach the mark.
  std::optional<std::string> Doubt(const Situation& situation);
  // Whether the mirror is known to have shown WAL that this database cannot be proven to hold.
  bool Lacks(const Follower::View& log) const { return latest_ && !log.Includes(*latest_); }
  // The record of what the mirror has shown, if this database ends before it, as one from an old disk does.
  std::optional<Shown> Beyond(const Follower::View& log) const;

 private:
  void Listen(const Situation& situation);
  bool PlantVouches(const Situation& situation) const;

  Past past_;
  Instant started_;
  std::optional<Shown> latest_;                 // Of all the records that have been heard of.
  std::optional<std::pair<RunId, Lsn>> plant_;  // The first position past all commits, on the run last heard.
};

}  // namespace pgdiode
