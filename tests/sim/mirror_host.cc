#include "tests/sim/mirror_host.h"

#include "mirror/pull.h"
#include "tests/sim/model_transfers.h"

namespace pgdiode::sim {
namespace {

struct TaskGroup final : Activity {
  TaskGroup(Scheduler& scheduler, Process& process) : tasks(scheduler, process) {}
  ~TaskGroup() override { on_end(); }

  Tasks tasks;
  std::function<void()> on_end = [] {};
};

}  // namespace

class MirrorHost::Model final : public Machine {
 public:
  explicit Model(MirrorHost& host) : host_(host), world_(host.world()) {}

  Instant now() const override { return world_.now(); }
  WallTime wall() const override { return host_.wall(); }
  Disk& disk() override { return host_.disk(); }

  void Log(const std::string& event, const std::string& text, bool /*lasting*/) override {
    if (event == "discard" && !host_.Rotten(text.substr(0, text.find(' ')) + "/"))
      world_.Violation("a sound database was given up: {}", text);
    host_.disk_losses += event == "discard";
    world_.rare[Rare::kReseeded] += event == "reseed" && host_.reseeding();
  }

  Lsn RestartPoint(const Path& pgdata) override { return host_.databases_.at(pgdata).restart_point; }
  Lsn EndOfStandby(const Path& pgdata) override { return host_.databases_.at(pgdata).given; }

  Result<std::unique_ptr<Standby>> StartStandby(const Path& pgdata, const Branch& branch, WalFeed& feed,
                                                bool for_readers) override {
    Database& database = host_.databases_.at(pgdata);
    if (const Lsn tip = branch.tip.point.lsn; tip < database.end() && !host_.disk_misreads)
      world_.Violation("the standby holds WAL that the branch has forgotten: from {}", FormatLsn(tip));
    return std::make_unique<ModelStandby>(world_, host_.process(), database, feed,
                                          for_readers ? &host_.queue_ : nullptr);
  }

  Result<std::unique_ptr<Activity>> Attend(Replica& replica) override {
    auto group = std::make_unique<TaskGroup>(world_.scheduler, host_.process());
    group->tasks.Every(1s, [&replica] { replica.Maintain(); });
    if (replica.for_readers()) {
      host_.for_readers_ = &replica;
      group->on_end = [this] {
        host_.for_readers_ = nullptr;
        host_.serving_.reset();
      };
    }
    return group;
  }

  std::unique_ptr<Activity> StartPulls(FrameSink& sink) override {
    auto group = std::make_unique<TaskGroup>(world_.scheduler, host_.process());
    for (size_t index = 0; index < host_.receivers_.size(); ++index)
      group->tasks.Start(Puller(index, sink), host_.receivers_[index].get());
    return group;
  }

  std::unique_ptr<Transfer> UnpackCopy(CopyFetcher& fetcher, const Path& directory) override {
    return sim::UnpackCopy(SiteAt(directory), fetcher);
  }

  std::unique_ptr<Transfer> Assemble(const Workshop& workshop, CopyFetcher& fetcher) override {
    return sim::Assemble({world_, host_.process(), disk(), {}, unbuilt_}, workshop, fetcher);
  }

  // A simulated plant is far too small to be patched.
  std::unique_ptr<PatchCheck> CheckPatch(const Workshop& /*workshop*/, CopyFetcher& /*fetcher*/,
                                         const Patient& /*patient*/) override {
    CHECK(false);
    return nullptr;
  }

  std::unique_ptr<Transfer> Finish(const Workshop& workshop, const Path& directory) override {
    return FinishAssembly(SiteAt(directory), workshop);
  }

  uint64_t FreeBytes() override { return world_.plan.mirror_free_bytes; }
  uint64_t DiskId() override { return 0; }
  uint64_t SizeOf(const Path& /*pgdata*/) override { return world_.plan.copy_bytes; }

