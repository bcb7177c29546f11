#pragma once

#include <array>
#include <unordered_map>

#include "base/thread.h"
#include "sender/dispatcher.h"
#include "sender/express_queue.h"
#include "sender/frame_queue.h"
#include "sender/overload.h"
#include "sender/repairer.h"
#include "sender/wave_spill.h"

namespace pgdiode {

// For a beacon, so in few words.
inline const Error kRepairFallsBehind{"it falls behind the log, so a cut can leave a gap",
                                      "raise link.rate_mbit"};

// How the sender's process is off for CPU.
enum class Cpu {
  kAmple,
  kScarce,  // It has lately been short, so a link with many historians sends few extras.
  kShort,   // Some log is behind for lack of it, so even their blends wait.
};

// One historian's end of the link. It makes blocks of its frames, beacons and repair, and lends them to its
// Dispatcher, which runs on the link's thread. Each call first takes in what has become of them, so that
// thread has no books to keep and nobody to wake. Thread-safe.
class Transmitter {
 public:
  // The spool clock read zero at `clock_origin`. Ranges already in the spool are repaired as before. The
  // historians of a process share one `pool`.
  Transmitter(const LinkBudget& budget, uint64_t spool_quota, Spool& spool, const KeyRing& link_key,
              const SessionId& session, Instant clock_origin, Instant now,
              std::optional<WaveSpill> spill = std::nullopt, std::shared_ptr<SymbolPool> pool = nullptr);

  // A frame that is in the spool. Each lane sends its frames in order, but a backfill's are only repaired.
  void Enqueue(const Frame& frame, Instant now);
  void SendBeacon(Bytes beacon);
  // The caller holds these to a small share of the link.
  void SendExpress(std::vector<ExpressSymbol> symbols);
  // While muted, its frames keep to their schedule but make no packets. It only repairs, in a spare's share
  // of the link, what it held before and the WAL before `repairs_to`.
  void Mute(Lsn repairs_to);
  void Unmute();

  // The other sender has sent the log up to `lsn`, so a spare's frames of that do not wait for the link.
  void PassTo(Lsn lsn, Instant now);

  // Reads frames that wait in the spool, and encodes a range for repair if one is due and the link can use
  // it. That waits for the disk, so it belongs on a thread of its own. Returns when to call again.
  Instant Prepare(Instant now, Cpu cpu = Cpu::kAmple);
  static constexpr Duration kLongestRest = 200ms;
  // Whether the log's blends have been far behind for a while, so that an outage might not heal.
  bool repair_falls_behind() const { return repair_falls_behind_; }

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
  bool Repaired(const SegmentId& id, Duration age) const { return Repair(Lane::kLog).Done(id, age); }
  void Hasten(const SegmentId& id, Duration age, Instant now) { Repair(Lane::kLog).Hasten(id, age, now); }
  void SetOwedAge(Duration age) { Of(Lane::kLog).repairer.SetOwedAge(age); }
  bool Visited(const SegmentId& id) const { return Repair(Lane::kLog).RepairedAt(id, 0s); }
  void HastenFirstVisit(const SegmentId& id) { Repair(Lane::kLog).HastenFirstVisit(id); }
  void SetCopyWaitsForRepair(bool waits) { hatch_.copy_waits_for_repair = waits; }
  Result<> Evict(const SegmentId& id);
  void Expedite(Lane lane, const SegmentId& id) { Repair(lane).Expedite(id); }

  const FrameLimits& limits() const { return planner_.limits(); }
  size_t historians() const { return planner_.historians(); }  // That share the link.
  Duration frame_interval() const { return hatch_.frame_interval; }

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

  struct LaneState {
    FrameQueue frames;
    Repairer repairer;
  };
  // The repair of one Errand.
  struct Bookings {
    const Errand errand;
    WaveQueue spilled;        // Blocks whose next wave must first be loaded.
    uint64_t new_blocks = 0;  // That have been lent.
    size_t new_bytes = 0;     // Of those that the link's thread may not have seen.
    size_t owed_blocks = 0;   // That have yet to finish.
    Instant booked_at;        // When the last was lent.

    size_t index() const { return static_cast<size_t>(errand); }
    Lane lane() const { return errand == Errand::kCopy ? Lane::kCopy : Lane::kLog; }
  };
  using Lock = std::unique_lock<std::mutex>;

  void Join(std::shared_ptr<Doorbell> bell, Subtotal::Total waiting_log);
  LaneState& Of(Lane lane) const { return lanes_[static_cast<size_t>(lane)]; }
  Repairer& Repair(Lane lane) const;
  // Takes the lock, and then all that the link's thread has done.
  Lock Settle() const;
  void NoteStarted(LaneState& lane) const;
  void NoteLeaving(LaneState& lane, const FrameSpot& frame, Instant now) const;
  WaveBlock& Keep(std::unique_ptr<WaveBlock> block);
  // Releases `lock` first. The link's thread may take this thread's core at once.
  void Ring(Lock& lock);
  std::unique_ptr<WaveBlock> MakeFrame(const LaneState& lane, const SymbolRange& place, ByteView bytes) const;
  void LendFrame(LaneState& lane, std::unique_ptr<WaveBlock> block);
  bool PassFrames(Instant now);
  void LoadFrames(LaneState& lane);
  void NoteEnded(const WaveBlock& repair) const;
  Instant BookJointWaves(Instant now);
  void FinishJoined(const std::vector<SymbolRange>& frames) const;
  Instant LoadWaves(Bookings& bookings, Instant now);
  bool MayBookRepair(const Bookings& bookings, Instant now) const;
  bool BookRepair(Bookings& bookings, bool owed, Instant now);
  Duration RestOf(Errand errand, Instant due, bool owed, Cpu cpu, Instant now) const;
  Instant PrepareRepair(Bookings& bookings, Instant now, Cpu cpu);
  bool is_crowded() const;
  bool BookSmallRepair(Instant now);
  void BreakLocked(LaneState& lane, RunId run);

  Spool& spool_;
  const std::shared_ptr<SymbolPool> pool_;
  const MemoryBudget memory_;
  const Planner planner_;
  const Instant clock_origin_;
  const Duration repair_retry_;
  const Duration longest_repair_retry_;
  std::optional<WaveSpill> spill_;  // Only Prepare() uses it.
  Overload lateness_;               // Of blends.
  std::atomic<bool> repair_falls_behind_ = false;

  mutable std::mutex mutex_;
  std::shared_ptr<Doorbell> bell_ = std::make_shared<Doorbell>();
  // Even a question settles, and so changes these.
  mutable std::unordered_map<const WaveBlock*, std::unique_ptr<WaveBlock>> blocks_;
  mutable size_t express_symbols_ = 0;  // Among those.
  mutable size_t small_visits_ = 0;     // Likewise.
  mutable Hatch hatch_;
  mutable std::array<LaneState, 2> lanes_;
  mutable std::array<Bookings, kBookedErrands> bookings_{{{Errand::kLog}, {Errand::kVisit}, {Errand::kCopy}}};
  mutable JointWaves joint_waves_;
  SymbolRange copy_end_;  // The last frame of the latest base copy.
  std::set<RunId> broken_;
  Lsn passed_to_ = 0;

  Dispatcher dispatcher_;  // The link's.
};

}  // namespace pgdiode
