#pragma once

#include "standby/feed/wal_server.h"
#include "standby/readers/audit_guard.h"
#include "standby/readers/buffer_room.h"
#include "standby/readers/lock_room.h"
#include "standby/readers/rebuild_guard.h"
#include "standby/readers/replay_wait.h"
#include "standby/readers/shedder.h"
#include "standby/readers/stranded_lock.h"

namespace pgdiode {

// Keeps one postmaster's readers and its replay out of each other's way: it shows each guard the round's
// observation, and ends the sessions that they name.
class ConflictGuards {
 public:
  ConflictGuards(bool audit, StandbyBoard& board, Signal& wake)
      : audit_(audit),
        audits_(board, wake),
        rebuilds_(audit, board, wake),
        lock_room_(wake),
        stranded_lock_(board.loan, wake) {}

  // For WalServer, with the two guards that are not here.
  std::vector<WalServer::Guard> ForWal(WalServer::Guard file_copies, WalServer::Guard logins);
  // From now on readers may be admitted. Returns whether that is news.
  bool Engage() { return !std::exchange(engaged_, true); }

  // Call these before and after each observation. `drain` is the Supervisor's, and `readers_overstay` the
  // StallDetector's.
  ActivityRequest Prepare();
  void Act(const Observation& seen, const WalServer::Progress& progress, const AuditGuard::Sight& sight,
           bool readers_overstay, bool drain);
  // Call in every round. `given_up` says that the standby has long given no answers.
  void Settle(bool given_up) { stranded_lock_.Settle(!audit_ || !engaged_ || audits_.drained() || given_up); }
  void EndLargestSpiller(const Path& pgdata, pid_t postmaster);

  bool engaged() const { return engaged_; }
  std::optional<Lsn> guarded_from() const { return guarded_from_; }  // As in AdmissionPolicy::Server.
  bool drained() const { return audits_.drained(); }
  bool taking_locks_back() const { return stranded_lock_.taking_back(); }
  bool awaits_lock_room() const { return lock_room_.holding(); }
  // Whether the next round should come soon.
  bool busy() const { return audits_.busy() || rebuilds_.busy() || lock_room_.holding(); }
  void AddWarnings(const WalServer::Progress& progress, std::vector<std::string>& warnings) const;

 private:
  void ResumeStoppedReaders(const Observation& seen);

  const bool audit_;
  AuditGuard audits_;
  RebuildGuard rebuilds_;
  LockRoom lock_room_;
  StrandedLock stranded_lock_;
  Shedder shedder_;
  BlockedClients blocked_clients_;
  BufferRoom buffer_room_;
  bool engaged_ = false;
  std::optional<Lsn> guarded_from_;
  Instant next_spill_check_;
  Instant next_resume_;
};

}  // namespace pgdiode
