#include "tests/sim/mirror_host.h"

namespace pgdiode::sim {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kDescribeInterval = 100ms;
constexpr Duration kSlowAnswer = 1s;
constexpr Duration kShunAfterHalt = 1min;

Path DirectoryOf(uint64_t number) { return DatabaseDirectory(Host::kDataDir, number); }

}  // namespace

MirrorHost::MirrorHost(World& world, size_t index, const Receivers& receivers, const Mirrors& all)
    : Host(world, fmt::format("mirror-{}", index + 1)), receivers_(receivers), all_(all) {}

MirrorHost::Running::Running(MirrorHost& host, const MirrorNotes& saved)
    : sources(std::vector<std::string>(host.receivers_.size(), "receiver"), host.world().verifier,
              World::kMaxSkew),
      context{host.world(), host, host.process(), host.receivers_, sources},
      seeder(context, host.Siblings()),
      notes(saved),
      saved_notes(saved),
      untried_on_disk(saved.untried),
      tasks(host.world().scheduler, host.process()) {}

std::vector<Seeder::Sibling> MirrorHost::Siblings() const {
  std::vector<Seeder::Sibling> siblings;
  for (const auto& mirror : all_) {
    if (mirror.get() == this || !world().plan.siblings) continue;
    siblings.emplace_back([this, &other = *mirror] {
      const bool answers = !other.paused() && now() >= std::max(isolated_until, other.isolated_until);
      return answers && other.Visible() && other.current()->health.state != State::kHalted ? other.current()
                                                                                           : nullptr;
    });
  }
  return siblings;
}

Result<> MirrorHost::Boot() {
  running_ = std::make_unique<Running>(*this, TRY(MirrorNotes::Load(disk(), kDataDir)));
  Tasks& tasks = running_->tasks;
  for (size_t index = 0; index < receivers_.size(); ++index) tasks.Start(Watcher(index));
  tasks.Start([this] {
    const Result<> managed = Manage();
    if (!managed) spdlog::warn("database: {}", managed.error().Text());
    return now() + (managed ? kTick : 1s);
  });
  tasks.Every(kTick, [this] { Tick(); });
  tasks.Every(kTick, [this] { std::ignore = SaveNotes(); });
  return {};
}

Scheduler::Step MirrorHost::Watcher(size_t index) {
  return [this, index, client = Client(world(), *this, *receivers_[index]), asked = std::optional<Instant>(),
          request = DescribeRequest()]() mutable {
    if (!asked) {
      asked = now();
      request = {name(), running_->shown};
    }
    auto catalog = client.Describe(request);
    if (!catalog) return client.due();
    if (*catalog) {
      if (now() - *asked > kSlowAnswer) (*catalog)->beacon.clear();
      running_->sources.Note(index, std::move(**catalog), *asked, wall());
    } else {
      running_->sources.NoteFailure(index, catalog->error());
    }
    asked.reset();
    return now() + kDescribeInterval;
  };
}

Result<> MirrorHost::SaveNotes() {
  const MirrorNotes& notes = running_->notes;
  running_->untried_on_disk |= notes.untried;
  if (notes == running_->saved_notes && running_->untried_on_disk == notes.untried) return {};
  TRY(notes.Save(disk(), kDataDir));
  running_->saved_notes = notes;
  running_->untried_on_disk = notes.untried;
  return {};
}

void MirrorHost::LoseUnsynced() {
  Host::LoseUnsynced();
  for (auto& [number, database] : databases_) database.wal.resize(database.synced);
}

std::function<void()> MirrorHost::SnapshotDisk() {
  return [this, restore = Host::SnapshotDisk(), databases = databases_] {
    restore();
    databases_ = databases;
  };
}

std::optional<Moment> MirrorHost::Visible() const {
  if (!current() || !current()->standby.status().open) return std::nullopt;
  return current()->standby.replayed();
}

void MirrorHost::Reseed() {
  running_->notes.reseeding = true;
  std::ignore = SaveNotes();
}

void MirrorHost::Overrule() {
  Replica& replica = *running_->current;
  if (replica.opening) replica.opening->Overrule();
  replica.overruled = !replica.standby.status().open;
  replica.admitted_start = 0;
}

Result<> MirrorHost::Build(uint64_t number, bool must_lead_on) {
  running_->building = true;
  auto seed = running_->seeder.Step(must_lead_on);
  if (!seed) return {};
  running_->building = false;
  TRY(disk().Remove(DirectoryOf(number)));
  TRY(disk().MakeDirectories(DirectoryOf(number)));
  databases_[number] = std::move(seed->database);
  if (seed->frames.empty()) return Follower::Create(disk(), DirectoryOf(number), seed->branch);
  return Follower::Create(disk(), DirectoryOf(number), seed->branch, world().verifier,
                          [&] { return std::exchange(seed->frames, {}); });
}

