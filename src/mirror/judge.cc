#include "mirror/judge.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxMilestones = 4096;
// A state may be given 1.5 s into a silence, which must show within 3 s.
constexpr Duration kStateLifetime = 1200ms;
// Half of what kLiveLimit leaves, so that a mirror that is not frozen names its next state first.
constexpr Duration kLiveGrace = 150ms;

// The frame with a change of settings may lie before a base copy's WAL, or in a gap that an import has
// filled.
bool HasInventory(const LogView& log, uint32_t plants) { return plants == 0 || plants == log.inventory; }

}  // namespace

// A recording can seem timely until another run is heard, whose clock shows how old it was.
void Judge::Backdate(const HeardBeacon& heard) {
  const auto backdate = [&](Current& when) {
    when.at = std::min(when.at, heard.at - (heard.beacon.time - when.plant_time));
  };
  for (Milestone& milestone : milestones_) backdate(milestone.when);
  if (current_) backdate(*current_);
}

void Judge::TrackLag(const Situation& situation) {
  const auto& heard = situation.outlook.heard;
  const Beacon::Plant* plant = situation.plant();
  // However late a beacon of our own run is, it gives an honest age.
  if (plant && heard->unproven == Unproven::kNo &&
      (heard->timely || (heard->made_after && heard->beacon.run == situation.log.run))) {
    const std::pair beacon(heard->beacon.run, heard->beacon.sequence);
    if (beacon.first != last_beacon_.first && situation.outlook.plants != Plants::kTwo) Backdate(*heard);
    if (std::exchange(last_beacon_, beacon) != beacon) {
      if (milestones_.size() == kMaxMilestones) milestones_.pop_back();
      milestones_.push_back({{heard->at - heard->delay - plant->silence, heard->beacon.time - plant->silence},
                             plant->committed,
                             beacon.first,
                             plant->inventory});
    }
  }
  for (size_t i = milestones_.size(); i-- > 0;) {
    Milestone& milestone = milestones_[i];
    // A beacon proves nothing until its run is known to lie on this branch.
    const bool on_branch =
        milestone.run == situation.log.run || (situation.OnBranch() && heard->beacon.run == milestone.run);
    if (!milestone.replay_to && on_branch && situation.tip() >= milestone.committed &&
        HasInventory(situation.log, milestone.inventory)) {
      milestone.replay_to = std::min(milestone.committed, situation.log.tip.record_end);
    }
    if (milestone.replay_to && situation.standby.consistent &&
        situation.standby.replayed >= *milestone.replay_to) {
      current_ = milestone.when;
      milestones_.erase(milestones_.begin(), milestones_.begin() + static_cast<ptrdiff_t>(i) + 1);
      break;
    }
  }
}

// Returns the halt as it stands in the light of what was known before.
std::optional<Halt> Judge::TrackDescent(const Situation& situation, std::optional<Halt> halt) {
  const Beacon& beacon = situation.outlook.heard->beacon;
  const Life life = beacon.life();
  const WallTime cut_at = situation.log.tip.time;
  // The plant has continued this WAL since, so it was restored to this history again.
  if (descent_.found_at != WallTime() && cut_at > descent_.found_at) descent_ = {};
  const auto note_fork = [&] {
    if (!descent_.forked || beacon.run != halt_run_) descent_.found_at = std::max(beacon.time, cut_at);
    descent_.forked = true;
  };
  if (halt && halt->contradicted) {
    note_fork();
    return halt;
  }
  if (situation.OnBranch()) descent_ = {life};
  // The sender names only its last run before a fork, and that run may have been lost in the gap.
  // One from before our copy tells nothing, since a sender with an old disk finds the same fork again.
  const RunSummary* left = situation.outlook.catalog.Find(beacon.left.run);
  const RunSummary* own = situation.outlook.catalog.Find(situation.log.run);
  const bool earlier = left && own && !left->held.empty() && left->facts.time < own->facts.time &&
                       beacon.left.lsn <= situation.log.legs.front().from;
  if (halt && life != descent_.life && !earlier && beacon.left.run != 0 &&
      beacon.left.lsn <= situation.tip() && cut_at != WallTime() && beacon.forked_at > cut_at)
    note_fork();
  if (halt && descent_.forked) return ForkHalt("the plant was found to have left the WAL held here");
  if (halt && life != descent_.life) {
    halt->hint += ". If the plant was restored or has failed over meanwhile, first dump what it has lost";
  }
  return halt;
}

