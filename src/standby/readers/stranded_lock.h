#pragma once

#include <optional>

#include "base/thread.h"
#include "pgext/shared/lock_loan.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/observation.h"
#include "standby/process/spell.h"

namespace pgdiode {

// Lets readers past the locks of a transaction on the plant whose commit does not come. Until that commit,
// its tables' old files and definitions are whole. So replay lets go of the locks, and takes them again
// before it is sent any more WAL. It keeps those on catalogs, whose files can change before the commit.
class StrandedLock {
 public:
  struct Sight {
    bool starved = false;       // Replay waits for WAL that the mirror does not have.
    bool behind_audit = false;  // Or for an audit, while somebody waits for replay's lock.
  };

  // Notifies `wake` when Decide() has work.
  StrandedLock(LockLoan& loan, Signal& wake) : loan_(loan), wake_(wake) {}

  // For WalServer. The only method that another thread may call.
  bool MaySend(const WalFilter::Piece& piece);

  // Call with each observation.
  void Decide(const Observation& seen, const Sight& sight);
  // Call often too, even while the standby gives no answers. `may_recall` is false while an audit could be in
  // the way.
  void Settle(bool may_recall);
  // Whether WAL waits for the locks to come back.
  bool recalling() const { return shared_.Get().wal_waits && loan_.state != LockLoan::State::kNone; }
  // Names a relation that stays locked.
  const std::optional<std::string>& warning() const { return warning_; }
  bool taking_back() const { return loan_.state == LockLoan::State::kRecalled; }

 private:
  struct Shared {
    Lsn sent = 0;
    bool wal_waits = false;
  };

  LockLoan& loan_;
  Signal& wake_;
  Guarded<Shared> shared_;
  pid_t replay_ = 0;
  Spell starved_;
  Instant next_loan_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
