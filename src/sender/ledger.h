#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/disk.h"
#include "link/wire/beacon.h"
#include "primary/failover/contenders.h"
#include "sender/usual_rate.h"

namespace pgdiode {

// What a sender remembers across a restart, besides its spool. To lose it costs a base copy and nothing else.
struct Ledger {
  // The spool clock counts the time for which a sender has run, so ages survive both restarts and a plant
  // clock that jumps. It starts above zero, which means "never" in a stamp.
  Duration clock = 1s;

  struct Log {
    uint64_t system_id = 0;
    Lsn sent = 0;            // Every wave for the WAL before this has left, and its frames are durable.
    LogPoint furthest;       // The most that may have left.
    RunId furthest_run = 0;  // That first reached it.
    // WAL read from here on reaches back to a commit before `sent`, if any is known. Zero leaves it to the
    // slot.
    Lsn proof_from = 0;
  };
  std::optional<Log> log;  // Nothing before the first frame, or after a break.

  bool copy_owed = true;
  RunId last_copy = 0;         // The last one that was sent in full.
  Duration last_copy_clock{};  // Of the last that was no patch.
  WallTime last_copy_time;
  std::string last_break;  // Why the log last failed to continue.
  WallTime last_break_time;
  WallTime last_fork_time;
  RunId run = 0;   // The run being written, whose last frames may be further than `log` says.
  Departure left;  // Of the last fork.

  struct Copies {
    Lsn patch_since = 0;             // Unless zero, the copy that is owed may be a patch.
    std::vector<RunId> passes;       // Of the copy under way.
    bool resumable = false;          // No reason for a fresh one has come since the first of those.
    std::vector<RunId> last_passes;  // Of `last_copy`.
    Duration needed_at{};            // By the spool clock: when mirrors last came to need a whole copy.
    Lsn whole_start = 0;             // Of the last whole copy.
    uint64_t whole_bytes = 0;
    Lsn redo = 0;  // Of the last checkpoint that was sent. A standby's files can be no newer throughout.
    bool on_disks = false;  // The copy under way goes to removable disks, and none is sent meanwhile.
  } copies;

  Life life = 0;  // Of the primary, when it last streamed.
  // Where the log began, if the WAL before that is not known to have been sent. A partner may still have it.
  Lsn skipped_to = 0;
  // What Backfill has yet to ship of the round under way, or of the WAL from before the log began.
  std::optional<Interval> backfill;
  // Set while the copy that is owed was ordered. A partner's copy meets the order only if its time is later.
  std::optional<WallTime> ordered_after;
  Contest contest;
  std::vector<uint32_t> earlier_doubts;  // As in Beacon::Doubt.

  // See OwedWal. Times are by the spool clock.
  struct Owed {
    struct Flood {
      Lsn to = 0;             // It begins where the one before ends.
      Lsn resume_from = 0;    // WAL that is read from the segment before this has a commit by `to`.
      Duration grown{};       // When it last did.
      Duration first_sent{};  // When its first and its latest round ended.
      Duration last_sent{};

      bool operator==(const Flood&) const = default;
    };

    Lsn from = 0;             // All WAL from here on is owed. Zero before the first frame.
    Lsn pinned_until = 0;     // Only the spool keeps what is owed before this.
    std::vector<RunId> runs;  // Of the log since its last break, as far as they hold any.
    std::vector<Flood> floods;
    Lsn round_from = 0;
    Duration round_began{};  // Zero unless `backfill` is a round.
    UsualRate rate;

    bool operator==(const Owed&) const = default;
  } owed;

  // The WAL that a backfill will bring.
  Intervals ToSendAgain() const;
  // Returns whether its id has changed.
  bool NoteContest(const Contest& next);

  Shipped shipped() const {
    return log ? Shipped{log->system_id, log->furthest.timeline, log->furthest.lsn} : Shipped{};
  }

  Bytes Encode() const;
  static std::optional<Ledger> Parse(ByteView bytes);
  // A blank one if the file is missing or damaged.
  static Result<Ledger> Load(Disk& disk, const Path& data_dir);
  Result<> Save(Disk& disk, const Path& data_dir) const;
};

}  // namespace pgdiode
