#pragma once

#include "instance/presence.h"
#include "link/plants/roll_file.h"
#include "mirror/replica.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"

namespace pgdiode {

// The logic of `pgdiode mirror`, with no sockets, clocks, threads or PostgreSQL of its own. It builds, runs
// and replaces the mirror's databases, as mirror/succession.h decides. Thread-safe, but each of the calls
// that are made again and again is for one thread.
class Lifecycle {
 public:
  enum class Use { kSeed, kRepair, kCompare, kCompareStaged };

  static constexpr Duration kTick = 50ms;
  static constexpr Duration kDescribeInterval = 100ms;

  static Result<std::unique_ptr<Lifecycle>> Open(const MirrorSettings& settings, Machine& machine,
                                                 std::unique_ptr<BootMemory> memory);

  DescribeRequest Question() const;
  // Call for each receiver, with a catalog that it made after `asked` in answer to a Question(). That is due
  // every kDescribeInterval, or at rest with each beacon. Returns whether the plant's latest beacon is new.
  bool Hear(size_t receiver, Instant asked, Result<Catalog> catalog);
  // These two wait for disks and for PostgreSQL, so that Tick() never does. Step() says how long to pause
  // after it. SaveNotes() is due after a Tick() that has changed them, and again if it returns false.
  Duration Step();
  bool SaveNotes();

  struct Report {
    Health health;
    Outlook outlook;
    std::optional<Replica::Report> current;
    std::optional<Seeder::Progress> building;  // While there is no database, or a new one is wanted.
    // For some time it has been live and open, with nothing to build, replace or compare.
    bool at_rest = false;
    // Before then, the passing of time cannot change its state.
    Instant next_tick;

    // What siblings are told in place of Presence::kServing. The Supervisor does not know of a halt at a gap
    // or a fork, and a frozen standby can hold it up.
    Presence::Phase phase() const {
      if (health.state == State::kHalted) return Presence::kOut;
      return current && current->standby.open ? Presence::kServing : Presence::kReturning;
    }
  };
  // Call at Report::next_tick, and within kTick of a new beacon, new frames, a change in the standby or a
  // command. A call that is missed cannot leave it live, since the state that SQL shows has an expiry.
  Report Tick();

  // Has another database built, which takes this one's place only if it continues its history.
  void Rebuild();
  // An operator's commands. A reseed may also pass over what has stopped the mirror by now, but nothing that
  // comes later. One that is ordered at a gap ends once the mirror has the WAL that was named.
  void Reseed();
  // For one that comes over the channel, which must not be able to replace a sound database or a fork's.
  Result<bool> ReseedIfAtGap();
  // The old database stays, unless the new one is already taking its place.
  void CancelReseed();
  void Overrule();
  // Once this succeeds, a reseed that has been ordered or cancelled stays so across a restart.
  Result<> WriteNotes();

  // The database in service, for a sibling to copy or for its pages to be compared. Or the staged one.
  // One that is lent for a repair may be halted or damaged, so the borrower must judge each page.
  Result<Replica::Loan> Lend(Use use = Use::kCompare);

  const MirrorContext& context() const { return context_; }
  MirrorNotes notes() const;
  // Only a Reseed() can let another database take the place of this one.
  bool awaits_order() const;
  // Of the database in service.
  struct Condition {
    bool stands_still = false;       // It is open, but its replay has halted, as at a gap.
    bool awaits_comparison = false;  // It came from a sibling, and opens once compared with the plant's copy.
    bool follows = false;  // It is known to have no gap or fork ahead, which a new database would pass.
  };
  Condition condition() const;
  // The staged database came from a sibling and is live. The open one goes on serving until the staged one
  // has been compared too, so that the switch costs readers no wait. Call EndStagedComparison() whatever the
  // outcome.
  bool staged_awaits_comparison() const;
  void EndStagedComparison();

 private:
  // All that is known of a database ends with its run.
  struct Running {
    std::unique_ptr<Replica> replica;
    Replica::Report report;  // Of the last Tick().
    Instant lost_since;      // When `report.log.lost` last changed.

    // From where WAL must wait on this mirror for it, given the end of what waits already.
    std::optional<Lsn> WalToStore(const Outlook& outlook, Lsn waiting_end) const;

