#pragma once

#include "mirror/lifecycle.h"
#include "tests/sim/model_standby.h"
#include "tests/sim/receiver_host.h"

namespace pgdiode::sim {

class MirrorHost;
using Mirrors = std::vector<std::unique_ptr<MirrorHost>>;

// A Lifecycle, on a machine whose threads are tasks and whose PostgreSQL is a ModelStandby.
class MirrorHost final : public Host {
 public:
  MirrorHost(World& world, size_t index, const Receivers& receivers, const Mirrors& all);
  ~MirrorHost() override;

  // The database that serves readers, with what was said of it at the last tick.
  struct Serving : Replica::Report {
    Follower& follower;
    ModelStandby& model;
    const Truth& truth;

    // Whether `run` holds the WAL at `lsn`, and the branch may take it from there.
    bool CanUse(const RunSummary& run, Lsn lsn) const;
    // Whether it should go on in the run at `lsn` though nobody vouches for that.
    bool Owns(RunId run, Lsn lsn) const;
  };
  const Serving* current() const { return serving_ ? &*serving_ : nullptr; }
  // What a reader would see now, unless the mirror is closed.
  std::optional<Moment> Visible() const;
  // Whether its status says `live`.
  bool live() const { return Visible() && current()->health.state == State::kLive; }
  bool reseeding() const { return lifecycle_ && lifecycle_->notes().order; }
  // Null while it is down.
  Lifecycle* lifecycle() const { return lifecycle_.get(); }

  std::function<void()> SnapshotDisk() override;
  void Rot(uint64_t bits) override;
  // Whether a file that names a pgdata's history holds a flipped bit now.
  bool OriginRotten() { return Rotten("/pgdiode."); }

  // Called after each step, and after each time that it has judged its state.
  std::function<void()> on_step;
  std::function<void()> on_tick;

 private:
  class Model;
  using FileContent = std::pair<std::string, std::string>;

  Result<> Boot() override;
  void Halt() override;
  void AfterStep() override { on_step(); }
  void LoseUnsynced() override;

  void Tick();
  bool Reaches(const MirrorHost& other) const;
  std::set<FileContent> Identities();
  bool Rotten(const std::string& part);

  const Receivers& receivers_;
  const Mirrors& all_;
  std::vector<MirrorHost*> siblings_;
  ModelQueue queue_;
  MemoryDisk memory_;
  std::map<Path, Database> databases_;  // By their pgdata.
  std::set<FileContent> rotten_;
  Replica* for_readers_ = nullptr;
  std::optional<Serving> serving_;
  std::string logged_;
  const std::unique_ptr<Model> machine_;
  std::unique_ptr<Lifecycle> lifecycle_;
  std::optional<Tasks> tasks_;
};

}  // namespace pgdiode::sim
