#include "mirror/opening.h"

namespace pgdiode {
namespace {

constexpr Duration kListenFor = 1s;  // Long enough to hear a beacon through a burst.

void Lower(std::optional<Lsn>& goal, Lsn lsn) { goal = std::min(goal.value_or(lsn), lsn); }

}  // namespace

std::optional<std::string> Opening::Obstacle(const Situation& situation, const Health& health) {
  if (cleared_) return std::nullopt;
  HearPlant(situation);
  HearReceivers(situation);

  const Lsn tip = situation.tip();
  if (shown_ && (shown_->system_id != situation.log.system_id || tip < shown_->lsn)) {
    return fmt::format("it has shown readers WAL up to {} before", FormatLsn(shown_->lsn));
  }
  if (untried_ && health.DeadEnd())
    return "its new database cannot reach the present, so another is being built";
  auto obstacle = certain_goal_ && tip >= *certain_goal_ ? std::nullopt : OnReceiversWord(situation, health);
  cleared_ = !obstacle;
  return obstacle;
}

void Opening::HearPlant(const Situation& situation) {
  const auto& heard = situation.outlook.heard;
  const Beacon::Plant* plant = situation.plant();
  if (!plant || heard->at - heard->delay - plant->silence < started_) return;
  Lower(heard_goal_, plant->committed);
  if (heard->timely && heard->beacon.time - plant->silence > certain_after_ && situation.OnBranch())
    Lower(certain_goal_, plant->committed);
}

void Opening::HearReceivers(const Situation& situation) {
  const Outlook& outlook = situation.outlook;
  const auto& shown = outlook.catalog.shown;
  if (shown && shown->at >= reports_since_ && (!shown_ || shown->Supersedes(*shown_))) shown_ = shown;
  if (!outlook.silent.empty()) {
    one_silent_at_ = situation.now;
    return;
  }
  all_have_record_ |= outlook.with_record == outlook.answering;
  // One that has restarted may have filled a hole just before, too late for the others' records to say so.
  all_remember_ |= remembered() && outlook.remembering == outlook.answering;
  // Without a first-hand record, the receivers' WAL is the only witness. One that has just come back needs
  // time to hear the plant and its peers.
  if (situation.now - (remembered() ? started_ : one_silent_at_) < kListenFor) return;
  const Intervals offered = situation.Offered();
  Lower(receivers_goal_, ReachFrom(offered, situation.tip()));
  Lower(receivers_end_, offered.empty() ? 0 : offered.rbegin()->upper());
}

// The second witness.
std::optional<std::string> Opening::OnReceiversWord(const Situation& situation, const Health& health) const {
  const Outlook& outlook = situation.outlook;
  const Lsn tip = situation.tip();
  if (!receivers_goal_) {
    if (outlook.silent.empty()) return "it is listening for the plant";
    return "it cannot tell what it has shown before without a fresh beacon or receiver " +
           outlook.silent.front();
  }
  if (tip < *receivers_goal_) return "it has yet to fetch the WAL that its receivers hold";

  if (outlook.heard && outlook.heard->Recent(situation.now) && situation.plant()) {
    // The receivers may have lost frames that they once served. So while the plant is heard its word counts
    // too, unless that cannot be reached and the receivers do remember this mirror.
    const bool stopped = health.state == State::kHalted || (health.state == State::kRepairing && !untried_);
    if (!(stopped && all_remember_) && (!heard_goal_ || tip < *heard_goal_))
      return "it has yet to catch up with the plant";
  } else if (auto doubt = DoubtInSilence(situation)) {
    return doubt;
  }
  if (MayBeAbandoned(situation))
    return "it cannot tell that its database has the history that it last showed, or the plant's history";
  return std::nullopt;
}

// Why the receivers alone are not enough, though the mirror holds all that they can give it.
std::optional<std::string> Opening::DoubtInSilence(const Situation& situation) const {
  const Intervals offered = situation.Offered();
  // What lay beyond a hole still counts once the hole has closed, or its receiver has gone.
  if (NextAbove(offered, ReachFrom(offered, situation.tip())) || situation.tip() < receivers_end_) {
    if (!all_remember_)
      return "its receivers hold WAL beyond a hole, and do not all remember how much this mirror has shown";
    // The lost database may have come from a later copy, and opened too briefly to say so.
    if (untried_) return "its new database stops at a hole, and the one that it lost may have been beyond it";
  }
  if (untried_ && shown_ && !remembered()) {
    return "it has lost the database that it showed before, and its receivers have restarted since, so only "
           "the plant can tell how much that was";
  }
  // An emptied receiver may have been the only one to know, whatever repair has brought back. Even a first
  // start looks like that.
  if (!all_have_record_ || !situation.outlook.catalog.shown)
    return "a receiver has no record of this mirror, so only the plant can tell how much it has shown";
  return std::nullopt;
}

// Passing a position proves nothing on another history, and a copy or an old disk may hold one that the plant
// has left.
bool Opening::MayBeAbandoned(const Situation& situation) const {
  const auto& heard = situation.outlook.heard;
  const bool on_last_run = heard && (heard->beacon.run == situation.log.run || situation.OnBranch());
  // An old beacon may be from before the fork, so only a fresh one outweighs the record.
  if (shown_ && !situation.log.Includes(*shown_))
    return !(on_last_run && heard->timely && heard->Recent(situation.now));
  if (on_last_run) return false;
  if (shown_ && untried_) return true;
  // A record from a disk may be as old as the database, so it does not outweigh any beacon.
  return !remembered() && heard &&
         (heard->beacon.plant || heard->beacon.forked_at > situation.log.tip.time ||
          !situation.log.foreign.empty());
}

bool Opening::Announced(const Situation& situation) {
  const auto& shown = situation.outlook.catalog.shown;
  announced_ |= cleared_ && (!shown || situation.log.Includes(*shown));
  return announced_;
}

}  // namespace pgdiode
