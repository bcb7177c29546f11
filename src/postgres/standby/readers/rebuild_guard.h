#pragma once

#include <map>

#include "base/disk.h"
#include "base/thread.h"
#include "postgres/client/connection.h"
#include "postgres/standby/feed/rebuilds.h"
#include "postgres/standby/process/spell.h"

namespace pgdiode {

// Does for a Rebuild what PostgreSQL does for a vacuum: the commit is not sent until the transactions that it
// could mislead are gone. A live mirror soon cancels them. An audit mirror waits, unless they all wait for
// locks, which may take that very commit to release.
class RebuildGuard {
 public:
  // Notifies `wake` when Tend() has work.
  RebuildGuard(bool audit, Signal& wake) : audit_(audit), wake_(wake) {}

  // For WalServer. The only method that another thread may call.
  bool MaySend(const Rebuild& rebuild);

  // Call often, from before readers are admitted.
  Result<> Tend(Connection& session, Lsn replayed);
  // In place of a Tend() that failed because replay has locked a catalog. Every reader's transaction then
  // counts.
  void GiveWay(const Path& pgdata, Lsn replayed);

  // Readers must stay out until replay has passed those that were sent before the first Tend().
  Lsn unguarded_until() const { return shared_.Get().unguarded_until; }
  bool holding() const { return shared_.Get().held.has_value(); }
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

  void NoteReplayed(Lsn replayed);
  Result<Rows> FindOlder(Connection& session, const Rebuild& rebuild);
  void Clear(const Rebuild& rebuild);

  const bool audit_;
  Signal& wake_;
  Guarded<Shared> shared_;
  std::map<Lsn, Instant> passed_;  // Replay had got so far by then.
  std::optional<Duration> clock_offset_;
  Duration clock_setbacks_{};
  std::optional<std::set<Row>> older_;  // Those that the held commit waits for: a process, and when it began.
  Instant spent_until_;                 // Runs ahead by five times the length of each wait.
  Instant looked_;
  Instant answered_;
  Spell unanswered_;
  Spell waiting_;
  Spell deadlocked_;
  Spell ending_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
