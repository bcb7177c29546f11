#pragma once

#include <array>

#include "base/datagrams.h"
#include "base/thread.h"
#include "sender/express_queue.h"
#include "sender/frame_queue.h"
#include "sender/memory_budget.h"
#include "sender/pacer.h"
#include "sender/repairer.h"
#include "sender/wave_spill.h"

namespace pgdiode {

// What a historian wants the link for, the most urgent first.
enum class Claim { kLive, kSpareWave, kBackground, kNone };
constexpr size_t kClaims = static_cast<size_t>(Claim::kNone);

// Makes one historian's packets, in this order: beacons; express reports; booked waves without which a live
// frame cannot be rebuilt; new live frames, within the planner's window; their second, early and third whole
// waves, which matter only after a burst; repair and base copies. But a second wave waits a second at most,
// and repair and copies each keep a small share whatever the load. A Link decides when. Thread-safe.
class Transmitter {
 public:
  using Fresh = std::function<uint64_t()>;  // As FreshNumber().

  // A second wave that is this late goes ahead of new frames, lest it meet the next burst. A third is given
  // up.
  static constexpr Duration kMaxLateness = 1s;

  // The spool clock read zero at `clock_origin`. Ranges already in the spool are repaired as before.
  Transmitter(const LinkBudget& budget, uint64_t spool_quota, Spool& spool, const KeyRing& link_key,
              const SessionId& session, Instant clock_origin, Instant now,
              std::optional<WaveSpill> spill = std::nullopt);

  // A frame that is in the spool. Each lane sends its frames in order, but a backfill's are only repaired.
  void Enqueue(const Frame& frame, Instant now);
  void SendBeacon(Bytes beacon);
  // The caller holds these to a small share of the link.
  void SendExpress(std::vector<ExpressSymbol> symbols);
  // While muted, it keeps to its schedule, but makes no packets and counts none.
  void Mute(bool muted) { Of(Lane::kLog).repairer.Mute(muted_ = muted); }

  // The other sender has sent the log up to `lsn`, so a spare's frames of that do not wait for the link.
  void PassTo(Lsn lsn, Instant now);

  // Reads frames that wait in the spool, and encodes a range for repair if one is due and the link can use
  // it. That waits for the disk, so it belongs on a thread of its own. Returns when to call again.
  // While some log of the process is `short_of_cpu`, it encodes little.
  Instant Prepare(Instant now, bool short_of_cpu = false);
  static constexpr Duration kLongestRest = 200ms;

  using Progress = FrameQueue::Progress;
  Progress progress(Lane lane) const;
  // For how long the oldest frame of the log has waited for its first wave.
  Duration waited(Instant now) const;
  // Sends no more new frames of `run`. A run also breaks when a frame is damaged before its turn.
  void Break(Lane lane, RunId run);
  bool Broken(RunId run) const;

  // Whether the segment has been sent, and repaired as well if it belongs to a base copy.
  bool Evictable(Lane which, const SegmentId& id) const;
  // As in Repairer, for a segment of the log that has been sent.
  bool Repaired(const SegmentId& id, Instant now) const { return Of(Lane::kLog).repairer.Done(id, now); }
  void Hasten(const SegmentId& id, Instant now) { Of(Lane::kLog).repairer.Hasten(id, now); }
  bool Visited(const SegmentId& id) const { return Of(Lane::kLog).repairer.RepairedAt(id, 0s); }
  void HastenFirstVisit(const SegmentId& id) { Of(Lane::kLog).repairer.HastenFirstVisit(id); }
  void SetCopyWaitsForRepair(bool waits);
  Result<> Evict(const SegmentId& id);
  void Expedite(Lane lane, const SegmentId& id) { Of(lane).repairer.Expedite(id); }

  const FrameLimits& limits() const { return planner_.limits(); }
  size_t historians() const { return planner_.historians(); }  // That share the link.
  Duration frame_interval() const;

  struct Counters {
    uint64_t packets = 0;
    uint64_t wire_bytes = 0;
    uint64_t live_bytes = 0;
    uint64_t copy_bytes = 0;
    uint64_t repair_bytes = 0;
    uint64_t copy_repair_bytes = 0;  // Of those.
  };
  Counters counters() const;

 private:
  friend class Link;

