#pragma once

#include <map>

#include "base/disk.h"
#include "base/thread.h"
#include "postgres/client/connection.h"
#include "postgres/standby/feed/rebuilds.h"
#include "postgres/standby/process/spell.h"
#include "postgres/standby/readers/turns.h"

namespace pgdiode {

// Does for a Rebuild what PostgreSQL does for a vacuum: the commit is not sent until the transactions that it
// could mislead are gone. A live mirror soon cancels them. An audit mirror waits, unless they all wait for
// locks, which may take that very commit to release.
//
// When such commits come thick and fast, readers would begin anew between any two. So replay on a live mirror
// then takes turns too, and its patience is for the whole turn.
class RebuildGuard {
 public:
  // Notifies `wake` when Tend() has work.
  RebuildGuard(bool audit, StandbyBoard& board, Signal& wake) : audit_(audit), board_(board), wake_(wake) {}

  // For WalServer. The only method that another thread may call.
  bool MaySend(const Rebuild& rebuild);

  // Call often, from before readers are admitted. `at_hand` is the end of the mirror's WAL.
  Result<> Tend(Connection& session, Lsn replayed, Lsn at_hand);
  // In place of a Tend() that failed because replay has locked a catalog. Every reader's transaction then
  // counts.
  void GiveWay(const Path& pgdata, Lsn replayed);

  // Readers must stay out until replay has passed those that were sent before the first Tend().
  Lsn unguarded_until() const { return shared_.Get().unguarded_until; }
  bool holding() const { return shared_.Get().held.has_value(); }
  // Whether the next Tend() should come soon.
  bool busy() const { return holding() || turns_.newcomers_wait(); }
  // Names the transaction that has long kept replay waiting, if one has.
  const std::optional<std::string>& warning() const { return warning_; }
  // Whether a session has long ignored that it must end.
  bool ignored() const { return ending_.Over(10s); }

 private:
  struct Shared {
    bool guarding = false;
    std::optional<Rebuild> held;
    Lsn cleared = 0;
    Lsn unguarded_until = 0;
  };

  Result<> Look(Connection& session, Lsn replayed, Lsn at_hand);
  void NoteReplayed(Lsn replayed);
  Result<Rows> FindOlder(Connection& session, const Rebuild& rebuild);
  void TakeTurns(Lsn replayed, Lsn at_hand, bool held, bool held_up);
  void Clear(const Rebuild& rebuild);

  const bool audit_;
  StandbyBoard& board_;
  Signal& wake_;
  Guarded<Shared> shared_;
  std::map<Lsn, Instant> passed_;  // Replay had got so far by then.
  std::optional<Duration> clock_offset_;
  Duration clock_setbacks_{};
  // The starts of those that the held commit waits for. One that imports a snapshot shows its exporter's.
  std::optional<std::set<std::string>> older_;
  Turns turns_;
  Instant last_held_;
  Instant last_cleared_;
  Instant last_wait_;  // When the last commit that had to wait was sent.
  Instant answered_;
  Spell turn_;
  Spell unanswered_;
  Spell waiting_;
  Spell deadlocked_;
  Spell ending_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
