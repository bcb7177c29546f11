#pragma once

#include <array>
#include <functional>

#include "base/datagrams.h"
#include "base/doorbell.h"
#include "sender/memory_budget.h"
#include "sender/pacer.h"
#include "sender/wave_queue.h"

namespace pgdiode {

// What a historian wants the link for, the most urgent first.
enum class Claim {
  kLive,
  kRepair,     // That its log needs in order to keep up.
  kSpareWave,  // An early or a third one.
  kBulk,       // A base copy and its first round of repair, further strands, and WAL that is in no blend.
  kSurplus,    // Further rounds of visits.
  kNone,
};
constexpr size_t kClaims = static_cast<size_t>(Claim::kNone);

// All that a historian's threads and the link's thread share. Among hundreds of busy threads, the holder of a
// lock has often lost its core, so there is none.
struct Hatch {
  // From the historian.
  Mailbox lent;
  std::atomic<WaveBlock*> beacon = nullptr;  // Whoever takes one out has it, so a newer one replaces it.
  std::atomic<bool> changed = true;          // Set after any of these that may give it a claim.
  std::atomic<bool> muted = false;
  std::atomic<bool> copy_waits_for_repair = false;
  std::array<std::atomic<bool>, kBookedErrands> owed{};  // As Repairer::Owes(), until those blocks have left.
  std::atomic<bool> log_repair_is_short = false;
  std::atomic<bool> joint_waves_pay = true;
  std::atomic<bool> frugal = false;  // Extras would take CPU that the logs lack.
  std::atomic<Instant> blends_late_at;
  std::atomic<Instant> offered_at;               // The log's latest frame.
  std::atomic<uint64_t> offered_wire_bytes = 0;  // Of all the log's frames so far,
  std::atomic<uint64_t> waiting_wire_bytes = 0;  // and of those that have not started.

  // From the link.
  Mailbox returned;
  struct Repair {  // Of one errand.
    std::atomic<Instant> due = Instant::max();
    std::atomic<size_t> bytes = 0;
    std::atomic<size_t> spilled_bytes = 0;
    std::atomic<uint64_t> new_blocks = 0;  // That the three above take account of.
  };
  std::array<Repair, kBookedErrands> repair;
  std::atomic<Instant> asked_at;
  std::atomic<int> strands = Extras::kMostStrands;
  std::atomic<size_t> needed_blend_bytes = 0;  // What one strand keeps in flight, if the link affords it.
  std::atomic<Duration> frame_interval;
  struct Sent {
    std::atomic<uint64_t> packets = 0;
    // On the wire.
    std::atomic<uint64_t> urgent_bytes = 0;
    std::atomic<uint64_t> live_bytes = 0;
    std::atomic<uint64_t> copy_bytes = 0;
    std::atomic<uint64_t> log_repair_bytes = 0;
    std::atomic<uint64_t> copy_repair_bytes = 0;
  } sent;
};

// Makes one historian's packets from the blocks that its Transmitter lends, in this order: beacons; express
// reports; booked waves without which a live frame cannot be rebuilt; new live frames, within the planner's
// window; their second whole waves, which matter only after a burst; and then the rest, by its Claim.
// But a second wave waits a second at most, and repair and copies each keep a small share whatever the load.
//
// A Link decides when. For that link's thread alone. It takes no lock, and neither allocates nor frees.
class Dispatcher {
 public:
  using Fresh = std::function<uint64_t()>;  // As FreshNumber().

  // A second wave that is this late goes ahead of new frames, lest it meet the next burst. A third is given
  // up.
  static constexpr Duration kMaxLateness = 1s;
  // While it is muted, only visits leave, within this part of the link.
  static constexpr double kSparesShare = 0.01;

  // It plans with a copy of `planner`.
  Dispatcher(Hatch& hatch, const SymbolPool& pool, const LinkBudget& budget, Planner planner,
             const KeyRing& link_key, const SessionId& session, Instant now);

  struct Need {
    Claim claim = Claim::kNone;
    Instant due;          // With no claim, when to ask again.
    Instant holds_until;  // No further wave falls due before then, unless changed().
  };
  bool changed() const { return hatch_.changed; }
  // It is known to have had no claim from the last call until `idle_at`.
  Need Ask(Instant now, Instant idle_at = {});

  enum class CopyWork {
    kNone,
    kFurtherRound,
    kSending,  // As fast as the plant is read.
    kWaiting,  // The link holds up a base copy, or repair that it is owed.
  };
  struct Wants : Planner::Wants {
    bool late = false;  // Its blends have lately been.
    CopyWork copy = CopyWork::kNone;
    bool storm = false;  // Its new frames have had no end for some time.
    bool frugal = false;
  };
  Wants wants(Instant now);
  struct Share {  // In bytes a second.
    double attainable = 0;
    double equal = 0;
    double load = 0;          // As for Planner::SetCrowding().
    bool overloaded = false;  // The logs need more than the link has.
    bool beside_storm = false;
    Extras extras;
  };
  void SetShare(const Share& share);

