#include "sender/link.h"

#include <cmath>

namespace pgdiode {
namespace {

constexpr Duration kTurn = 200us;  // Of the link's time. One packet at least.
constexpr Duration kShareInterval = 50ms;
constexpr double kOverUsual = 1.5;  // A share that only just holds the usual rate would never drain a queue.
constexpr double kForFurtherRounds = 0.1;    // Of the link, that early waves leave to a base copy's repair.
constexpr double kLeastRepairWeight = 1e-4;  // That of a log whose blend takes this part of the link.
constexpr double kMissedSeconds = 0.5;       // Over which late waking is averaged.
// A longer one is a pause of the process, and says nothing of what follows.
constexpr Duration kLongestMiss = 20ms;
constexpr double kMostMissed = 0.2;    // Of the link.
constexpr Duration kPromptSend = 3ms;  // The planner's narrowest margin allows for this much.

}  // namespace

// While it lasts, the crew that it began with is not freed, and no member is detached.
class Link::Pass {
 public:
  explicit Pass(Link& link) : link_(link) {
    ++link_.passes_;
    if (link_.crew_changed_ && link_.crew_changed_.exchange(false)) link_.share_out_at_ = {};
    link_.crew_ = link_.published_;
  }
  Pass(const Pass&) = delete;
  Pass& operator=(const Pass&) = delete;
  ~Pass() { ++link_.passes_; }