    std::optional<Health> HealthIfRunning() const {
      return replica ? std::optional(report.health) : std::nullopt;
    }
  };
  struct Current : Running {
    Lsn reach = 0;                               // How far the WAL at hand has led on from its own.
    Discontinuity ahead = Discontinuity::kFork;  // The worst that a new database could pass over.
    bool follows = false;
    std::optional<Patient> patient;
    bool outdated = false;      // A gap has kept it from what readers have seen, so it cannot open.
    Lsn shown_reach = 0;        // How far the receivers' WAL has led on from what they saw.
    bool passed_over = false;   // A new database that could not be proven to have that was given up.
    bool unproven = false;      // As in StandbyStatus, once a new database has been ordered for that.
    std::set<RunId> abandoned;  // Runs that contradict it, but that the plant has left.
  };
  struct Staged : Running {
    bool continues = false;  // It is proven to continue the current one.
    bool compared = false;   // EndStagedComparison() has been called.
  };
  // Of the database in service. It must end before that does.
  struct Repair {
    std::unique_ptr<Transfer> transfer;
    std::optional<Instant> failed_at;
    Instant log_at;  // No failure is logged until then.
  };

  Lifecycle(const MirrorSettings& settings, Machine& machine, std::unique_ptr<BootMemory> memory,
            const MirrorNotes& notes);

  Result<> Advance();
  bool StepRepair(const MirrorNotes& notes, const std::optional<Health>& current);
  void NoteFirstBuild();
  Result<> TendWaitingWal();
  // These are called with `mutex_` held.
  void WantPastGap(bool unasked = false);
  void TickDatabase(Running& running, const Outlook& outlook, Instant now);
  void ForgetAbandonedRuns(const Outlook& outlook, Instant now);
  void ReviewCurrent(const Outlook& outlook, Instant now);
  void ReviewUnaskedOrder(const Outlook& outlook);
  void ReviewService(const Outlook& outlook);
  void ReviewOrder(const Outlook& outlook);
  Seeder::Progress Building() const;
  void PlanRest(Report& report, Instant now);
  bool MaySwitch() const { return staged_.continues || notes_.MayPass(current_.ahead); }
  bool WantsAnother() const { return current_.replica && notes_.WantAnother(current_.report.health); }
  bool HasGivenUp() const { return WantsAnother() && current_.report.health.state == State::kHalted; }
  bool HasTurn() const;
  bool AwaitsOrder() const;
  bool StagedAwaitsComparison() const;

  Result<> Launch(const Path& directory, Running& place);
  Result<> Discard(const Path& directory);
  void Retire(std::derived_from<Running> auto& place);
  Result<> Switch(const Path& from, const Path& to);
  Result<> NoteReseeded(bool ordered);
  Result<> Patch();
  void LogHalt(const Health& health);

  const MirrorSettings settings_;
  Machine& machine_;
  const Instant started_;
  Sources sources_;
  Troubles troubles_;
  WaitingWal waiting_wal_;
  const MirrorContext context_;
  Records records_;
  Guarded<MirrorNotes> saved_notes_;  // Taken before `mutex_`.
  Guarded<RollFile> roll_file_;
  Path current_directory_;           // Only for Step().
  std::string halted_by_;            // Only for Tick(): the cause that the logbook last gave.
  Instant receiver_silent_at_;       // Only for Tick().
  Instant stirred_at_;               // Only for Tick().
  std::vector<RunId> runs_;          // Only for Tick(): those that the receivers held.
  std::atomic<bool> empty_ = false;  // No database was found on the disk.
  std::atomic<bool> patch_is_ready_ = false;

  mutable std::mutex mutex_;
  MirrorNotes notes_;
  bool replaceable_on_disk_;       // Until that is put right, a crash could get the database replaced.
  bool overruled_ = false;         // For a database that is yet to be started.
  std::optional<Error> obstacle_;  // That keeps a database from starting.
  Current current_;
  Staged staged_;

  // Only for Step().
  std::unique_ptr<Activity> collecting_;  // For `waiting_wal_`.
  Instant settled_at_ = Instant::max();   // Since when no database has had a use for that.
  Repair repair_;
  int repairs_ = 0;  // That have succeeded since a database was last open.

  Seeder seeder_;
};

}  // namespace pgdiode
