#pragma once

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
  enum class Use { kSeed, kCompare, kCompareStaged };

  static constexpr Duration kTick = 50ms;
  static constexpr Duration kDescribeInterval = 100ms;

  static Result<std::unique_ptr<Lifecycle>> Open(const MirrorSettings& settings, Machine& machine,
                                                 std::unique_ptr<BootMemory> memory);

  DescribeRequest Question() const;
  // Call for each receiver, every kDescribeInterval, with its answer to a Question() that was put at `asked`.
  void Hear(size_t receiver, Instant asked, Result<Catalog> catalog);
  // These two wait for disks and for PostgreSQL, so that Tick() never does. Step() says how long to pause
  // after it, and SaveNotes() is due every kTick.
  Duration Step();
  void SaveNotes();

  struct Report {
    Health health;
    Outlook outlook;
    std::optional<Replica::Report> current;
    std::optional<Seeder::Progress> building;  // While there is no database, or a new one is wanted.
  };
  // Call every kTick.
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
  Result<Replica::Loan> Lend(Use use = Use::kCompare);

  const MirrorContext& context() const { return context_; }
  MirrorNotes notes() const;
  // Only a Reseed() can let another database take the place of this one.
  bool awaits_order() const { return awaits_order_; }
  // The database in service is open, but its replay has halted, as at a gap.
  bool stands_still() const { return stands_still_; }
  // It came from a sibling, and opens once its pages have been held against the plant's.
  bool awaits_comparison() const { return awaits_comparison_; }
  // The staged database came from a sibling and is live. The open one goes on serving until the staged one
  // has been compared too, so that the switch costs readers no wait. Call EndStagedComparison() whatever the
  // outcome.
  bool staged_awaits_comparison() const { return staged_awaits_comparison_; }
  void EndStagedComparison();
  // It is known to have no gap or fork ahead, which a new database would pass.
  bool follows() const { return follows_; }

 private:
  struct Running {
    std::unique_ptr<Replica> replica;
    Health health;
    Lsn reach = 0;           // Of the current one: how far the WAL at hand has led on from its own.
    bool continues = false;  // Of the staged one: it is proven to continue the current one.
    bool examined = false;   // Of the staged one: EndStagedComparison() has been called.

    std::optional<Health> HealthIfRunning() const { return replica ? std::optional(health) : std::nullopt; }
  };

  Lifecycle(const MirrorSettings& settings, Machine& machine, std::unique_ptr<BootMemory> memory,
            const MirrorNotes& notes);

  Result<> Advance();
  bool StepRepair();
  void NoteFirstBuild();
  // These three are called with `mutex_` held.
  void WantPastGap();
  void ReviewOrder(const Replica::Report& current, const Outlook& outlook, Instant now);
  bool MaySwitch() const { return staged_.continues || notes_.MayPass(ahead_); }
  Result<> Launch(const Path& directory, Running& place);
  Result<> Discard(const Path& directory);
  void Retire(Running& place);
  Result<> Switch(const Path& from, const Path& to);
  Result<> NoteReseeded(bool ordered);
  Result<> Patch();
  void LogHalt(const Health& health);

  const MirrorSettings settings_;
  Machine& machine_;
  const Instant started_;
  Sources sources_;
  Troubles troubles_;
  const MirrorContext context_;
  Records records_;
  Guarded<MirrorNotes> saved_notes_;  // Taken before `mutex_`.
  Guarded<RollFile> roll_file_;
  Path current_directory_;              // Only for Step().
  std::string halted_by_;               // Only for Tick(): the cause that the logbook last gave.
  std::atomic<bool> empty_ = false;     // No database was found on the disk.
  std::atomic<bool> given_up_ = false;  // The one in service has halted, and another is wanted.
  std::atomic<Lsn> closed_tip_ = 0;     // Of the one in service, until it has begun to admit readers.
  std::atomic<bool> stands_still_ = false;
  std::atomic<bool> follows_ = false;
  std::atomic<bool> patch_is_ready_ = false;
  std::atomic<bool> awaits_comparison_ = false;
  std::atomic<bool> staged_awaits_comparison_ = false;
  std::atomic<bool> awaits_order_ = false;

  mutable std::mutex mutex_;
  MirrorNotes notes_;
  bool replaceable_on_disk_;  // Until that is put right, a crash could get the database replaced.
  bool open_ = false;
  bool overruled_ = false;  // For a database that is yet to be started.
  bool at_gap_ = false;
  bool stopped_ = false;       // The status says that the database in service cannot go on.
  bool astray_ = false;        // As in Replica::Report. It is closed for that, so an order may pass anything.
  Leave ahead_ = Leave::kGap;  // What a database that does not continue that one could pass over.
  Leave shown_ = Leave::kGap;  // As much of that as its state tells an operator.
  Lsn gap_end_ = 0;            // Of the WAL that it is stopped for lack of, if any.
  bool fit_to_seed_ = false;
  bool fit_to_compare_ = false;
  std::optional<Error> obstacle_;  // That keeps a database from starting.
  std::optional<Patient> patient_;
  Running current_;
  Running staged_;

  // Only for Step().
  std::unique_ptr<Transfer> repair_;  // Of the database in service.
  int repairs_ = 0;                   // Since a database was last open.

  Seeder seeder_;
};

}  // namespace pgdiode