  std::unique_ptr<Transfer> CopySibling(size_t sibling, const Workshop& workshop,
                                        const Path& directory) override {
    MirrorHost& other = *host_.siblings_[sibling];
    return sim::CopySibling(SiteAt(directory), workshop, other.name(),
                            [this, &other] { return Borrow(other, Lifecycle::Use::kSeed); });
  }

  std::unique_ptr<Transfer> Repair(Replica& replica) override {
    return RepairFromSibling(SiteAt(replica.directory()), replica,
                             [this] { return Borrow(*host_.siblings_.front(), Lifecycle::Use::kRepair); });
  }

  Result<Replica::Loan> Borrow(MirrorHost& other, Lifecycle::Use use) const {
    if (!host_.Reaches(other)) return Fail("no answer");
    return other.lifecycle_->Lend(use);
  }

  Scheduler::Step Watcher(size_t index) {
    return [this, index, client = ClientOf(index), asked = std::optional<Instant>()]() mutable {
      if (!asked) asked = now();
      auto catalog = client.Describe(host_.lifecycle_->Question());
      if (!catalog) return client.due();
      host_.lifecycle_->Hear(index, *std::exchange(asked, std::nullopt), std::move(*catalog));
      return now() + Lifecycle::kDescribeInterval;
    };
  }

 private:
  Database unbuilt_;

  Client ClientOf(size_t receiver) { return {world_, host_, *host_.receivers_[receiver]}; }
  BuildingSite SiteAt(const Path& directory) {
    return {world_, host_.process(), disk(), directory, host_.databases_[PgdataOf(directory)]};
  }

  // Wakes the sink, as a topic, after each reply with frames.
  Scheduler::Step Puller(size_t index, FrameSink& sink) {
    return [this, &sink, client = ClientOf(index), pull = Pull(host_.lifecycle_->context(), index, sink),
            request = std::optional<FetchRequest>(), resume_at = Instant()]() mutable {
      if (now() < resume_at) return resume_at;
      if (!request) request = pull.Next();
      if (request) {
        const auto frames = client.Fetch(*request);
        if (!frames) return client.due();
        const bool waiting = request->waiting_until != 0;
        pull.Take(*std::exchange(request, std::nullopt), *frames);
        if (*frames && (waiting || !(*frames)->empty())) world_.scheduler.Wake(dynamic_cast<void*>(&sink));
      }
      return resume_at = now() + pull.pause();
    };
  }

