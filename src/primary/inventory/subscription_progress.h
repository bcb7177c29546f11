#pragma once

#include <optional>

#include "base/clock.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// The worker that applies a subscription's stream, as one look at pg_stat_subscription and pg_locks shows it.
struct ApplyWorker {
  int64_t pid = 0;
  bool applying = false;  // It is in a transaction, or waits for one of its parallel workers.
  Lsn received = 0;
  Lsn keepalive = 0;  // The publisher's position in its last keepalive.
  bool last_was_keepalive = false;
  Duration silent_for{};
  // These two include the difference between the publisher's clock and the subscriber's.
  Duration transit{};        // Of the last message.
  Duration keepalive_age{};  // Since the publisher sent it.
};

// Works out up to when a subscription is proven to have applied what its publisher has committed. It does no
// I/O.
//
// A publisher sends a keepalive whenever it has sent all that it has, and the worker notes that only after it
// has applied everything before. But one also opens each stream, and one comes every half minute in any case.
// So the proof is a worker that has fallen silent after a keepalive, or keepalives that come seconds apart.
class SubscriptionProgress {
 public:
  // Call about once a second. `worker` is empty if none hears from the publisher.
  void Note(const std::optional<ApplyWorker>& worker, Instant now);

  std::optional<Instant> current_at() const { return current_at_; }

 private:
  // One that fails at a transaction is started again, and is silent while the publisher decodes that again.
  static constexpr Duration kShortestTrial = 5s;
  static constexpr Duration kLongestTrial = 1min;
  static constexpr Duration kTrialBehindPredecessor = 5min;  // It may have been given another publisher.

  struct Watched {
    ApplyWorker last;
    Instant since;
    Instant seen;
    Lsn to_pass = 0;        // A keepalive beyond this shows that no earlier failure is in its way.
    bool passed = false;    // There was one.
    bool trusted = false;   // Or it has outlasted its trial.
    Instant flowed;         // When a look last found it idle, or found a new keepalive.
    Instant at_end;         // When it was last found at the end of the publisher's WAL.
    Duration clock_lead{};  // The subscriber's over the publisher's, at most.
    bool knows_lead = false;
  };

  void Replace(const ApplyWorker& worker, Instant now);

  std::optional<Watched> watched_;
  Lsn heard_ = 0;  // The furthest that any worker has received.
  Duration trial_ = kShortestTrial;
  std::optional<Instant> current_at_;
};

}  // namespace pgdiode
