#pragma once

#include "mirror/record_clock.h"
#include "mirror/succession.h"
#include "mirror_node/replica.h"
#include "mirror_node/seeder.h"

namespace pgdiode {

// Builds, runs and replaces a mirror's databases, as mirror/succession.h decides. A thread of its own waits
// for disks and for PostgreSQL, so that Tick() never does. Thread-safe.
class Databases {
 public:
  static Result<std::unique_ptr<Databases>> Start(const MirrorContext& context);

  struct Report {
    std::optional<Replica::Report> current;
    std::optional<Replica::Report> staged;
    std::optional<Seeder::Progress> building;  // While there is no database, or a new one is wanted.
  };
  // Call often, from one thread.
  Report Tick(const Outlook& outlook, Instant now);

  // The most that readers can have seen.
  std::optional<Shown> shown() const { return shared_.Get().shown; }

  void Reseed();
  void OverruleOpening();
  Result<> SeedSibling(Channel& channel, const std::stop_token& stop);

 private:
  struct Running {
    std::shared_ptr<Replica> replica;
    Health health;
    std::stop_source retired;  // Ends the copies that siblings are taking of it.

    std::optional<Health> HealthIfRunning() const { return replica ? std::optional(health) : std::nullopt; }
  };
  struct Shared {
    MirrorNotes notes;
    Running current;
    Running staged;
    bool untried_on_disk = false;  // Until that is put right, a crash could get the database replaced.
    bool open = false;
    std::optional<Shown> shown;
    RecordClock clock;
    std::optional<Error> obstacle;  // That keeps a database from starting.

    bool WantsAnother() const { return notes.WantAnother(current.health); }
  };

  explicit Databases(const MirrorContext& context) : context_(context), seeder_(context) {}

  Result<> CheckPostgres() const;
  Result<std::map<uint64_t, Path>> List() const;
  Path Directory(uint64_t number) const;
  Result<> SaveNotes();
  Result<> Step(const std::stop_token& stop);
  Result<> Launch(const Path& directory, Running Shared::*place);
  void Retire(Running Shared::*place, const std::function<bool(const Shared&)>& only_if = {});
  Result<> GiveUpStaged(const Path& directory);
  Result<> Switch(const Path& from, const Path& to);

  const MirrorContext context_;
  Seeder seeder_;
  Path current_directory_;  // Only for Step().
  Guarded<Shared> shared_;
  Guarded<MirrorNotes> saved_notes_;
  Threads threads_;
};

}  // namespace pgdiode
