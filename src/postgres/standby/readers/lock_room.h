#pragma once

#include <optional>

#include "base/thread.h"
#include "postgres/client/connection.h"
#include "postgres/standby/feed/wal_filter.h"

namespace pgdiode {

// Keeps room for replay in the table of locks, which it shares with readers. Replay dies if it finds none,
// and nobody can log in.
//
// The room is measured by taking that many locks: once a second, and before WAL that takes locks is sent. If
// it is lacking, the readers that hold the most are disconnected.
class LockRoom {
 public:
  // Notifies `wake` when Tend() has work.
  explicit LockRoom(Signal& wake) : wake_(wake) {}

  // For WalServer. The only method that another thread may call. `catalog_locked` is from CatalogLocks.
  bool MaySend(const WalFilter::Piece& piece, bool catalog_locked);

  // Call often, from the moment that readers may be admitted.
  Result<> Tend(Connection& session, Lsn replayed);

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
    Instant tended;
  };

  // Returns whether there was anybody to disconnect.
  Result<bool> Shed(Connection& session, uint64_t locks);

  Signal& wake_;
  Guarded<Shared> shared_;
  Instant looked_;
  Instant warn_until_;
};

}  // namespace pgdiode
