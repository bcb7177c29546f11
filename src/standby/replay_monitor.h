#pragma once

#include "instance/restart_cause.h"
#include "primary/connection.h"
#include "standby/access/data_directory.h"
#include "standby/feed/wal_server.h"
#include "standby/process/process.h"
#include "standby/process/replay_effort.h"
#include "standby/process/spell.h"
#include "standby/process/stall_detector.h"
#include "standby/storage/storage.h"

namespace pgdiode {

// Follows one postmaster's replay: how far it has got, and why it has stalled or paused.
class ReplayMonitor {
 public:
  using Activity = StallDetector::Activity;

  // Long enough for the trouble to be seen and for a passing one to pass.
  static constexpr Duration kBeforeCure = 10s;

  ReplayMonitor(StandbyConfig::Role role, const DataDirectory& directory, const Postmaster& server,
                const Storage& storage);

  // A round calls these in order, and Note() only if the standby's worker has answered. `connected` says that
  // the standby has let our own session in.
  void BeginRound(WalServer::Progress progress, bool connected);
  Activity Note(const Observation& seen, bool consistent, bool taking_locks_back);
  // `limits` are what the server was started with.
  Result<> HandlePause(bool paused, const Limits& limits, Connection& session);
  void EndRound(bool connected);

  const WalServer::Progress& progress() const { return progress_; }
  Lsn replayed() const { return replayed_; }
  bool MovedWithin(Duration duration) const { return Now() - last_advance_ < duration; }
  // Whether it moves only as often as the sender's heartbeats make it.
  bool only_heartbeats() const { return MovedWithin(2s) && Now() - advance_before_ > 500ms; }
  bool readers_overstay() const { return stalls_.readers_overstay(); }
  bool waits_for_disk() const { return syncing_.Over(5s); }
  void AddRestartCauses(std::vector<RestartCause>& causes) const;
  // Whether it has paused itself, and the restart that cures this only waits for its turn.
  bool awaits_restart() const { return raised_limit_.has_value(); }
  // Why it cannot go on, and the cure.
  std::optional<Error> Stuck(bool restartpoints_fail) const;

 private:
  Activity JudgeActivity(const Observation& seen) const;

  const DataDirectory& directory_;
  const Postmaster& server_;
  const Storage& storage_;
  const Lsn backup_checkpoint_;  // A base copy's replay begins only once it has the record here. Otherwise 0.
  WalServer::Progress progress_;
  StallDetector::Sample sample_;
  StallDetector stalls_;
  ReplayEffort effort_;
  Lsn replayed_ = 0;
  Instant last_advance_;
  Instant advance_before_;
  Spell paused_;
  Spell looping_;
  Spell syncing_;
  std::optional<std::string> raised_limit_;
  std::optional<std::string> stall_;
};

}  // namespace pgdiode