  // The link's thread has stood still. It was holding the packets that were made at `holding`, if any.
  void NoteStall(Duration length, std::optional<Instant> holding);
  // Follows Ask(). Appends packets while `claim` holds and the pacer allows, until `bytes` are passed.
  // Returns their bytes. `fresh` chooses their key.
  size_t Send(Claim claim, size_t bytes, Pacer& pacer, const Fresh& fresh, Instant now, Datagrams& out);

 private:
  struct Flow {
    std::atomic<uint64_t>& wire_bytes;
    double floor = 0;   // The part of the historian's share that it keeps while it has work.
    double weight = 0;  // Its part of what flows with the same claim get. Zero for live frames.
    Claim claim = Claim::kLive;
    WaveQueue waves;
    double credit = 0;        // Bytes that it is owed under `floor`.
    double served = 0;        // Bytes over `weight`.
    uint64_t new_blocks = 0;  // Of repair, so far.
  };
  struct Choice {
    Flow* flow = nullptr;  // None for a beacon or an express report.
    Claim claim = Claim::kNone;
  };
  // Parity beyond what a frame came with. Only a short link calls for any.
  struct MoreParity {
    static constexpr uint32_t kAtOnce = 6;

    SymbolRange range;
    uint32_t first = 0;
    uint32_t end = 0;
    std::array<std::array<uint8_t, kMaxSymbolSize>, kAtOnce> symbols;
  };

  void Collect();
  void Book(WaveBlock& block);
  void ShowRepair();
  void Return(WaveBlock& block);
  void Rank();
  Flow& FlowOf(Errand errand) { return *Background().at(static_cast<size_t>(errand)); }
  std::array<Flow*, 5> Background() {
    return {&log_repair_, &visits_, &copy_repair_, &small_repair_, &copy_};
  }
  Instant NextWave(const Flow& flow) const;
  bool HasWork(const Flow& flow, Instant now) const;
  Flow* LeastServed(Claim claim, Instant now);
  Choice Pick(Instant now);
  bool StartFrame(Flow& flow, Instant now);
  Packet Peek(const Booking& booking);
  size_t Seal(const Packet& packet, std::atomic<uint64_t>& wire_bytes, Datagrams& out);
  size_t EmitUrgent(Datagrams& out);
  size_t Emit(Flow& flow, Instant now, Datagrams& out);
  void Rebook(Flow& flow, Booking& booking, Instant now);
  void CoverStall(WaveBlock& block, Instant now) const;
  void BookEarlyWaves(WaveBlock& block, Instant now);
  void FinishLive(WaveBlock& block);

  Hatch& hatch_;
  const SymbolPool& pool_;
  const MemoryBudget memory_;
  Planner planner_;
  PacketSealer sealer_;
  const double spares_rate_;  // In bytes a second.

  // What other threads change, as Collect() last found it.
  size_t pool_lent_ = 0;
  bool muted_ = false;
  uint64_t offered_wire_bytes_ = 0;
  uint64_t waiting_wire_bytes_ = 0;

  WaveBlock* beacon_ = nullptr;
  BlockLine express_;
  BlockLine log_frames_;  // Those that have not started.
  BlockLine copy_frames_;
  BlockLine flying_;           // The log's started frames, from the oldest that is not finished,
  uint64_t flying_bytes_ = 0;  // and their bytes in the spool.
  Flow live_;
  Flow second_waves_;
  Flow early_waves_;
  Flow third_waves_;
  Flow small_repair_;
  Flow log_repair_;
  Flow visits_;
  Flow copy_;
  Flow copy_repair_;
  MoreParity more_parity_;

  Instant asked_at_;
  Instant spare_may_send_at_;
  Instant muted_at_;    // The last time that it was.
  Duration stalled_{};  // For how long the link has stood still in all,
  Duration held_{};     // and the part of that in which it held packets of this historian.
  Extras extras_;
  bool affords_blend_ = true;
  bool copy_repair_is_owed_ = false;
  double floor_base_;      // The bytes a second that floors are a part of.
  Instant starved_until_;  // Others leave the log's repair nothing, so it claims the link as live frames do.
  Instant drained_at_;     // When no new frame of the log waited,
  Instant copy_drained_at_;  // and none of a copy.
  Instant copy_waits_until_;
  std::array<double, kClaims> served_{};  // That of the flow served last under each claim.
};

}  // namespace pgdiode
