#include "tests/sim/mirror_checker.h"

#include "link/wire/unknown_hash.h"

namespace pgdiode::sim {

MirrorChecker::MirrorChecker(World& world, Site& site, MirrorHost& mirror)
    : world_(world), site_(site), mirror_(mirror), receivers_(site.receivers.size()) {
  mirror.on_step = [this] { CheckProgress(); };
  mirror.on_tick = [this] { CheckState(); };
}

void MirrorChecker::CheckProgress() {
  const std::optional<Moment> visible = mirror_.Visible();
  if (!visible) return;
  const bool lost_disk = std::exchange(disk_losses_, mirror_.disk_losses) != mirror_.disk_losses;
  world_.rare[Rare::kReopenedAfterDiskLoss] += lost_disk && shown_.lsn != 0;
  if (!world_.truth.Includes(*visible, shown_)) {
    // Only the plant may take back what it showed, and then only if an operator agrees or the database is
    // lost.
    if (!ShowedAbandonedHistory() || !(may_switch_ || lost_disk)) {
      world_.Violation("the mirror went back: from {} on history {} to {} on history {}",
                       FormatLsn(shown_.lsn), shown_.history, FormatLsn(visible->lsn), visible->history);
    }
    may_switch_ = false;
  }
  shown_ = *visible;
}

bool MirrorChecker::AnnouncedAbandonedHistory() const {
  const auto announced = announced_.timeline == 0 ? std::nullopt : world_.truth.Locate(announced_);
  return announced && world_.truth.Abandoned(*announced);
}

void MirrorChecker::CheckState() {
  const Instant now = world_.now();
  const MirrorHost::Serving* replica = mirror_.current();
  // After a pause or a start, it needs time to ask again.
  const bool woke = now - std::exchange(ticked_at_, now) > 100ms;
  if (woke) halt_justified_at_ = now;
  WatchReceivers(woke);
  if (!replica) {
    halt_.clear();
    log_ = {};
    return;
  }
  if (replica->cleared) announced_ = replica->log.tip.point;
  const State state = replica->health.state;
  if (mirror_.live() && !world_.truth.CurrentSince(*mirror_.Visible(), now - kLiveLag)) {
    if (HearsClone()) world_.Misled("it is live on the clone's word");
    world_.Violation("falsely live: it shows {}", FormatLsn(mirror_.Visible()->lsn));
  }
  if (const LogView& log = replica->log; world_.truth.clones_runs.contains(log.run)) {
    // The run begins with WAL that the plant has too, which a later run may prove.
    const bool proven = log.proven.contains(log.run) && log.tip.point.lsn <= log.proven.at(log.run);
    if (!proven || !world_.truth.Locate(log.tip.point)) world_.Misled("it moved to the clone's run");
  }

  if (replica->health.cause == kTwoPlantsCause && !world_.plan.clone && !world_.truth.two_primaries)
    world_.Violation("two plants were named, though there is one");

  // The operator and the checks below pass over such runs.
  if (!replica->log.foreign.empty() && world_.plant.histories().size() == 1 && !world_.plan.clone)
    world_.Violation("a run was refused, though the plant has had only one history");

  CountRarePaths(*replica);
  const std::string halt = state == State::kHalted ? replica->health.cause : "";
  if (!halt.empty()) CheckHalt(*replica, halt != halt_);
  halt_ = halt;
  log_ = replica->log;
}

// The furthest that the mirror is bound to: its WAL, or its base copy if that reaches further. Where a
// restored plant has repeated an import, only the copy tells which history the WAL is of.
std::optional<Moment> MirrorChecker::Held(const MirrorHost::Serving& replica) const {
  const Moment copy_end = replica.model.database().copy_end;
  return replica.log.tip.point.lsn <= copy_end.lsn ? copy_end
                                                   : world_.truth.Locate(replica.log.tip.point, copy_end);
}

RunId MirrorChecker::HeardRun() const {
  const auto heard = mirror_.lifecycle()->context().sources.outlook(world_.now()).heard;
  return heard ? heard->beacon.run : 0;
}

bool MirrorChecker::HearsClone() const { return world_.truth.clones_runs.contains(HeardRun()); }

bool MirrorChecker::MayBreak(const MirrorHost::Serving& replica) const {
  const auto held = Held(replica);
  return held && (world_.truth.MayBreakAt(*held) || world_.truth.AnchorBeforeSlot(*held));
}

bool MirrorChecker::Reachable(const ReceiverHost& host) const {
  return host.up() && !host.paused() && world_.now() >= std::max(host.isolated_until, mirror_.isolated_until);
}

void MirrorChecker::WatchReceivers(bool woke) {
  for (size_t i = 0; i < receivers_.size(); ++i) {
    const ReceiverHost& host = *site_.receivers[i];
    Watched& watched = receivers_[i];
    if (std::exchange(watched.boots, host.boots()) != host.boots() || woke || !Reachable(host))
      watched.reachable_since = world_.now();
    if (!host.up()) continue;
    watched.evicted = std::max(watched.evicted, host.receiver()->retention().FloorPositions()[0]);
    if (woke) watched.vouched.clear();
    WatchRoll(host, watched);
  }
}

// A halt beside unvouched WAL is excused on the receiver's word. So that word must not be lost needlessly.
void MirrorChecker::WatchRoll(const ReceiverHost& host, Watched& watched) {
  constexpr Duration kTimeToSave = 2s;
  const Instant now = world_.now();
  const Roll roll = host.receiver()->roll();
  const std::pair since(host.disk_losses, roll.named_at());
  if (std::exchange(watched.losses_and_decision, since) != since || host.disk_misreads || host.disk_ailed)
    watched.vouched.clear();
  if (now - watched.reachable_since > kTimeToSave) watched.kept_up_to = now - kTimeToSave;
  std::map<RunId, Instant> vouched;
  for (const RunSummary& run : host.receiver()->spool().Runs()) {
    if (run.held.empty()) continue;
    if (!run.facts.is_copy) world_.truth.arrived[run.run] += run.held;
    const auto known = watched.vouched.find(run.run);
    const Instant first = known == watched.vouched.end() ? now : known->second;
    if (roll.Vouched(run.run)) {
      vouched[run.run] = first;
    } else if (first < watched.kept_up_to) {
      world_.Violation("{} no longer vouches for run {}", host.name(), FormatRun(run.run));
    }
  }
  watched.vouched = std::move(vouched);
}

// Whether some receiver has evicted the WAL at `lsn`, and none that the mirror can ask would still collect
// it.
bool MirrorChecker::Evicted(Lsn lsn) const {
  bool some = false;
  for (size_t i = 0; i < receivers_.size(); ++i) {
    if (receivers_[i].evicted > lsn) {
      some = true;
    } else if (world_.now() - receivers_[i].reachable_since > 1s &&
               site_.receivers[i]->receiver()->Describe({}, world_.now()).has_fibre) {
      return false;
    }
  }
  return some;
}

// Whether the run knows nothing of the segment before `joint`'s, and no commit precedes the joint in its own.
bool MirrorChecker::BeginsBlind(Spool& spool, RunId run, const Moment& joint) const {
  Spool::Cursor cursor;
  const auto frame = spool.Read(run, joint.lsn, cursor).value_or(std::nullopt);
  if (!frame || frame->header().digest.previous != kUnknownHash) return false;
  return world_.plan.layout.SegmentStart(joint.lsn) == joint.lsn ||
         !world_.plant.histories()[joint.history].PointAt(joint.lsn).anchor.here;
}

// Whether the receiver's frames lead on from `from` in `run`, through one history of the plant, to a joint
// with a run that it vouches for, and a commit proves each joint. That history must be the mirror's.
bool MirrorChecker::Provable(  // NOLINT(misc-no-recursion): each call is further on
    const ReceiverHost& host, const LogView& log, RunId run, Lsn from) const {
  auto& spool = const_cast<Spool&>(host.receiver()->spool());  // NOLINT(*-const-cast): reading may find rot
  const Roll roll = host.receiver()->roll();
  if (roll.Vouched(run) || roll.contested() || host.disk_misreads) return false;
  if (from == log.tip.point.lsn && Contradicts(spool, run, log.tip.point)) return false;
  const auto in_truth = [&](RunId of, Lsn lsn) -> std::optional<Moment> {
    Spool::Cursor cursor;
    const auto frame = spool.Read(of, lsn, cursor).value_or(std::nullopt);
    return frame ? world_.truth.Locate(frame->header().point()) : std::nullopt;
  };
  std::pair<RunId, Lsn> onward;
  for (auto joint = in_truth(run, from); joint; joint = in_truth(run, joint->lsn)) {
    if (world_.truth.Abandoned(*joint) || world_.truth.Anchorless(*joint)) return false;
    onward = {};
    for (const RunSummary& next : spool.Runs()) {
      if (next.run == run || next.facts.is_copy || !log.CanUse(next.run) || !Holds(next.held, joint->lsn))
        continue;
      const auto beyond = in_truth(next.run, joint->lsn);
      if (!beyond || world_.truth.Abandoned(*beyond) || BeginsBlind(spool, next.run, *joint)) continue;
      if (roll.Vouched(next.run)) return true;
      onward = {next.run, joint->lsn};
    }
  }
  return onward.first != 0 && Provable(host, log, onward.first, onward.second);
}

// Whether the WAL at the mirror's tip is on its way, or can be had for the asking.
bool MirrorChecker::CanGet(const MirrorHost::Serving& replica) const {
  const Lsn tip = replica.log.tip.point.lsn;
  for (const auto& host : site_.receivers) {
    if (!Reachable(*host)) continue;
    for (const RunSummary& run : host->receiver()->spool().Runs()) {
      if (run.facts.is_copy || !Holds(run.held, tip)) continue;
      if (!replica.log.pinned && replica.log.CanUse(run.run) && Provable(*host, replica.log, run.run, tip))
        return true;
      if (!replica.CanUse(run, tip)) continue;
      if (replica.Owns(run.run, tip) || host->receiver()->roll().Vouched(run.run)) return true;
      world_.rare[Rare::kHaltedBesideUnvouchedWal] +=
          replica.health.cause == "gap" && !site_.Vouchable(*host, run.run);
    }
  }
  return false;
}

bool MirrorChecker::IsStranded(const MirrorHost::Serving& replica) const {
  const auto held = Held(replica);
  if (held && world_.truth.Abandoned(*held)) return true;
  return !CanGet(replica) && replica.log.tip.point.lsn < world_.plant.histories().back().end();
}

// Whether the run is in truth of a history that lacks `tip`. The mirror may not have seen it yet.
bool MirrorChecker::Contradicts(Spool& spool, RunId run, const LogPoint& tip) const {
  if (tip.timeline == 0 || world_.plant.histories().size() == 1) return false;
  Spool::Cursor cursor;
  const auto frame = spool.Read(run, tip.lsn, cursor).value_or(std::nullopt);
  const auto theirs = frame ? world_.truth.Locate(frame->header().point()) : std::nullopt;
  return theirs &&
         Compare(world_.plant.histories()[theirs->history].PointAt(tip.lsn), tip) == Kinship::kDiffers;
}

// Whether the sender has always had the WAL at the mirror's tip to repair, and receivers would still take it.
bool MirrorChecker::Repairable(const MirrorHost::Serving& replica) const {
  const Lsn tip = replica.log.tip.point.lsn;
  if (Evicted(tip)) return false;
  if (replica.log.pinned && site_.sender.Lacked(HeardRun(), replica.log.run, tip)) return false;
  // Where not every run will do, one that will must be in the sender's spool. Rot there may have left only
  // another history's.
  const Sender* sender = site_.sender.sender();
  const bool rotten = sender && (site_.sender.disk_misreads || sender->yard().spool.damage() > 0) &&
                      !replica.log.foreign.empty();
  if (replica.log.pinned || MayBreak(replica) || rotten) {
    if (!sender) return false;
    Spool& spool = sender->yard().spool;
    const std::vector<RunSummary> runs = spool.Runs();
    if (std::none_of(runs.begin(), runs.end(), [&](const RunSummary& run) {
          return replica.CanUse(run, tip) && !Contradicts(spool, run.run, replica.log.tip.point);
        }))
      return false;
  }
  return !Holds(site_.sender.ever_missing(), tip);
}

void MirrorChecker::CheckHalt(const MirrorHost::Serving& replica, bool began) {
  const Instant now = world_.now();
  const std::string& cause = replica.health.cause;
  if (began) halt_justified_at_ = now;
  bool justified = true;
  if (cause == "replay") {
    justified = replica.standby.stuck.has_value();
  } else if (cause == kDamageCause) {
    // With its origin, the database is lost as surely as with its disk.
    const bool origin_rotten = !replica.model.database().damaged && mirror_.OriginRotten();
    mirror_.disk_losses += began && origin_rotten;
    justified = replica.model.database().damaged || origin_rotten;
  } else {
    if (began) {
      const auto held = Held(replica);
      const bool unproven = replica.health.reason.find("cannot be proven") != std::string::npos;
      proven_ = held && (cause == "fork" ? world_.truth.Abandoned(*held)
                                         : unproven && world_.truth.Anchorless(*held) && MayBreak(replica));
    }
    // To nodes that hear only the clone, the plant has been restored.
    if (began && !proven_ && world_.truth.clone && HearsClone() && world_.could_not_know()) {
      proven_ = true;
      ++world_.excused_halts;
    }
    if (!CanGet(replica)) halt_justified_at_ = now;
    justified = proven_ || (cause == "gap" && now - halt_justified_at_ <= kHaltGrace &&
                            (!began || !Repairable(replica)));
  }
  if (!justified) world_.Violation("needless halt: {}", replica.health.reason);
}

void MirrorChecker::CountRarePaths(const MirrorHost::Serving& replica) {
  RareCounts& rare = world_.rare;
  const Health& health = replica.health;
  const bool halted = health.state == State::kHalted;
  if (halted && health.cause != halt_) {
    ++rare[health.cause == "fork"         ? Rare::kHaltedOnFork
           : health.cause == "gap"        ? Rare::kHaltedOnGap
           : health.cause == kDamageCause ? Rare::kHaltedOnDamage
                                          : Rare::kHaltedOnReplay];
  }
  if (log_.run == 0) return;
  const Follower::View& log = replica.log;
  rare[Rare::kResumedAfterHalt] +=
      halt_ == "gap" && !halted && log.tip.point.lsn > log_.tip.point.lsn && mirror_.Visible();
  rare[Rare::kRunsStitched] += log.run != log_.run;
  rare[Rare::kForeignRun] += log.foreign.size() > log_.foreign.size();
  rare[Rare::kOwnWalFetchedAgain] += log_.lost && !log.lost;
  rare[Rare::kClosedByOpeningRule] +=
      !replica.cleared && replica.standby.consistent && replica.standby.replayed < shown_.lsn;
  rare[Rare::kStaleByClock] += health.cause == "clock";
  rare[Rare::kTwoPlants] += health.cause == kTwoPlantsCause;
}

}  // namespace pgdiode::sim
