#pragma once

#include <map>
#include <set>

#include "base/intervals.h"
#include "link/wire/log_digest.h"
#include "link/wire/place.h"
#include "tests/fakes/fake_plant.h"

namespace pgdiode::sim {

// The plant's database as of `lsn`, on one of its histories.
struct Moment {
  size_t history = 0;
  Lsn lsn = 0;
};

// What really happened at the plant, for the checkers. No node sees it.
class Truth {
 public:
  explicit Truth(const FakePlant& plant) : plant_(plant) {}

  // Call after each change to the plant.
  void Note(Instant now) { past_.emplace_back(now, present()); }
  Moment present() const { return {plant_.histories().size() - 1, plant_.wal().RecordEnd()}; }

  // Whether all WAL before `earlier` is WAL before `later` too.
  bool Includes(const Moment& later, const Moment& earlier) const;
  // Whether `moment` includes all that the plant held at some time since `since`.
  bool CurrentSince(const Moment& moment, Instant since) const;
  // Whether the plant has been on a history that lacks `moment`, after one that has it.
  bool Abandoned(const Moment& moment) const;
  // Whether it takes WAL from before the moment's own segment to prove which history it is on.
  bool Anchorless(const Moment& moment) const;
  // Whether that WAL is older than the slot, as when the slot was made in an import.
  bool AnchorBeforeSlot(const Moment& moment) const;
  // Such a fault has left the plant with no sure WAL before `lsn`.
  void NoteLossBefore(Lsn lsn) { losses_.push_back({present().history, lsn}); }
  // Whether the log need not continue from `moment`: the plant has left it, or a fault has cost the WAL that
  // would prove it. No fault excuses a break in WAL that was written well after it.
  bool MayBreakAt(const Moment& moment) const;
  // The newest history that is proven to have this point, or else the newest that may.
  std::optional<Moment> Locate(const LogPoint& point, const std::optional<Moment>& through = {}) const;
  // Whether WAL of a run other than `run` has reached a receiver, for some position from `first` to `last`.
  bool JoinsAnother(RunId run, Lsn first, Lsn last) const;

  struct Backup {
    Bytes archive;  // It begins with its number.
    Lsn start = 0;
    Moment end;
  };
  std::deque<Backup> backups;
  // Runs that no mirror can be expected to move to: a clone's, and those of the original that streamed beside
  // it and that its sender can no longer name.
  std::set<RunId> disowned;
  std::set<RunId> clones_runs;
  std::map<RunId, Intervals> arrived;  // The WAL that some receiver's spool has ever held.
  const FakePlant* clone = nullptr;

  // A fault has cost the plant its slot or its history, or the sender its place in the log. What that cost is
  // known only once the sender has a slot again.
  bool upset = false;
  // After a failover, a sender has seen the old primary take writes before it had shipped any of the new one.
  bool two_primaries = false;
  Lsn resumes_from = UINT64_MAX;  // What the sender knew to be both sent and durable when it last connected.
  // How far a run had cause to skip when it began. The plant may change again before its frames leave.
  std::map<RunId, Lsn> may_skip_to;
  Lsn slot_made_in = 0;  // The first segment that the slot kept.

 private:
  const FakePlant& plant_;
  std::vector<std::pair<Instant, Moment>> past_;
  std::vector<Moment> losses_;
  mutable std::map<std::pair<size_t, size_t>, Lsn> agree_to_;  // As far as has been compared.
};

}  // namespace pgdiode::sim
