#pragma once

#include "mirror/judge.h"

namespace pgdiode {

// The opening rule: after a start, a mirror refuses readers until it holds all that it can have shown before,
// even if it came back with an old or an empty disk. It trusts either of two witnesses:
//   - the plant, in a beacon that was certainly made after the start; or
//   - all of its receivers, for the WAL that they hold, together with any beacon that they hear.
// In both cases it must also pass what it last told a receiver that it had shown, on that history or on the
// plant's.
class Opening {
 public:
  // What the mirror reported before `reports_since` was about a database that an operator has since replaced.
  // An `untried` database has never been open. If it halts it stays closed, because another will replace it.
  Opening(Instant started, WallTime started_wall, Duration max_skew, WallTime reports_since,
          bool untried = false)
      : started_(started),
        one_silent_at_(started),
        certain_after_(started_wall + max_skew),
        reports_since_(reports_since),
        untried_(untried) {}

  // Why the mirror must stay closed. Once that is nothing, it may open when replay reaches its tip.
  std::optional<std::string> Obstacle(const Situation& situation, const Health& health);

  // Whether there is no obstacle, and the receivers' record is no longer of another database. Were readers
  // let in sooner, a disk with that database could still come back and pass for the one that they saw.
  bool Announced(const Situation& situation);

  // An operator's decision.
  void Overrule() { cleared_ = announced_ = true; }

 private:
  void HearPlant(const Situation& situation);
  void HearReceivers(const Situation& situation);
  std::optional<std::string> OnReceiversWord(const Situation& situation, const Health& health) const;
  std::optional<std::string> DoubtInSilence(const Situation& situation) const;
  bool MayBeAbandoned(const Situation& situation) const;
  // Whether the record is first-hand, and not from a receiver's disk, which may be an old one.
  bool remembered() const { return shown_ && !shown_->restored; }

  Instant started_;
  Instant one_silent_at_;  // When a receiver last failed to answer.
  WallTime certain_after_;
  WallTime reports_since_;
  bool untried_;
  bool all_have_record_ = false;
  bool all_remember_ = false;
  bool cleared_ = false;
  bool announced_ = false;

  std::optional<Shown> shown_;
  std::optional<Lsn> heard_goal_;      // The lowest in any beacon heard since the start.
  std::optional<Lsn> certain_goal_;    // The lowest in any made since.
  std::optional<Lsn> receivers_goal_;  // Where their WAL ended or first had a hole.
  std::optional<Lsn> receivers_end_;
};

}  // namespace pgdiode
