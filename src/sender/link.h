#pragma once

#include "sender/transmitter.h"

namespace pgdiode {

// One fibre, and the historians that send on it. It holds the rate, and serves the most urgent Claim first.
// Historians with the same claim get equal bytes, and what one does not use goes to the others. So nothing
// that one historian does can delay the live frames of another that stays within its share. For live frames,
// the share of a historian that usually needs more is larger, as far as the others' equal shares leave room.
// So a flood delays those that have it, and not the busiest. Thread-safe.
class Link {
 public:
  // The part of its budget that a sender uses without a lease. Two senders each leave twice that unused.
  static constexpr double kTrickle = 0.01;

  // `memory` counts the frames and waves that its historians hold, for their MemoryBudget.
  explicit Link(const LinkBudget& budget, Transmitter::Fresh fresh = FreshNumber,
                Subtotal::Total memory = Subtotal::NewTotal())
      : bytes_per_second_(budget.bytes_per_second),
        fresh_(std::move(fresh)),
        memory_(std::move(memory)),
        pacer_(budget.bytes_per_second),
        trickle_(kTrickle * budget.bytes_per_second) {}

  // The whole budget is ours only until then. See Duty.
  void SetLease(Instant until) { lease_until_ = until; }

  // A transmitter must be detached before it is destroyed, unless the link is never polled again.
  void Attach(Transmitter& transmitter);
  void Detach(Transmitter& transmitter);

  // Appends the packets to send now, and returns when to call again, unless work() signals first. It never
  // waits for a disk.
  Instant Poll(Instant now, Datagrams& out);
  // The packets of the last Poll() have left. A caller whose thread can be held up in between must say so.
  void NoteSent(Instant now);
  const Signal& work() const { return *work_; }
  // Whether the last Poll() stopped at the link's rate. New work then cannot leave much sooner than it said.
  bool full() const { return full_; }
  // Whether late calls of Poll() have lately wasted much of a link that was needed.
  bool starved() const { return starved_; }

 private:
  struct Member {
    Transmitter* transmitter = nullptr;
    Transmitter::Need need;
    Transmitter::Wants wants;
    Instant served_at;                       // The last Poll() in which it sent.
    double weight = 1;                       // Of its live frames, in equal shares.
    std::array<uint64_t, kClaims> served{};  // Bytes under each claim, over its weight there.
  };

  uint32_t RoomForEarlyWaves() const;
  void Weigh();
  double Attainable(const Member& member, double capacity, double weights) const;
  void ShareOut(Instant now);
  Instant Serve(Instant now, Datagrams& out);
  void FindClaimants(Instant now);
  Member* Next();
  bool Needed() const;
  void NoteMissed(double bytes, bool was_full, Instant now);

  const double bytes_per_second_;
  const Transmitter::Fresh fresh_;
  const Subtotal::Total memory_;
  const Subtotal::Total waiting_log_ = Subtotal::NewTotal();
  const std::shared_ptr<Signal> work_ = std::make_shared<Signal>();
  std::atomic<bool> full_ = false;
  std::atomic<bool> starved_ = false;
  std::atomic<Instant> lease_until_ = Instant::max();

  std::mutex mutex_;
  Pacer pacer_;
  Pacer trickle_;
  std::vector<Member> members_;
  std::array<uint64_t, kClaims> served_{};  // Those of the members that were served last.
  std::vector<Member*> claimants_;          // Within a Poll(), those that had a claim at its start.
  std::vector<const Member*> by_want_;      // Within ShareOut(), by what they want for their weight.
  Instant asked_at_;
  Instant poll_due_ = Instant::max();
  Instant share_out_at_;
  uint32_t early_waves_ = 0;
  double missed_ = 0;  // Bytes a second that were needed, and lost to waking late.
  Instant missed_at_;
};

}  // namespace pgdiode
