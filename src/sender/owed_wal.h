#pragma once

#include "sender/board.h"
#include "sender/log_source.h"

namespace pgdiode {

// Decides which WAL is owed, who keeps it, and when it is sent again. It alone writes Ledger::owed and
// Ledger::backfill. Thread-safe.
//
// WAL is owed until it has been sent again at an age beyond the outage that the spool was sized for. At the
// log's usual rate the spool holds it for that long, and its visits and blends pay the debt.
//
// In a *flood*, more is owed than a receiver at a hole could keep. The spool then keeps the oldest part,
// which the sender's slot has passed, and a RepairSlot keeps the rest. A Backfill sends all of it in order,
// in *rounds*: at once, whenever its age has doubled, and for the last time an outage after the first.
class OwedWal {
 public:
  explicit OwedWal(const Shipyard& yard) : yard_(yard) {}

  // The longest outage that a spool heals, as `pgdiode plan` sizes it on the best of links.
  static Duration SizedOutage(uint64_t quota, double usual_bytes_per_second);

  // Whether the plant has lately had to let go of WAL that had not been sent again at all.
  bool Overflows(Instant now) const;

  // For the spool's upkeep. Call once a tick, after the spool clock has been set. `room` is the quota, or
  // less on a full disk.
  void Tend(uint64_t room, Instant now);
  // The segment of a run of the log that the spool can best do without.
  std::optional<SegmentId> FirstToEvict(RunId run) const;
  // Call before a segment is evicted.
  void NoteEviction(const SegmentId& id, const SegmentIndex& index);

  // For the log's shipper. Each connection begins with this. A new sender gives the `earlier` WAL that
  // mirrors may wait for. Returns the WAL that is to be sent again though neither a slot nor the
  // spool keeps it.
  std::optional<Interval> NoteSlots(const WalLayout& layout, const Slot& slot, RepairSlot::State for_repair,
                                    std::optional<Interval> earlier);
  // The primary has no WAL before that segment.
  void NoteOldestWal(Lsn segment);
  // The log's run has its first frame.
  void NoteRun(RunId run);
  // The sender's own slot goes to `place`, since the WAL before `sent` has left.
  void NoteSent(Lsn sent, Lsn place);
  void NoteEndOfRun() { steps_.clear(); }
  // The log has broken, so nothing before the break can be sent again.
  void NoteBreak();
  bool AwaitsRelease() const { return !steps_.empty(); }
  // Returns where the slot for repair must be, or nothing if it is not needed. If the plant refuses that
  // slot, the WAL is given up.
  std::optional<Lsn> Release(Lsn server_end, RepairSlot::State slot, Instant now);

  // For the backfill: what is left of the round under way.
  struct Round {
    uint64_t id = 0;  // Changes with each round, and with each connection of the log.
    Interval wal;     // Its end may move on.
    WalLayout layout;
    Life life = 0;
    Lsn shipped = 0;        // Later WAL may not have been confirmed.
    Lsn kept_from = 0;      // The slots keep the WAL from here on, and the segment before for its digest.
    Lsn readable_from = 0;  // The primary has no earlier WAL.
    RunId spooled_in = 0;   // Unless zero, its start is in this run of the spool, and in no slot.
    bool urgent = false;    // It goes ahead of other repair.
    uint64_t window = 0;    // The bytes that may await their visits.
  };
  // Nothing unless this sender works, and the primary is known to continue the log.
  // A round's end follows the log until the backfill has `caught_up` with it.
  std::optional<Round> NextRound(bool caught_up);
  // Whether a segment of a backfill's run has had enough repair.
  bool HasCrossed(const SegmentId& id) const;
  // The round has sent the WAL before `crossed`, and after a restart would go on from `resume_from`.
  void NoteProgress(const Round& round, Lsn crossed, Lsn resume_from);
  // It has sent all that `round` names. Returns false if there is more by now.
  bool NoteEnd(const Round& round);
  // Some WAL just before `lsn` is gone or damaged, `on_plant` or in the spool.
  void NoteLoss(const Round& round, Lsn lsn, bool on_plant);

  // An operator wants this WAL sent again at once.
  void Expedite(const Interval& wal);

 private:
  static constexpr Lsn kNone = UINT64_MAX;
  using Flood = Ledger::Owed::Flood;
  struct Step {
    Lsn sent = 0;
    Lsn place = 0;
  };

  // All of these need the board's lock.
  Duration Outage(const Ledger& ledger) const;
  Intervals Spooled(const Ledger& ledger) const;
  void Settle(Board& board);
  uint64_t Weigh(const Board& board, uint64_t sent_bytes, uint64_t room);
  Lsn OldestUnrepaired(const Board& board) const;
  void HastenDebts(const Ledger& ledger, Instant now) const;
  void FindLosses(Board& board);
  void OweFlood(Board& board, Lsn stop);
  void BeginRound(Ledger& ledger, Lsn from);
  bool IsLastRoundDue(const Ledger& ledger, Duration at) const;
  bool IsLastRound(const Ledger& ledger) const;
  void Advance(Ledger& ledger, Lsn crossed, Lsn resume_from);
  void MoveResumption(Flood& flood) const;
  // Returns how much of the step can be taken. Nothing before `forced` is kept.
  Lsn Take(Board& board, const Step& step, Lsn forced, Instant now);

  const Shipyard& yard_;
  // What the sender's own slot has done, and the slot for repair has yet to. Only the log's shipper uses it.
  std::deque<Step> steps_;

  // The board's lock guards the rest.
  WalLayout layout_;
  Lsn kept_from_ = kNone;  // As in Round. kNone before the first connection.
  Lsn readable_from_ = 0;
  bool refused_ = false;  // The last try at a slot for repair has failed.
  uint64_t round_ = 0;
  Duration flood_began_{};  // The last, by the spool clock.
  Instant overflows_until_;

  // As of the last Tend().
  Duration tended_at_{};         // By the spool clock.
  uint64_t sent_bytes_ = 0;      // Of the log's frames, since the sender started.
  uint64_t owed_bytes_ = 0;      // In the spool. It may overstate while that is little.
  uint64_t pinned_bytes_ = 0;    // Those of them that no slot keeps.
  Lsn pinned_from_ = 0;          // The spool has no room to keep earlier WAL.
  Lsn room_until_ = 0;           // Nor to keep later WAL with no slot. Zero until it is weighed.
  Lsn unrepaired_from_ = kNone;  // The oldest WAL in the slots that has had no repair at all.
};

}  // namespace pgdiode