Result<> MirrorHost::Launch(uint64_t number, bool for_readers) {
  std::optional<Opening> opening;
  if (for_readers)
    opening.emplace(now(), wall(), World::kMaxSkew, running_->notes.reseeded_at, running_->notes.untried);
  auto follower = TRY(Follower::Open(disk(), DirectoryOf(number), world().verifier));
  if (!follower) {
    disk_losses += Follower::Exists(disk(), DirectoryOf(number));  // It has rotted.
    return Remove(number);
  }
  if (const Lsn tip = follower->view().tip.point.lsn; tip < databases_.at(number).end() && !disk_misreads) {
    world().Violation("the standby holds WAL that the branch has forgotten: from {}", FormatLsn(tip));
  }
  if (!TRY(follower->Adopt(DirectoryOf(number), [&](Lsn) { return databases_.at(number).end(); }))) {
    world().Violation("a database was not recognised as its branch's own");
    return Remove(number);
  }
  if (for_readers) running_->current_number = number;
  (for_readers ? running_->current : running_->staged) =
      std::make_unique<Replica>(running_->context, std::move(follower), databases_.at(number), opening);
  return {};
}

Result<> MirrorHost::Discard(uint64_t number) {
  TRY(Follower::Destroy(disk(), DirectoryOf(number)));
  return Remove(number);
}

Result<> MirrorHost::Remove(uint64_t number) {
  TRY(disk().Remove(DirectoryOf(number)));
  databases_.erase(number);
  return {};
}

Result<> MirrorHost::Promote(uint64_t old_number, uint64_t new_number) {
  spdlog::info("the new database is live, and replaces the old one");
  Running& run = *running_;
  run.staged.reset();
  run.current.reset();
  world().rare[Rare::kReseeded] += run.notes.reseeding;
  if (run.notes.reseeding) run.notes.reseeded_at = run.clock.Next(wall());
  run.shown.reset();
  TRY(SaveNotes());
  TRY(Follower::Destroy(disk(), DirectoryOf(old_number)));
  run.notes.reseeding = false;
  TRY(SaveNotes());
  return Launch(new_number, true);
}

Result<> MirrorHost::Manage() {
  Running& run = *running_;
  const auto health = [](const auto& replica) {
    return replica ? std::optional(replica->health) : std::nullopt;
  };
  const auto oldest = databases_.begin();
  const auto newest = databases_.rbegin();
  const bool switched = databases_.size() > 1 && newest->first == run.current_number;
  switch (NextInSuccession(run.notes, databases_.size(), switched, health(run.current), health(run.staged))) {
    case Succession::kWait:
      break;
    case Succession::kBuildFirst:
      run.notes = {.untried = true, .reseeded_at = run.notes.reseeded_at};
      return Build(1, false);
    case Succession::kLaunchCurrent:
      return Launch(Follower::Exists(disk(), DirectoryOf(oldest->first)) ? oldest->first : newest->first,
                    true);
    case Succession::kBuildAnother:
      if (!run.notes.reseeding && !run.building) run.seeder.Shun(kShunAfterHalt);
      return Build(oldest->first + 1, true);
    case Succession::kLaunchStaged:
      return Launch(newest->first, false);
    case Succession::kRejectStaged:
      spdlog::warn("a new database was given up: {}", run.staged->health.reason);
      run.seeder.Shun(kShunAfterHalt);
      [[fallthrough]];
    case Succession::kCancelStaged:
      run.staged.reset();
      return Discard(newest->first);
    case Succession::kSwitch:
      return Promote(oldest->first, newest->first);
    case Succession::kRemoveReplaced:
      return Remove(oldest->first);
  }
  // A real build runs to its end once it has begun.
  return run.building && databases_.size() == 1 ? Build(oldest->first + 1, true) : Result<>();
}

void MirrorHost::Tick() {
  Running& run = *running_;
  const Outlook seen = outlook();
  run.clock.Hear(run.notes.reseeded_at);
  run.clock.Hear(seen.catalog);
  if (run.staged) run.staged->Tick(seen, now(), false);
  if (run.current) run.current->Tick(seen, now(), !run.notes.untried && !run.untried_on_disk);
  if (run.current && !run.current->obstacle) {
    run.notes.untried = false;
    run.shown = run.current->log.ShownAt(run.clock.Next(wall()));
  }
  on_tick();
}

}  // namespace pgdiode::sim
