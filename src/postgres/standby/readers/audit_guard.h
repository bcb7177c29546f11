#pragma once

#include <optional>

#include "base/thread.h"
#include "postgres/client/connection.h"
#include "postgres/standby/process/spell.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

// Keeps replay from harming the transactions on an audit mirror.
//
// PostgreSQL can be told to wait for a query in its way, but it waits with the plant's locks in hand, and
// queued for more. Other readers then queue behind it, and one that it waits for deadlocks with it. So a
// record that takes a lock is not sent to the standby until no reader has a transaction open.
class AuditGuard {
 public:
  // Notifies `wake` when Tend() has work.
  explicit AuditGuard(Signal& wake) : wake_(wake) {}

  // Whether the WAL from `position` on may be sent. The only method that another thread may call.
  bool MaySend(Lsn position);

  // Call often, from the moment that readers may be admitted. `waiting` is whether replay itself waits for
  // one.
  Result<> Tend(Connection& session, Lsn replayed, bool waiting);

  bool holding() const { return shared_.Get().held.has_value(); }
  // Names the transaction that has long kept replay waiting, if one has.
  const std::optional<std::string>& warning() const { return warning_; }

 private:
  struct Shared {
    bool guarding = false;
    std::optional<Lsn> held;
    Lsn cleared = 0;
  };

  Signal& wake_;
  Guarded<Shared> shared_;
  Lsn replayed_ = 0;
  Spell held_up_;
  Spell deadlocked_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
