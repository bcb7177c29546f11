#pragma once

#include <optional>
#include <vector>

#include "instance/restart_cause.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Decides whether readers may enter one database instance. It does no I/O: the instance's owner says what is
// known of the database's history, the standby's shell says what it has observed, and both carry out actions.
class AdmissionPolicy {
 public:
  // An owner that has no doubts sets only the first two.
  struct History {
    uint64_t start = 0;  // The postmaster's start that this is about.
    Lsn replay_to = 0;   // Readers may have seen this much. The first value for each start stands.
    bool damaged = false;
    bool origin_unchecked = false;     // Other files may have been put in place before this start.
    std::optional<std::string> doubt;  // Why the database may lack something that readers have seen.
    bool replaceable = false;          // Another database could take its place unasked.
    bool dead_end = false;             // Its WAL cannot reach the present.
    bool consistent = false;
    bool uncompared = false;  // It came from a sibling, and has yet to be compared with the plant's copy.
    bool unrecorded = false;  // Clearance::record has yet to succeed.
    bool overruled = false;   // An operator wants it open, whatever it may lack.
  };
  // The last two are never taken back.
  enum class Standing { kUnproven, kAwaitsComparison, kCleared, kInUse };
  struct Clearance {
    Standing standing = Standing::kUnproven;
    std::optional<std::string> obstacle;  // What in the history keeps this start closed.
    bool record = false;                  // Tell the witnesses that this database is in use, and ask again.
    bool new_target = false;              // The Server may now be judged otherwise.
  };

  struct Server {
    bool connected = false;  // It has let our own session in.
    Lsn replayed = 0;
    bool wal_is_over = false;  // Replay can never get further.
    // From these positions on its files are sound and their reads checked, and replay harms no reader.
    std::optional<Lsn> verified_from;
    std::optional<Lsn> guarded_from;
    bool unfit = false;  // This machine, or its settings, would answer otherwise than the plant.
    std::vector<RestartCause> causes;
    bool inspected = false;          // It is known which databases and roles must be refused.
    bool revocations_known = false;  // Those in WAL that it has yet to replay.
  };
  // Each implies those before it, except that the WAL may be over before replay has caught up.
  struct Actions {
    bool caught_up = false;  // With History::replay_to.
    bool guard = false;      // Keep replay from harming readers, for the rest of this start.
    bool inspect = false;    // Look into each database.
    bool admit = false;      // Let in the roles that have the right. Otherwise end every reader's session.
  };

  // Every start of the postmaster begins closed. Returns its number.
  uint64_t NoteStart();
  Clearance Decide(const History& history);
  Actions Decide(const Server& server);

 private:
  enum class Stage { kAwaitingHistory, kReplaying, kGuarding, kAdmitting };  // Of the present start.

  std::optional<std::string> Clear(const History& history);
  bool RestartBarsReaders(const std::vector<RestartCause>& causes) const;

  Standing standing_ = Standing::kUnproven;
  uint64_t start_ = 0;
  Stage stage_ = Stage::kAwaitingHistory;
  Lsn target_ = 0;  // Of replay, from kReplaying on.
};

}  // namespace pgdiode