void Judge::TrackHalt(const Situation& situation, bool stale) {
  const auto& heard = situation.outlook.heard;
  if (std::exchange(last_tip_, situation.tip()) != situation.tip()) {
    // The last frames of an abandoned history may be repaired after the fork is known. They do not heal it.
    const bool still_forked =
        halt_ && halt_->contradicted && heard->beacon.run == halt_run_ && situation.log.run != halt_run_;
    if (!still_forked) halt_.reset();
    tip_moved_at_ = situation.now;
  }
  if (halt_ && !halt_->contradicted && Holds(situation.Offered(), situation.tip())) halt_.reset();
  undecided_ = !situation.OnBranch();
  if (stale) return;

  const Beacon& beacon = heard->beacon;
  // While our own run streams, another that only seems more timely may be a recording.
  const auto& others = situation.outlook.others;
  if (std::any_of(others.begin(), others.end(), [&](const HeardBeacon& other) {
        return other.beacon.run == situation.log.run && other.beacon.plant;
      })) {
    undecided_ = false;
    return;
  }
  sender_runs_.Note(beacon);
  // Whether the primary's word in the beacon was given after the last frame. That frame may bear the time of
  // a clock that was wrong.
  const Instant made = heard->at - heard->delay;
  const Duration silence = beacon.plant->silence;
  const bool later =
      made - silence - tip_moved_at_ >= (beacon.time - silence > situation.log.tip.time ? 0s : kLiveLimit);
  if (later) undecided_ = false;
  auto halt = TrackDescent(situation, LogHalt(situation, sender_runs_, later));
  // The plant may yet vouch for the run that has the next WAL.
  if (halt && !halt->contradicted && !sender_runs_.AllDescribed() &&
      Holds(HeldLog(situation.outlook.withheld, situation.log.system_id), situation.tip()))
    halt.reset();
  const bool same_run = std::exchange(halt_run_, beacon.run) == beacon.run;
  const bool same_history = std::exchange(halt_forked_at_, beacon.forked_at) == beacon.forked_at;
  if (!halt_) {
    if (halt) halted_at_ = made;
    halt_ = std::move(halt);
    return;
  }
  // A fork heals neither when the plant's new WAL grows past the tip and has yet to be compared, nor when the
  // sender restarts.
  if (halt_->contradicted && (same_run || same_history) && !situation.OnBranch()) {
    if (halt && halt->contradicted) halt_ = std::move(halt);
    return;
  }
  // A beacon has room for only some of the sender's gaps, and within one run none of them closes.
  if (same_run && !halt) return;
  // An operator may already be acting on the range that was named, so it stays for as long as it would do.
  const bool same_gap = same_run && halt->cause == Halt::kGap && halt_->cause == Halt::kGap;
  if (!same_gap || halt->missing_end > halt_->gap_end) halt_ = std::move(halt);
}

Health Judge::Assess(const Situation& given) {
  const Outlook outlook = given.outlook.For(given.log.run);
  const Situation situation{outlook, given.log, given.standby, given.now};
  const std::optional<Health> stale = Staleness(situation.outlook.heard, situation.now);
  TrackLag(situation);
  // What a second plant says proves nothing about the first.
  TrackHalt(situation, stale || outlook.plants != Plants::kOne);

  if (auto halt = halt_ ? halt_->At(situation.tip()) : ReplayHalt(situation.standby)) {
    if (stale && stale->cause == kTwoPlantsCause) halt->reason += ". Besides, " + stale->reason;
    return *halt;
  }
  if (situation.outlook.answering == 0 && stale) {
    return {State::kStale, "receivers_down", "no receiver answers: " + situation.outlook.silent.front()};
  }
  if (stale) return *stale;
  if (current_ && current_->at >= halted_at_ && situation.now - current_->at <= kLiveLimit)
    return {State::kLive};

  if (situation.log.lost) {
    return {State::kRepairing, "own_wal_lost",
            fmt::format("WAL at {} is being fetched again. Hint: if no receiver has it, run `pgdiode reseed`",
                        FormatLsn(*situation.log.lost))};
  }
  const Intervals offered = situation.Offered();
  // If the plant had shipped it long ago, the hole is plain even when nothing has come beyond it.
  const bool overdue = !milestones_.empty() && situation.now - milestones_.front().when.at > kLiveLimit &&
                       milestones_.front().committed > situation.tip();
  // A full link spreads each frame over many waves, so frames overtake each other with nothing lost.
  const bool flowing =
      situation.outlook.heard->beacon.backlog_bytes > 0 && situation.now - tip_moved_at_ <= kLiveLimit;
  if (!flowing && !Holds(offered, situation.tip()) &&
      (NextAbove(offered, situation.tip()) || (overdue && situation.now - tip_moved_at_ > kLiveLimit))) {
    return {State::kRepairing, "hole", "the next WAL has not arrived, and is being repaired"};
  }
  if (!milestones_.empty() && situation.tip() >= milestones_.front().committed &&
      !HasInventory(situation.log, milestones_.back().inventory)) {
    return {State::kCatchingUp, "backlog",
            "it lacks the plant's latest settings, which come within a minute"};
  }
  return {State::kCatchingUp, "backlog", "there is WAL still to arrive or to be replayed"};
}

Instant Judge::Expiry(State state, Instant now) const {
  const Instant latest = now + kStateLifetime;
  return state == State::kLive && current_ ? std::min(latest, current_->at + kLiveLimit + kLiveGrace)
                                           : latest;
}

}  // namespace pgdiode
