#include "standby/readers/turns.h"

#include <algorithm>

namespace pgdiode {
namespace {

constexpr int kGrowth = 4;
constexpr int kMostPerStraggling = 3;     // With 2 or less, reports of one length might never be waited out.
constexpr Duration kBetweenTurns = 20ms;  // For those who have waited to begin.
constexpr Duration kLongestFinish = 500ms;
constexpr Duration kLease = 1s;

}  // namespace

void Turns::Observe(const Sight& sight, Instant now) {
  const Duration elapsed = now - since_;
  if (sight.oldest > limit_ / 2) last_long_ = now;
  held_up_ = sight.held_up;
  switch (phase_) {
    case Phase::kReaders:
      if (!sight.held_up || elapsed < kBetweenTurns || sight.oldest > elapsed) return;
      if (outlasted_) limit_ = std::min(limit_, kShortest + kMostPerStraggling * elapsed);
      goal_ = sight.at_hand;
      goal_set_ = now;
      return Enter(Phase::kReplay, now);
    case Phase::kReplay:
      outlasted_ = elapsed >= limit_ && sight.oldest > limit_ / 2;
      if (HasCaughtUp(sight, now)) {
        limit_ = kShortest;
      } else if (elapsed < limit_) {
        return;
      } else if (last_long_ - since_ > limit_ / 2) {
        limit_ *= kGrowth;
      }
      return Enter(Phase::kFinishing, now);
    case Phase::kFinishing:
      if (sight.locking && elapsed <= kLongestFinish) return;
      // While locks may pass, so may a commit that `sight` does not show yet.
      return Enter(sight.locking || sight.committing ? Phase::kSettling : Phase::kReaders, now);
    case Phase::kSettling:
      if (!sight.committing || elapsed > kLongestSettling) Enter(Phase::kReaders, now);
  }
}

void Turns::Enter(Phase phase, Instant now) {
  phase_ = phase;
  since_ = now;
}

// The plant goes on meanwhile, so only a goal that was soon reached is near the present.
bool Turns::HasCaughtUp(const Sight& sight, Instant now) {
  if (sight.idle) return true;
  if (sight.replayed < goal_) return false;
  if (now - goal_set_ < kShortest) return true;
  goal_ = sight.at_hand;
  goal_set_ = now;
  return false;
}

void KeepNewcomersWaiting(StandbyBoard& board, const Turns& turns) {
  const bool wait = turns.newcomers_wait();
  board.stragglers_wait_ns = turns.stragglers_wait() / 1ns;
  const int64_t until = wait ? (Now() + kLease).time_since_epoch() / 1ns : 0;
  if (board.newcomers_wait_until.exchange(until) == 0 || wait) return;
  ++board.newcomers_let_in;
  AnnounceChange(board.newcomers_let_in);
}

}  // namespace pgdiode
