#pragma once

#include <set>

#include "link/channel/messages.h"
#include "mirror/scout.h"

namespace pgdiode {

// The WAL that one of a mirror's databases holds, and what it has found out about other runs.
struct Holdings {
  // Of the standby, in WAL bytes. After a start it replays all that it holds before it opens.
  static constexpr uint64_t kMaxAhead = 1 << 30;

  Branch branch;            // Its last frames may not be durable yet.
  std::set<RunId> foreign;  // Runs that contradict the branch.
  std::set<RunId> rotten;   // Those of them that were signed from damaged WAL, and are no history at all.
  // Runs that agree with the branch at its tip, but not far enough back to prove that they are one history.
  std::set<RunId> unproven;
  std::optional<Lsn> lost;  // WAL before the tip that is needed again and is no longer here.
  // The same for WAL that only the tip's anchor needs. The branch can go on without it.
  std::optional<Lsn> anchor_lost;
  bool hashed = false;         // Since the start. Until then the tip has no anchor.
  Lsn read_to = 0;             // By the standby.
  uint64_t room = UINT64_MAX;  // On the disk, for WAL beyond that.
  uint64_t bound = kMaxAhead;
  Scout scout;

  Lsn tip() const { return branch.tip.point.lsn; }
  // Whether further WAL must wait at the receivers until the standby has read more.
  bool IsFull() const { return tip() > read_to && tip() - read_to > std::min(bound, room); }
  bool Refuses(RunId run) const { return foreign.contains(run) || unproven.contains(run); }
  bool MayContinue(const RunSummary& run) const {
    return !run.facts.is_copy && run.facts.system_id == branch.layout.system_id && !Refuses(run.run);
  }
  // How far the branch may follow the run on the plant's word, and how far with the scout's proof too.
  Lsn VouchedUntil(const LiveRuns& runs, RunId run) const;
  Lsn Limit(const LiveRuns& runs, RunId run) const;
};

// What the rest of the mirror needs to know of that.
struct LogView {
  uint64_t system_id = 0;
  Tip tip;
  RunId run = 0;        // That the tip came from.
  bool pinned = false;  // Only `run` can continue it.
  std::set<RunId> foreign;
  std::optional<Lsn> lost;
  std::vector<Branch::Leg> legs;
  std::set<RunId> unproven;
  bool hashed = false;
  std::set<RunId> rotten;
  std::map<RunId, Lsn> proven;  // How far the branch may follow these runs, if nobody vouches for them.
  Lsn scouted = 0;              // These two are the Scout's.
  std::set<RunId> passed_over;
  uint32_t inventory = 0;  // Its CRC-32C.
  bool full = false;

  static LogView Of(const Holdings& holdings);

  // Whether frames of `other` could continue the branch.
  bool CanUse(RunId other) const;
  // Whether the branch is known to hold the WAL of `of` up to `until`.
  bool Includes(RunId of, Lsn until) const;
  bool Includes(const Shown& shown) const {
    return shown.system_id == system_id && Includes(shown.run, shown.lsn);
  }
  // What readers can have seen, if they are let in.
  Shown ShownAt(WallTime at) const { return {at, system_id, tip.record_end, run}; }
};

}  // namespace pgdiode
