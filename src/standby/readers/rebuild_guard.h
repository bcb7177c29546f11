#pragma once

#include <map>
#include <set>

#include "base/thread.h"
#include "pgext/shared/board.h"
#include "standby/feed/rebuilds.h"
#include "standby/process/observation.h"
#include "standby/process/spell.h"

namespace pgdiode {

// Keeps a Rebuild from misleading the transactions that are older. It is posted on the board before it is
// sent, and such a transaction then fails by itself if it uses what was rebuilt. So a live mirror neither
// waits nor ends anybody.
//
// An audit mirror first waits until they are gone, unless a reader waits for a lock, which only later WAL can
// release.
class RebuildGuard {
 public:
  // Notifies `wake` when Decide() has work.
  RebuildGuard(bool audit, StandbyBoard& board, Signal& wake);

  // For WalServer. The only method that another thread may call.
  bool MaySend(const Rebuild& rebuild);

  // Call with each observation, from before readers are admitted.
  void Decide(const Observation& seen);

  // Readers must stay out until replay has passed those that were sent before the first Decide().
  Lsn unguarded_until() const { return shared_.Get().unguarded_until; }
  // Whether the next Decide() should come soon.
  bool busy() const { return shared_.Get().held.has_value(); }
  // Names the transaction that has long kept replay waiting, if one has.
  const std::optional<std::string>& warning() const { return warning_; }

 private:
  struct Shared {
    bool guarding = false;
    Lsn replayed = 0;
    std::optional<Rebuild> held;
    Lsn cleared = 0;
    bool older_remain = true;  // When that one was cleared.
    Lsn posted = 0;
    Lsn unguarded_until = 0;
  };

  bool Post(const Rebuild& rebuild, const Shared& shared);
  void NoteReplayed(const Observation& seen);
  std::vector<Backend> FindOlder(const Observation& seen, const Rebuild& rebuild);
  void Clear(const Rebuild& rebuild, bool older_remain);

  const bool audit_;
  RebuildList& list_;
  Signal& wake_;
  Guarded<Shared> shared_;
  std::map<Lsn, Instant> passed_;  // Replay had got so far by then.
  std::optional<Duration> clock_offset_;
  Duration clock_setbacks_{};
  // The starts of those that the held record waits for. One that imports a snapshot shows its exporter's.
  std::optional<std::set<int64_t>> older_;
  Spell waiting_;
  Spell queue_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
