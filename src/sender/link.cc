#include "sender/link.h"

#include <cmath>

namespace pgdiode {
namespace {

constexpr Duration kTurn = 200us;  // Of the link's time. One packet at least.
constexpr Duration kShareInterval = 50ms;
// Among more historians than this, the busiest needs many equal shares in normal times. If the repair of all
// the others could claim theirs, a backlog would never drain.
constexpr double kMostWithFullGuarantee = 16;
constexpr double kOverUsual = 1.5;  // A share that only just holds the usual rate would never drain a queue.
constexpr double kMissedSeconds = 0.5;  // Over which late waking is averaged.
// A longer one is a pause of the process, and says nothing of what follows.
constexpr Duration kLongestMiss = 20ms;
constexpr double kMostMissed = 0.2;    // Of the link.
constexpr Duration kPromptSend = 3ms;  // The planner's narrowest margin allows for this much.

}  // namespace

void Link::Attach(Transmitter& transmitter) {
  const std::lock_guard lock(mutex_);
  transmitter.Join(work_, memory_, waiting_log_);
  members_.push_back({&transmitter});
  share_out_at_ = {};
  work_->Notify();
}

void Link::Detach(Transmitter& transmitter) {
  const std::lock_guard lock(mutex_);
  std::erase_if(members_, [&](const Member& member) { return member.transmitter == &transmitter; });
}

// They take only what no third wave, repair of a log or base copy would use.
uint32_t Link::RoomForEarlyWaves() const {
  double spare = Planner::kSustainableLoad * bytes_per_second_;
  double wave = 0;
  for (const Member& member : members_) {
    if (member.wants.more) return 0;
    spare -= member.wants.ample;
    wave += member.wants.early;
  }
  uint32_t count = 0;
  while (count < Planner::kMaxEarlyWaves && (count + 1) * wave <= spare) ++count;
  return count;
}

// Each member keeps an equal share, as far as it has a use for that. What this leaves goes to the usual rates
// that are higher.
void Link::Weigh() {
  const double equal = bytes_per_second_ / static_cast<double>(members_.size());
  const auto excess = [&](const Member& member) {
    return std::max(0.0, kOverUsual * member.wants.usual - equal);
  };
  double left = bytes_per_second_;
  double all_excess = 0;
  for (const Member& member : members_) {
    left -= std::min(equal, std::max(member.wants.quick, member.wants.ample));
    all_excess += excess(member);
  }
  const double granted = all_excess > 0 ? std::clamp(left / all_excess, 0.0, 1.0) : 0;
  for (Member& member : members_) member.weight = 1 + granted * excess(member) / equal;
}

// What it would get if it asked for everything: the others keep what they want, up to as much for their
// weights as it gets itself.
double Link::Attainable(const Member& member, double capacity, double weights) const {
  double unsated = weights;
  for (const Member* other : by_want_) {
    if (other == &member) continue;
    if (other->wants.quick / other->weight > capacity / unsated) break;
    capacity -= other->wants.quick;
    unsated -= other->weight;
  }
  return capacity * member.weight / unsated;
}

void Link::ShareOut(Instant now) {
  by_want_.clear();
  for (Member& member : members_) {
    member.wants = member.transmitter->wants(now);
    by_want_.push_back(&member);
  }
  Weigh();
  std::ranges::sort(by_want_, {}, [](const Member* member) { return member->wants.quick / member->weight; });
  double weights = 0;
  for (const Member& member : members_) weights += member.weight;
  const double capacity = bytes_per_second_ - std::min(missed_, bytes_per_second_ / 2);
  const auto everybody = static_cast<double>(members_.size());
  const auto storms =
      std::ranges::count_if(members_, [](const Member& member) { return member.wants.storm; });
  early_waves_ = RoomForEarlyWaves();
  const double guaranteed = bytes_per_second_ / everybody * std::min(1.0, kMostWithFullGuarantee / everybody);
  for (const Member& member : members_) {
    member.transmitter->SetShare({.attainable = Attainable(member, capacity, weights),
                                  .equal = bytes_per_second_ / everybody,
                                  .guaranteed = everybody > 1 ? guaranteed : 0,
                                  .beside_storm = storms > (member.wants.storm ? 1 : 0),
                                  .early_waves = early_waves_});
  }
}

// Most historians have no news at any one moment, and are passed over without taking their locks.
void Link::FindClaimants(Instant now) {
  claimants_.clear();
  for (Member& member : members_) {
    if (now >= std::min(member.need.holds_until, share_out_at_) || member.transmitter->changed_)
      member.need = member.transmitter->Ask(now, member.need.claim == Claim::kNone ? asked_at_ : Instant());
    if (member.need.claim != Claim::kNone) claimants_.push_back(&member);
  }
  asked_at_ = now;
}

Link::Member* Link::Next() {
  Member* next = nullptr;
  const auto rank = [](const Member& member) {
    return std::pair(member.need.claim, member.served[static_cast<size_t>(member.need.claim)]);
  };
  for (Member* claimant : claimants_) {
    Member& member = *claimant;
    if (member.need.claim == Claim::kNone) continue;
    const auto claim = static_cast<size_t>(member.need.claim);
    member.served[claim] = std::max(member.served[claim], served_[claim]);  // Idle time earns nothing.
    if (!next || rank(member) < rank(*next)) next = &member;
  }
  return next;
}

// Whether live frames or a copy would suffer if a little of the link went unused.
bool Link::Needed() const {
  return early_waves_ == 0 || std::ranges::any_of(members_, [](const Member& member) {
           return member.need.claim == Claim::kLive;
         });
}

// A busy machine cannot fill a fast link, and the waves must be planned for what it does send.
void Link::NoteMissed(double bytes, bool was_full, Instant now) {
  if (now > missed_at_) missed_ *= std::exp(-Seconds(now - std::exchange(missed_at_, now)) / kMissedSeconds);
  if (was_full && Needed())
    missed_ += std::min(bytes, bytes_per_second_ * Seconds(kLongestMiss)) / kMissedSeconds;
}

Instant Link::Poll(Instant now, Datagrams& out) {
  const std::lock_guard lock(mutex_);
  if (now - kLongestMiss > poll_due_) {
    for (const Member& member : members_) member.transmitter->NoteStall(now - poll_due_, std::nullopt);
  }
  return poll_due_ = Serve(now, out);
}

void Link::NoteSent(Instant now) {
  const std::lock_guard lock(mutex_);
  if (now - asked_at_ <= kPromptSend) return;
  for (const Member& member : members_) {
    member.transmitter->NoteStall(now - asked_at_,
                                  member.served_at == asked_at_ ? std::optional(asked_at_) : std::nullopt);
  }
  poll_due_ = std::max(poll_due_, now);
}

Instant Link::Serve(Instant now, Datagrams& out) {
  Pacer& pacer = now < lease_until_.load() ? pacer_ : trickle_;
  const bool ready = pacer.Ready(now);
  NoteMissed(pacer.TakeMissed(), full_.exchange(true), now);
  starved_ = missed_ > kMostMissed * bytes_per_second_;
  if (!ready) return pacer.NextReady(Needed());
  FindClaimants(now);
  if (now >= share_out_at_) {
    ShareOut(now);
    share_out_at_ = now + kShareInterval;
  }
  const auto turn = static_cast<size_t>(bytes_per_second_ * Seconds(kTurn));
  while (pacer.Ready(now)) {
    Member* member = Next();
    if (!member) {
      Instant due = Instant::max();
      for (const Member& idle : members_) due = std::min(due, idle.need.due);
      full_ = false;
      return due;
    }
    const auto claim = static_cast<size_t>(member->need.claim);
    served_[claim] = member->served[claim];
    const double weight = member->need.claim == Claim::kLive ? member->weight : 1;
    const size_t sent = member->transmitter->Send(member->need.claim, turn, pacer, fresh_, now, out);
    member->served[claim] += static_cast<uint64_t>(static_cast<double>(sent) / weight);
    member->served_at = now;
    member->need = member->transmitter->Ask(now);
  }
  return pacer.NextReady(Needed());
}

}  // namespace pgdiode