  MirrorHost& host_;
  World& world_;
};

MirrorHost::MirrorHost(World& world, size_t index, const Receivers& receivers, const Mirrors& all)
    : Host(world, fmt::format("mirror-{}", index + 1)),
      receivers_(receivers),
      all_(all),
      queue_(world, index),
      machine_(std::make_unique<Model>(*this)) {}

MirrorHost::~MirrorHost() = default;

Result<> MirrorHost::Boot() {
  MirrorSettings settings{.name = name(),
                          .data_dir = kDataDir,
                          .verifier = world().verifier,
                          .max_skew = World::kMaxSkew,
                          // The model's logs are short.
                          .quick_replay = uint64_t{4} * world().plan.layout.segment_bytes};
  settings.skips_gaps = world().plan.skips_gaps;
  for (const auto& receiver : receivers_) settings.receivers.push_back(receiver->name());
  siblings_.clear();
  queue_.siblings.clear();
  for (const auto& mirror : all_) {
    if (mirror.get() == this || !world().plan.siblings) continue;
    siblings_.push_back(mirror.get());
    queue_.siblings.push_back({&mirror->queue_, [this, &other = *mirror] { return Reaches(other); }});
    settings.siblings.push_back(mirror->name());
  }
  TRY(memory_.MakeDirectories("/memory"));
  lifecycle_ = TRY(Lifecycle::Open(settings, *machine_, TRY(BootMemory::Open(memory_, "/memory/shown"))));
  Tasks& tasks = tasks_.emplace(world().scheduler, process());
  for (size_t index = 0; index < receivers_.size(); ++index) tasks.Start(machine_->Watcher(index));
  tasks.Start([this] { return now() + lifecycle_->Step(); });
  tasks.Every(Lifecycle::kTick, [this] { Tick(); });
  tasks.Every(Lifecycle::kTick, [this] { lifecycle_->SaveNotes(); });
  return {};
}

void MirrorHost::Halt() {
  tasks_.reset();
  lifecycle_.reset();
}

void MirrorHost::LoseUnsynced() {
  Host::LoseUnsynced();
  memory_.Restore({});
  // The checks still know all that it was given.
  for (auto& [pgdata, database] : databases_)
    world().rare[Rare::kUnsyncedWalLost] += std::exchange(database.given, database.synced) > database.synced;
}

std::function<void()> MirrorHost::SnapshotDisk() {
  return [this, restore = Host::SnapshotDisk(), databases = databases_] {
    restore();
    databases_ = databases;
  };
}

// The files that say which history a database is of, as they are on the disk, whatever ails it.
std::set<MirrorHost::FileContent> MirrorHost::Identities() {
  MemoryDisk sound;
  sound.Restore(disk().Snapshot());
  std::set<FileContent> files;
  for (const auto& [pgdata, database] : databases_) {
    for (const Path& path :
         {pgdata / "pgdiode.origin", pgdata / "pgdiode.history", pgdata.parent_path() / "branch"}) {
      if (const auto content = sound.ReadFile(path)) files.emplace(path, *content);
    }
  }
  return files;
}

void MirrorHost::Rot(uint64_t bits) {
  const std::set<FileContent> before = Identities();
  Host::Rot(bits);
  std::ranges::set_difference(Identities(), before, std::inserter(rotten_, rotten_.end()));
}

bool MirrorHost::Rotten(const std::string& part) {
  return std::ranges::any_of(Identities(), [&](const FileContent& file) {
    return file.first.find(part) != std::string::npos && rotten_.contains(file);
  });
}

std::optional<Moment> MirrorHost::Visible() const {
  if (!serving_ || !serving_->model.Status().open) return std::nullopt;
  return serving_->model.replayed();
}

bool MirrorHost::Reaches(const MirrorHost& other) const {
  return other.up() && !other.paused() && now() >= std::max(isolated_until, other.isolated_until);
}

void MirrorHost::Tick() {
  Lifecycle::Report report = lifecycle_->Tick();
  queue_.Poll(report.phase());
  if (report.current) {
    serving_.emplace(Serving{std::move(*report.current), for_readers_->follower(),
                             dynamic_cast<ModelStandby&>(for_readers_->standby()), world().truth});
  }
  if (spdlog::should_log(spdlog::level::info)) {
    const std::string state = fmt::format(
        "{}, {}. {}{}", StateName(report.health.state),
        Visible()  ? "open"
        : serving_ ? serving_->closed_because
                   : "empty",
        report.health.reason, serving_ && report.building ? " Meanwhile: " + report.building->doing : "");
    if (std::exchange(logged_, state) != state)
      spdlog::info("at {}: {}", FormatLsn(serving_ ? serving_->log.tip.point.lsn : 0), state);
  }
  world().rare[Rare::kCopyAbandoned] += report.building && lifecycle_->context().troubles.Text().find(
                                                               "no longer be completed") != std::string::npos;
  on_tick();
}

bool MirrorHost::Serving::CanUse(const RunSummary& run, Lsn lsn) const {
  if (run.facts.is_copy || (run.run != log.run && truth.disowned.contains(run.run)) || !Holds(run.held, lsn))
    return false;
  if (log.pinned || lsn < log.tip.point.lsn) return run.run == follower.branch().LegAt(lsn)->first;
  return log.CanUse(run.run);
}

// A run that was taken on proof may be left where the proof ends. That can only be where another run goes on.
bool MirrorHost::Serving::Owns(RunId run, Lsn lsn) const {
  const bool stops = log.proven.contains(run) && log.proven.at(run) <= lsn;
  return run == log.run && !(stops && truth.JoinsAnother(run, log.proven.at(run), lsn));
}

}  // namespace pgdiode::sim
