#pragma once

#include <mutex>
#include <random>

#include "sender/blender.h"
#include "sender/frame_queue.h"
#include "sender/joint_waves.h"
#include "sender/repair_schedule.h"
#include "sender/spare_run.h"

namespace pgdiode {

enum class Lane { kLog, kCopy };

// Makes fountain symbols for what the spool holds of the log, or of base copies.
//
// Both get plain visits, which any receiver can use. A log never ends, so no link could afford all of its
// visits: they get an allowance, and blends do the rest. A spare's runs and a backfill are in no blend, and
// have a larger one. Due(), Owes(), BlendDue(), Short(), Behind(), KeepUp() and those that encode are for
// one thread at a time, and the others are thread-safe.
class Repairer {
 public:
  // A segment stays until it has had repair this late, when its live waves are over.
  static constexpr Duration kLeastRepairAge = 2s;
  // A spool must hold this much of the log. That repair lasts as long again, and the rest lets a backlog
  // drain.
  static constexpr Duration kLeastSpoolLife = 10s;
  // Blends give way to a flood, or to a shortage of CPU, until they are this late.
  static constexpr Duration kLatestBlend = 8s;
  // The bytes of log that are blended. A receiver with the sender's quota keeps this much, even beside a base
  // copy's share.
  static uint64_t BlendReach(uint64_t spool_quota) { return spool_quota / 8 * 5; }

  // The spool clock read zero at `clock_origin`. What the spool holds is repaired as it was before. `planner`
  // is asked only what never changes.
  Repairer(Lane lane, Spool& spool, uint64_t spool_quota, const LinkBudget& budget, const Planner& planner,
           SymbolPool& pool, uint64_t seed, Instant clock_origin, Instant now);

  // The bytes a second with which the log filled the spool shortly before the start. Zero if that is unknown.
  double earlier_rate() const { return earlier_rate_; }

  // A frame whose first wave is leaving, or never will.
  void Add(const FrameSpot& frame, Instant now);
  void Forget(const SegmentId& id);
  void Expedite(const SegmentId& id);
  // While muted it makes no blends. A spare's frames that are added from `repairs_to` on get no visit until
  // that ends.
  void Mute(Lsn repairs_to);
  void Unmute();

  // The last frame of a base copy is leaving. Nothing tells whether the copy has arrived, so it is owed one
  // whole round of visits, once its waves are over.
  void OweRound(Instant now);

  // When the errand, which must be of its lane, next has a block to encode.
  Instant Due(Errand errand);
  // Whether that block is more than a further round: somebody waits for it, or no blend has its WAL.
  bool Owes(Errand errand, Instant now) const;
  Instant BlendDue() { return blender_ && !muted_ ? blender_->due() : Instant::max(); }
  // Call before encoding. It begins the visits whose time has come, and keeps a muted repairer's taps where
  // they would be.
  void KeepUp(Instant now);
  // Whether an operator, or new frames, wait for a visit.
  bool Expedited() const { return VisitDue() == RepairSchedule::kExpedited; }
  // Whether the link has lately carried too little of the log's repair.
  bool Short(Instant now) { return blender_ && !muted_ && blender_->Short(now); }
  // As in Blender.
  Duration Behind(Instant now) { return blender_ && !muted_ ? blender_->Behind(now) : 0s; }
  // Begins the errand's next block, if one is due. That takes up to 40 ms and may wait for the disk, with no
  // lock held.
  std::unique_ptr<WaveBlock> Encode(Errand errand, Instant now, int strands);
  // Begins a small visit to the log that other repair is holding up, if there is one.
  std::unique_ptr<WaveBlock> EncodeSmall(Instant now);
  // Leaves out the frames that cannot be read. Nothing if that is all of them.
  std::unique_ptr<WaveBlock> EncodeJoint(const JointWaves::Group& group);
  // All of its waves have left.
  void Finish(const WaveBlock& block);
  // Some of its waves never will. A visit is then due again.
  void Abandon(const WaveBlock& block, Instant now);

  // Whether every range of the segment has had a whole visit at `age` or later.
  bool RepairedAt(const SegmentId& id, Duration age) const;

  // Whether a segment of the log that has been sent has had a visit or a blend at `age` or later.
  bool Done(const SegmentId& id, Duration age) const;
  // Orders the visit that it lacks for that, if it is old enough.
  void Hasten(const SegmentId& id, Duration age, Instant now);
  // Done() misses no blend for this age. For others it may miss those within twice the age.
  void SetOwedAge(Duration age) { owed_age_ = age; }
  // Orders a visit to each of its ranges that has had none.
  void HastenFirstVisit(const SegmentId& id);

 private:
  struct Visits {
    Visits(double share, const LinkBudget& budget, Instant now);
    Instant due() const;

    double allowance;  // In bytes a second.
    Duration credit;   // How much of it may be spent in advance.
    Instant paid_at;   // When the allowance will have covered the visits so far.
    RepairSchedule schedule;
  };

  const Visits& Of(const SegmentId& id) const { return IsOnlyRepaired(id.run) ? spare_visits_ : visits_; }
  Visits& Of(const SegmentId& id) { return IsOnlyRepaired(id.run) ? spare_visits_ : visits_; }
  void NoteBlended(const SegmentId& id, Instant at);
  Instant Resume(const SegmentId& id, const SegmentIndex& index, Instant now);
  Instant VisitDue() const;
  bool IsBlendsTurn(Instant now);
  std::unique_ptr<WaveBlock> Blend(Instant now, int strands);
  std::unique_ptr<WaveBlock> Visit(Instant now);
  std::unique_ptr<WaveBlock> VisitUnordered(Instant now);
  std::unique_ptr<WaveBlock> Visit(Visits& visits, const SymbolRange& range, bool is_free, Instant now);
  std::unique_ptr<WaveBlock> Blend(const Recipe& recipe, Bytes symbols, const Waves& waves);
  std::unique_ptr<WaveBlock> Fountain(PacketType type, const SymbolRange& range, Bytes symbols,
                                      const Waves& waves);

  Spool& spool_;
  const Planner& planner_;
  SymbolPool& pool_;
  const Instant clock_origin_;
  const Instant first_blend_at_;
  double earlier_rate_ = 0;
  std::optional<Blender> blender_;
  double blend_credit_ =
      0;  // The symbols that blends may take before the next visit that somebody waits for.
  std::mt19937_64 random_;
  std::atomic<bool> muted_ = false;
  std::atomic<Duration> owed_age_ = Duration::max();
  Instant small_paid_at_;   // As Visits::paid_at.
  SymbolRange unreadable_;  // That of the last visit, if it was.

  mutable std::mutex mutex_;
  Visits visits_;
  Visits spare_visits_;
  RepairSchedule withheld_;  // What waits for Unmute().
  Lsn repairs_to_ = 0;
  bool started_ = false;    // Whether visits have begun since the start, or since Unmute().
  bool took_over_ = false;  // A few seconds ago.
  Instant muted_at_;        // The last time that it was.
  SymbolRange last_added_;
  std::optional<Instant> round_due_;  // A base copy's, until it has been ordered.
};

}  // namespace pgdiode
