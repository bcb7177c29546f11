#pragma once

#include <map>

#include "instance/restart_queue.h"

namespace pgdiode {

// One open mirror's wait for its turn to restart: whom it waits for, and for how long.
class TurnWait {
 public:
  // A planned restart waits this long for any sibling that is away, though another serves the readers.
  static constexpr Duration kForAnySibling = 10min;
  // The last open mirror waits this long, or the shorter time if it is degraded.
  static constexpr Duration kAsLastOpen = 1h;
  static constexpr Duration kWhileDegraded = 30s;
  // A sibling that does not answer counts as on its way back for this long, which allows for a reboot.
  static constexpr Duration kForSilentSibling = 3min;

  TurnWait(Presence::Role role, Instant now) : role_(role), since_(now) {}

  void NoteDegraded(bool degraded, Instant now);
  void NotePoll(const SiblingPoll& poll);

  bool Expired(Instant now) const;
  // Names a sibling that this mirror must wait for, and says why. Claims of a rank above `highest_rank` are
  // disregarded.
  std::optional<std::string> Obstacle(uint64_t highest_rank, Instant now) const;

 private:
  struct Sibling {
    Presence presence;  // As last heard.
    Instant heard_at;
    bool silent = false;
  };

  Presence::Role role_;
  Instant since_;
  std::optional<Instant> degraded_since_;
  std::map<std::string, Sibling> siblings_;  // By address.
};

}  // namespace pgdiode