 private:
  Link& link_;
};

void Link::Change(const std::function<void(Crew&)>& change) {
  const std::lock_guard lock(changing_);
  auto crew = std::make_unique<Crew>(Crew{newest_->members});
  change(*crew);
  crew->claimants.reserve(crew->members.size());
  crew->by_want.reserve(crew->members.size());
  newest_.swap(crew);
  published_ = newest_.get();
  crew_changed_ = true;
  for (const uint64_t pass = passes_; pass % 2 == 1 && passes_ == pass;) std::this_thread::sleep_for(100us);
  work_->Ring();
}

void Link::Attach(Transmitter& transmitter) {
  transmitter.Join(work_, waiting_log_);
  Change([&](Crew& crew) {
    crew.members.push_back(std::make_shared<Member>(Member{&transmitter.dispatcher_}));
  });
}

void Link::Detach(Transmitter& transmitter) {
  Change([&](Crew& crew) {
    std::erase_if(crew.members,
                  [&](const auto& member) { return member->dispatcher == &transmitter.dispatcher_; });
  });
}

Dispatcher::Wants Link::AllWants() const {
  Dispatcher::Wants all;
  for (const Member& member : members()) {
    all.latest += member.wants.latest;
    all.recent += member.wants.recent;
    all.lasting += member.wants.lasting;
    all.late |= member.wants.late;
    all.frugal |= member.wants.frugal;
    all.copy = std::max(all.copy, member.wants.copy);
  }
  return all;
}

// Early waves follow the latest rates, so that they return soon after a flood. Strands follow the lasting
// ones while they are on time, since a few shared blends make a long outage much harder to take apart.
Extras Link::ChooseExtras(const Dispatcher::Wants& all, double capacity) const {
  const bool copy_waits = all.copy == Dispatcher::CopyWork::kWaiting;
  Extras extras = AffordableExtras(all.recent, capacity, copy_waits);
  if (!all.late) extras.strands = AffordableExtras(all.lasting, capacity, copy_waits).strands;
  const double left = all.copy == Dispatcher::CopyWork::kNone ? 1 : 1 - kForFurtherRounds;
  const bool yields = all.late || all.copy >= Dispatcher::CopyWork::kSending;
  extras.early_waves = yields ? 0 : AffordableExtras(all.latest, left * bytes_per_second_).early_waves;
  return all.frugal ? Frugal(extras) : extras;
}

double Link::WeightOf(const Member& member) const {
  if (member.need.claim == Claim::kRepair)
    return std::max(member.wants.recent.blend / bytes_per_second_, kLeastRepairWeight);
  return member.need.claim == Claim::kLive ? member.weight : 1;
}

// Each member keeps an equal share, as far as it has a use for that. What this leaves goes to the usual rates
// that are higher.
void Link::Weigh() {
  const double equal = bytes_per_second_ / static_cast<double>(members().size());
  const auto excess = [&](const Member& member) {
    return std::max(0.0, kOverUsual * member.wants.usual - equal);
  };
  double left = bytes_per_second_;
  double all_excess = 0;
  for (const Member& member : members()) {
    left -= std::min(equal, std::max(member.needed(), member.wants.latest.needed()));
    all_excess += excess(member);
  }
  const double granted = all_excess > 0 ? std::clamp(left / all_excess, 0.0, 1.0) : 0;
  for (Member& member : members()) member.weight = 1 + granted * excess(member) / equal;
}

// What it would get if it asked for everything: the others keep what they want, up to as much for their
// weights as it gets itself.
double Link::Attainable(const Member& member, double capacity, double weights) const {
  double unsated = weights;
  for (const Member* other : crew_->by_want) {
    if (other == &member) continue;
    if (other->needed() / other->weight > capacity / unsated) break;
    capacity -= other->needed();
    unsated -= other->weight;
  }
  return capacity * member.weight / unsated;
}

void Link::ShareOut(Instant now) {
  crew_->by_want.clear();
  for (Member& member : members()) {
    member.wants = member.dispatcher->wants(now);
    crew_->by_want.push_back(&member);
  }
  Weigh();
  std::ranges::sort(crew_->by_want, {},
                    [](const Member* member) { return member->needed() / member->weight; });
  double weights = 0;
  for (const Member& member : members()) weights += member.weight;
  const Dispatcher::Wants all = AllWants();
  const double capacity = bytes_per_second_ - std::min(missed_, bytes_per_second_ / 2);
  const auto everybody = static_cast<double>(members().size());
  const auto storms =
      std::ranges::count_if(members(), [](const Member& member) { return member.wants.storm; });
  const Extras extras = ChooseExtras(all, capacity);
  early_waves_ = extras.early_waves;
  for (const Member& member : members()) {
    member.dispatcher->SetShare({.attainable = Attainable(member, capacity, weights),
                                 .equal = bytes_per_second_ / everybody,
                                 .load = all.recent.wave / capacity,
                                 .overloaded = all.recent.needed() > capacity,
                                 .beside_storm = storms > (member.wants.storm ? 1 : 0),
                                 .extras = extras});
  }
}

// Most historians have no news at any one moment, and are passed over.
void Link::FindClaimants(Instant now) {
  crew_->claimants.clear();
  for (Member& member : members()) {
    if (now >= std::min(member.need.holds_until, share_out_at_) || member.dispatcher->changed())
      member.need = member.dispatcher->Ask(now, member.need.claim == Claim::kNone ? asked_at_ : Instant());
    if (member.need.claim != Claim::kNone) crew_->claimants.push_back(&member);
  }
  asked_at_ = now;
}

Link::Member* Link::Next() {
  Member* next = nullptr;
  const auto rank = [](const Member& member) {
    return std::pair(member.need.claim, member.served[static_cast<size_t>(member.need.claim)]);
  };
  for (Member* claimant : crew_->claimants) {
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
  return early_waves_ == 0 || std::ranges::any_of(members(), [](const Member& member) {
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
  const Pass pass(*this);
  if (now - kLongestMiss > poll_due_) {
    for (const Member& member : members()) member.dispatcher->NoteStall(now - poll_due_, std::nullopt);
  }
  poll_due_ = Serve(now, out);
  starved_ = missed_ > kMostMissed * bytes_per_second_ &&
             std::ranges::any_of(crew_->claimants,
                                 [](const Member* member) { return member->need.claim <= Claim::kRepair; });
  return poll_due_;
}

void Link::NoteSent(Instant now) {
  const Pass pass(*this);
  if (now - asked_at_ <= kPromptSend) return;
  for (const Member& member : members()) {
    member.dispatcher->NoteStall(now - asked_at_,
                                 member.served_at == asked_at_ ? std::optional(asked_at_) : std::nullopt);
  }
  poll_due_ = std::max(poll_due_, now);
}

Instant Link::Serve(Instant now, Datagrams& out) {
  Pacer& pacer = now < lease_until_.load() ? pacer_ : trickle_;
  const bool ready = pacer.Ready(now);
  NoteMissed(pacer.TakeMissed(), full_.exchange(true), now);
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
      for (const Member& idle : members()) due = std::min(due, idle.need.due);
      full_ = false;
      return due;
    }
    const auto claim = static_cast<size_t>(member->need.claim);
    served_[claim] = member->served[claim];
    const double weight = WeightOf(*member);
    const size_t sent = member->dispatcher->Send(member->need.claim, turn, pacer, fresh_, now, out);
    member->served[claim] += static_cast<uint64_t>(static_cast<double>(sent) / weight);
    member->served_at = now;
    member->need = member->dispatcher->Ask(now);
  }
  return pacer.NextReady(Needed());
}

}  // namespace pgdiode
