#pragma once

#include "tests/sim/site.h"

namespace pgdiode::sim {

// Judges what one mirror shows its readers, and what it says of itself, against the Truth. It outlives the
// mirror's processes and disks.
class MirrorChecker {
 public:
  // A mirror that says `live` holds every commit made this long ago.
  static constexpr Duration kLiveLag = 3s;
  // How long a halt may outlast its cause, on a mirror that hears the plant.
  static constexpr Duration kHaltGrace = 2s;

  MirrorChecker(World& world, Site& site, MirrorHost& mirror);

  // Whether the mirror has shown readers a history that the plant has since left.
  bool ShowedAbandonedHistory() const { return world_.truth.Abandoned(shown_); }
  // The same for what it was about to show. It tells its receivers first, and cannot know later that it never
  // opened.
  bool AnnouncedAbandonedHistory() const;
  // Whether its WAL is in truth of a history that the plant has left, or has nothing at hand to continue it.
  bool IsStranded(const MirrorHost::Serving& replica) const;
  // An operator has allowed it to leave that history.
  void AllowSwitch() { may_switch_ = true; }

 private:
  void CheckProgress();
  void CheckState();
  void CheckHalt(const MirrorHost::Serving& replica, bool began);
  void CountRarePaths(const MirrorHost::Serving& replica);
  void WatchReceivers(bool woke);
  RunId HeardRun() const;
  bool HearsClone() const;
  bool MayBreak(const MirrorHost::Serving& replica) const;
  bool Reachable(const ReceiverHost& host) const;
  bool Evicted(Lsn lsn) const;
  bool Contradicts(Spool& spool, RunId run, const LogPoint& tip) const;
  bool Repairable(const MirrorHost::Serving& replica) const;
  bool BeginsBlind(Spool& spool, RunId run, const Moment& joint) const;
  bool Provable(const ReceiverHost& host, const LogView& log, RunId run, Lsn from) const;
  bool CanGet(const MirrorHost::Serving& replica) const;
  std::optional<Moment> Held(const MirrorHost::Serving& replica) const;

  World& world_;
  Site& site_;
  MirrorHost& mirror_;

  struct Watched {
    uint64_t boots = 0;
    Instant reachable_since;
    Lsn evicted = 0;  // The furthest that it ever has.
    // When it was first seen to vouch for each run. It may forget only with its disk, or by a new decision.
    std::map<RunId, Instant> vouched;
    std::pair<uint64_t, WallTime> losses_and_decision;
    Instant kept_up_to;  // It has had time to save what it knew by then.
  };
  void WatchRoll(const ReceiverHost& host, Watched& watched);
  std::vector<Watched> receivers_;

  Moment shown_;
  LogPoint announced_;
  uint64_t disk_losses_ = 0;  // As of `shown_`.
  bool may_switch_ = false;

  // Of the last tick.
  std::string halt_;
  bool proven_ =
      false;  // The halt is on a history that the plant has left, or that nothing can be joined to.
  Follower::View log_;
  Instant halt_justified_at_;
  Instant ticked_at_;
};

}  // namespace pgdiode::sim
