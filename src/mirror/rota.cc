#include "mirror/rota.h"

namespace pgdiode {

Duration Rota::Rest(size_t receiver, Instant now) {
  const std::lock_guard lock(mutex_);
  Receiver& own = receivers_[receiver];
  size_t on_duty = 0;
  Instant until = own.asked_at + kLongestRest;
  for (const Receiver& other : receivers_) {
    if (&other == &own || other.relieves_until <= now) continue;
    ++on_duty;
    until = std::min(until, other.relieves_until);
  }
  if (busy_ && on_duty >= kOnDuty && !own.was_first && until > now) {
    own.relieves_until = {};
    return until - now;
  }
  own.asked_at = now;
  return 0s;
}

void Rota::NoteReply(size_t receiver, const FrameHeader* last, Instant now) {
  const std::lock_guard lock(mutex_);
  Receiver& own = receivers_[receiver];
  own.relieves_until = last != nullptr ? now + kQuiet : Instant();
  own.was_first = last != nullptr && (last->place.segment.run != run_ || last->end > end_);
  if (!own.was_first) return;
  run_ = last->place.segment.run;
  end_ = last->end;
  busy_ = now - std::exchange(news_at_, now) < kQuiet;
}

}  // namespace pgdiode
