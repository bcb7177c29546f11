#pragma once

#include <boost/range/adaptor/indirected.hpp>

#include "sender/transmitter.h"

namespace pgdiode {

// One fibre, and the historians that send on it. It holds the rate, and serves the most urgent Claim first.
// Historians with the same claim get equal bytes, and what one does not use goes to the others. So nothing
// that one historian does can delay the live frames of another that stays within its share. For live frames,
// the share of a historian that usually needs more is larger, as far as the others' equal shares leave room.
// So a flood delays those that have it, and not the busiest. The repair that logs need is shared in
// proportion to their rates, and the link grants Extras only from what that leaves.
//
// Poll() and NoteSent() are for the link's thread. They take no lock, and neither allocate nor free. The rest
// is thread-safe.
class Link {
 public:
  // The part of its budget that a sender uses without a lease. Two senders each leave twice that unused.
  static constexpr double kTrickle = Dispatcher::kSparesShare;

  explicit Link(const LinkBudget& budget, Dispatcher::Fresh fresh = FreshNumber)
      : bytes_per_second_(budget.bytes_per_second),
        fresh_(std::move(fresh)),
        pacer_(budget.bytes_per_second),
        trickle_(kTrickle * budget.bytes_per_second) {}

  // The whole budget is ours only until then. See Duty.
  void SetLease(Instant until) { lease_until_ = until; }

  // A transmitter must be detached before it is destroyed, unless the link is never polled again. Both
  // wait for a Poll() that is under way.
  void Attach(Transmitter& transmitter);
  void Detach(Transmitter& transmitter);

  // Appends the packets to send now, and returns when to call again, unless work() rings first.
  Instant Poll(Instant now, Datagrams& out);
  // The packets of the last Poll() have left. A caller whose thread can be held up in between must say so.
  void NoteSent(Instant now);
  Doorbell& work() const { return *work_; }
  // Whether the last Poll() stopped at the link's rate. New work then cannot leave much sooner than it said.
  bool full() const { return full_; }
  // Whether late calls of Poll() have lately wasted much of the link, and what a log needs now waits for it.
  bool starved() const { return starved_; }

 private:
  struct Member {
    Dispatcher* dispatcher = nullptr;
    Dispatcher::Need need;
    Dispatcher::Wants wants;
    Instant served_at;                       // The last Poll() in which it sent.
    double weight = 1;                       // Of its live frames, in equal shares.
    std::array<uint64_t, kClaims> served{};  // Bytes under each claim, over its weight there.

    double needed() const { return wants.recent.needed(); }
  };

  // Each Attach() and Detach() makes a new one, with room for all that the link's thread lists.
  struct Crew {
    std::vector<std::shared_ptr<Member>> members;
    std::vector<Member*> claimants;      // Within a Poll(), those that had a claim at its start.
    std::vector<const Member*> by_want;  // Within ShareOut(), by what they want for their weight.
  };
  class Pass;

  void Change(const std::function<void(Crew&)>& change);
  auto members() const { return boost::adaptors::indirect(crew_->members); }
  Dispatcher::Wants AllWants() const;
  Extras ChooseExtras(const Dispatcher::Wants& all, double capacity) const;
  double WeightOf(const Member& member) const;
  void Weigh();
  double Attainable(const Member& member, double capacity, double weights) const;
  void ShareOut(Instant now);
  Instant Serve(Instant now, Datagrams& out);
  void FindClaimants(Instant now);
  Member* Next();
  bool Needed() const;
  void NoteMissed(double bytes, bool was_full, Instant now);

  const double bytes_per_second_;
  const Dispatcher::Fresh fresh_;
  const Subtotal::Total waiting_log_ = Subtotal::NewTotal();
  const std::shared_ptr<Doorbell> work_ = std::make_shared<Doorbell>();
  std::atomic<bool> full_ = false;
  std::atomic<bool> starved_ = false;
  std::atomic<Instant> lease_until_ = Instant::max();

  std::mutex changing_;
  std::unique_ptr<Crew> newest_ = std::make_unique<Crew>();
  std::atomic<Crew*> published_ = newest_.get();
  std::atomic<uint64_t> passes_ = 0;  // Odd during a Pass.
  std::atomic<bool> crew_changed_ = false;

  // The link's thread alone uses the rest.
  Crew* crew_ = nullptr;  // During a Pass.
  Pacer pacer_;
  Pacer trickle_;
  std::array<uint64_t, kClaims> served_{};  // Those of the members that were served last.
  Instant asked_at_;
  Instant poll_due_ = Instant::max();
  Instant share_out_at_;
  uint32_t early_waves_ = 0;
  double missed_ = 0;  // Bytes a second that were needed, and lost to waking late.
  Instant missed_at_;
};

}  // namespace pgdiode
