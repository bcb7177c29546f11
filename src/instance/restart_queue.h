// The queue of restarts that the mirrors of one historian share. It has no coordinator: a mirror announces a
// claim, and only then polls its siblings. So of two that claim at once, at least one sees the other.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "instance/presence.h"

namespace pgdiode {

// What a supervisor has to say to its siblings.
struct Announcement {
  Presence presence;
  bool polling = false;          // It wants their answers.
  std::optional<Instant> claim;  // When it made its present claim.

  bool operator==(const Announcement&) const = default;
};

// One round of questions to all siblings.
struct SiblingPoll {
  struct Answer {
    std::string address;
    std::optional<Presence> presence;  // None if the sibling did not answer in time.
  };

  Instant began;
  std::optional<Instant> claim;  // The one that was already announced when the round began.
  std::vector<Answer> answers;
};

// How a supervisor's shell reaches the siblings. Thread-safe, and neither method waits for the network.
class RestartQueue {
 public:
  virtual ~RestartQueue() = default;
  virtual void Announce(const Announcement& announcement) = 0;
  virtual std::optional<SiblingPoll> last_poll() const = 0;
};

}  // namespace pgdiode