  struct Need {
    Claim claim = Claim::kNone;
    Instant due;          // With no claim, when to ask again.
    Instant holds_until;  // No further wave falls due before then, unless `changed_` is set.
  };
  struct Wants : Planner::Wants {
    bool more = false;   // Its log's repair or its base copy is short of link.
    bool storm = false;  // Its new frames have had no end for some time.
  };
  struct Share {  // In bytes a second.
    double attainable = 0;
    double equal = 0;
    double guaranteed = 0;  // Up to this much, its repair ranks as live frames beside a storm.
    bool beside_storm = false;
    uint32_t early_waves = 0;  // That the link has room for.
  };
  void Join(std::shared_ptr<Signal> work, Subtotal::Total memory, Subtotal::Total waiting_log);
  void SetShare(const Share& share);
  Wants wants(Instant now);
  // It is known to have had no claim from the last call until `idle_at`.
  Need Ask(Instant now, Instant idle_at = {});
  // Releases `lock` first. The link's thread may take this thread's core at once, and would then wait for it.
  void NoteWork(std::unique_lock<std::mutex>& lock);
  // The link's thread has stood still. It was holding the packets that were made at `holding`, if any.
  void NoteStall(Duration length, std::optional<Instant> holding);
  // Appends packets while `claim` holds and the pacer allows, until `bytes` are passed. Returns their bytes.
  // `fresh` chooses their key.
  size_t Send(Claim claim, size_t bytes, Pacer& pacer, const Fresh& fresh, Instant now, Datagrams& out);

  struct Flow {
    double floor = 0;   // The part of the historian's share that it keeps while it has work.
    double weight = 0;  // Its part of what live frames leave.
    WaveQueue waves;
    WaveQueue spilled;  // Blocks whose next wave must first be loaded.
    double credit = 0;  // Bytes that it is owed under `floor`.
    double served = 0;  // Bytes over `weight`.
    uint64_t wire_bytes = 0;
  };
  struct LaneState {
    FrameQueue frames;
    Repairer repairer;
    Flow fresh;
    Flow repair;
    Instant booked_at;  // When Prepare() last booked its repair.
  };
  struct Choice {
    Flow* flow = nullptr;  // None for a beacon or an express report.
    Claim claim = Claim::kNone;
  };

  LaneState& Of(Lane lane) { return lanes_[static_cast<size_t>(lane)]; }
  const LaneState& Of(Lane lane) const { return lanes_[static_cast<size_t>(lane)]; }
  std::array<Flow*, 3> Background();
  bool HasWork(const Flow& flow, Instant now) const;
  bool CopyWaits() const;
  Choice Pick(Instant now);
  void Admit(Lane which, Instant now);
  bool PassFrames(Instant now);
  void NoteLeaving(LaneState& lane, const FrameSpot& frame, Instant now);
  Packet PeekUrgent() const;
  size_t Emit(Flow* flow, Instant now, Datagrams& out);
  void Rebook(Flow& flow, WaveBlock block, Instant now);
  void CoverStall(WaveBlock& block, Instant now) const;
  void BookEarlyWaves(const WaveBlock& block, Instant now);
  void LoadFrames(LaneState& lane);
  Instant LoadWaves(LaneState& lane, Instant now);
  bool BookRepair(LaneState& lane, bool copy_waits, Instant now);
  size_t LiveBytes() const;
  bool MayBook(const Flow& flow) const;
  void CountMemory();
  void BreakLocked(LaneState& lane, RunId run);

  Spool& spool_;
  const Instant clock_origin_;
  const Duration repair_retry_;
  const Duration longest_repair_retry_;
  std::optional<WaveSpill> spill_;  // Only Prepare() uses it.
  Instant booked_at_;               // The later of the lanes'.

  std::atomic<bool> muted_ = false;
  std::atomic<bool> changed_ = true;  // Since the last Ask().
  std::atomic<Duration> stalled_{};   // In all. Only the link's thread changes it.

  mutable std::mutex mutex_;
  std::shared_ptr<Signal> work_ = std::make_shared<Signal>();
  MemoryBudget memory_;
  Planner planner_;
  PacketSealer sealer_;
  Instant asked_at_;
  Bytes beacon_;
  std::deque<ExpressSymbol> express_;
  std::array<LaneState, 2> lanes_;
  Flow second_waves_;
  Flow early_waves_;
  Flow third_waves_;
  uint32_t early_count_ = 0;
  std::set<RunId> broken_;
  Lsn passed_to_ = 0;
  double floor_base_;      // The bytes a second that floors are a part of.
  double guaranteed_ = 0;  // As in Share. Zero if the link is not shared.
  double unused_ = 0;      // Bytes of that, of late.
  Instant starved_until_;  // Others leave the log's repair nothing, so it claims those as live frames do.
  Instant drained_at_;     // When no new frame of the log waited.
  double served_ = 0;      // That of the background flow served last.
  Counters counters_;
};

}  // namespace pgdiode
