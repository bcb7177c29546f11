#pragma once

#include <optional>

#include "base/thread.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/observation.h"

namespace pgdiode {

// Keeps room for replay in the table of locks, which it shares with readers. Replay dies if it finds none,
// and nobody can log in.
//
// WAL that takes locks is sent only once room for them has been seen. If it is lacking, the readers that hold
// the most are disconnected. No I/O.
class LockRoom {
 public:
  // Notifies `wake` when Decide() has work.
  explicit LockRoom(Signal& wake) : wake_(wake) {}

  // For WalServer. The only method that another thread may call.
  bool MaySend(const WalFilter::Piece& piece);

  // For ActivityRequest::locks_needed.
  uint64_t needed() const;
  // Call with each observation, from the moment that readers may be admitted.
  Terminations Decide(const Observation& seen);

  bool holding() const { return shared_.Get().wanted > 0; }
  // For a minute after it has disconnected any.
  std::optional<std::string> warning() const;

 private:
  struct Shared {
    bool guarding = false;
    uint64_t wanted = 0;     // By a piece that is held back.
    uint64_t in_flight = 0;  // Sent since replay last had them all.
    Lsn in_flight_until = 0;
    uint64_t credit = 0;  // May be sent before `credit_until`.
    Instant credit_until;
  };

  Signal& wake_;
  Guarded<Shared> shared_;
  Terminations ended_;  // The last time that any were.
  Instant ended_at_;
};

}  // namespace pgdiode
