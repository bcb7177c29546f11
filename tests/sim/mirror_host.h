#pragma once

#include "mirror/record_clock.h"
#include "mirror/succession.h"
#include "tests/sim/mirror_parts.h"

namespace pgdiode::sim {

class MirrorHost;
using Mirrors = std::vector<std::unique_ptr<MirrorHost>>;

// The mirror's logic, run as src/mirror_node runs it, with ModelStandby for PostgreSQL.
class MirrorHost final : public Host {
 public:
  MirrorHost(World& world, size_t index, const Receivers& receivers, const Mirrors& all);

  // The database that serves readers, if any.
  Replica* current() const { return running_ ? running_->current.get() : nullptr; }
  // What a reader would see now, unless the mirror is closed.
  std::optional<Moment> Visible() const;
  // Whether its status says `live`.
  bool live() const { return Visible() && current()->health.state == State::kLive; }
  bool reseeding() const { return running_ && running_->notes.reseeding; }
  Outlook outlook() const { return running_->sources.outlook(now()); }

  // The operator's commands.
  void Reseed();
  void Overrule();

  std::function<void()> SnapshotDisk() override;

  // Called after each step, and after each time that it has judged its state.
  std::function<void()> on_step;
  std::function<void()> on_tick;

 private:
  struct Running {
    Running(MirrorHost& host, const MirrorNotes& saved);

    Sources sources;
    MirrorContext context;
    Seeder seeder;
    MirrorNotes notes;
    MirrorNotes saved_notes;
    bool untried_on_disk;  // A write that failed may have reached it.
    std::unique_ptr<Replica> current;
    uint64_t current_number = 0;
    std::unique_ptr<Replica> staged;
    std::optional<Shown> shown;
    RecordClock clock;
    bool building = false;

    Tasks tasks;
  };

  Result<> Boot() override;
  void Halt() override { running_.reset(); }
  void AfterStep() override { on_step(); }
  void LoseUnsynced() override;

  std::vector<Seeder::Sibling> Siblings() const;
  Scheduler::Step Watcher(size_t index);
  Result<> SaveNotes();
  Result<> Manage();
  Result<> Build(uint64_t number, bool must_lead_on);
  Result<> Launch(uint64_t number, bool for_readers);
  Result<> Discard(uint64_t number);
  Result<> Remove(uint64_t number);
  Result<> Promote(uint64_t old_number, uint64_t new_number);
  void Tick();

  const Receivers& receivers_;
  const Mirrors& all_;
  std::map<uint64_t, Database> databases_;  // By the number of their directory.
  std::unique_ptr<Running> running_;
};

}  // namespace pgdiode::sim
