#pragma once

#include <mutex>
#include <vector>

#include "link/wire/frame.h"

namespace pgdiode {

// Lets a mirror's receivers take turns to rest, so that a frame is not fetched from every one of them. Two
// are always asked, so the loss of either costs no wait. Thread-safe.
class Rota {
 public:
  // With one, a frozen receiver would hold commits up for kQuiet.
  static constexpr size_t kOnDuty = 2;
  // A receiver that has brought nothing for so long relieves no other. Its fibre may be in a burst.
  static constexpr Duration kQuiet = 15ms;
  // A rested receiver may turn out to be the quickest. It is also owed the mirror's statements.
  static constexpr Duration kLongestRest = 100ms;

  explicit Rota(size_t receivers) : receivers_(receivers) {}

  // Call before each request. If it is not zero, wait so long and call again.
  Duration Rest(size_t receiver, Instant now);
  // `last` is of the last frame in the reply, or null if there is none.
  void NoteReply(size_t receiver, const FrameHeader* last, Instant now);

 private:
  struct Receiver {
    Instant asked_at;
    Instant relieves_until;
    bool was_first = false;  // With its last reply.
  };

  std::mutex mutex_;
  std::vector<Receiver> receivers_;
  RunId run_ = 0;  // Of the latest news.
  uint64_t end_ = 0;
  Instant news_at_;
  bool busy_ = false;  // Otherwise a rest would be over before the next frame came.
};

}  // namespace pgdiode
