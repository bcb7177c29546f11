#include "mirror_node/databases.h"

#include <charconv>

#include "standby/programs.h"

namespace pgdiode {
namespace {

constexpr Duration kStepInterval = 50ms;

// Without its branch, a directory is no database, however much of the rest a crash leaves behind.
Result<> Discard(const Path& directory) {
  TRY(Follower::Destroy(RealDisk(), directory));
  return RealDisk().Remove(directory);
}

}  // namespace

Result<std::unique_ptr<Databases>> Databases::Start(const MirrorContext& context) {
  std::unique_ptr<Databases> databases(new Databases(context));
  Databases* self = databases.get();
  TRY(self->CheckPostgres());
  const MirrorNotes notes = TRY(MirrorNotes::Load(RealDisk(), context.config.data_dir));
  self->saved_notes_.Set(notes);
  self->shared_.Set({.notes = notes, .untried_on_disk = notes.untried});
  self->threads_.Start("manage", [self](const std::stop_token& stop) {
    for (Duration pause{}; Sleep(pause, stop);) {
      const auto stepped = self->Step(stop);
      self->shared_.With(
          [&](Shared& shared) { shared.obstacle = stepped ? std::nullopt : std::optional(stepped.error()); });
      pause = self->context_.troubles.Note("database", stepped) ? kStepInterval : 1s;
    }
  });
  self->threads_.Every("notes", kStepInterval,
                       [self] { self->context_.troubles.Note("notes", self->SaveNotes()); });
  return databases;
}

// Mistakes that would otherwise show only once a base copy had come.
Result<> Databases::CheckPostgres() const {
  const StandbyConfig& standby = context_.config.standby;
  TRY(CheckBinDir(standby.bin_dir));
  // The port may still be held by the standby of a mirror that was killed, which the new one will end.
  for (const auto& database : TRY(List())) {
    if (RealDisk().Exists(database.second / "pgdata" / "postmaster.pid")) return {};
  }
  for (const Instant deadline = Now() + 10s;; Sleep(100ms, {})) {
    const auto free = Listen({standby.host, standby.port});
    if (free) return {};
    if (Now() > deadline)
      return Fail(free.error().message, "set postgres.listen to an address of this machine, and a free port");
  }
}

Path Databases::Directory(uint64_t number) const {
  return DatabaseDirectory(context_.config.data_dir, number);
}

Result<std::map<uint64_t, Path>> Databases::List() const {
  std::map<uint64_t, Path> numbered;
  for (const std::string& name : TRY(RealDisk().List(context_.config.data_dir))) {
    uint64_t number = 0;
    if (name.starts_with(kDatabasePrefix))
      std::from_chars(&name[kDatabasePrefix.size()], name.data() + name.size(), number);
    if (name == Directory(number).filename()) numbered[number] = Directory(number);
  }
  return numbered;
}

Result<> Databases::SaveNotes() {
  return saved_notes_.With([&](MirrorNotes& saved) -> Result<> {
    const auto [notes, doubtful] = shared_.With([](Shared& shared) {
      shared.untried_on_disk |= shared.notes.untried;
      return std::pair(shared.notes, shared.untried_on_disk != shared.notes.untried);
    });
    if (notes == saved && !doubtful) return {};
    TRY(notes.Save(RealDisk(), context_.config.data_dir));
    saved = notes;
    if (!saved.untried) shared_.With([](Shared& shared) { shared.untried_on_disk = false; });
    return {};
  });
}

Result<> Databases::Step(const std::stop_token& stop) {
  const auto [notes, current, staged] = shared_.With([](const Shared& shared) {
    return std::tuple(shared.notes, shared.current.HealthIfRunning(), shared.staged.HealthIfRunning());
  });
  const std::map<uint64_t, Path> databases = TRY(List());
  const auto oldest = databases.begin();
  const auto newest = databases.rbegin();
  const bool switched = databases.size() > 1 && newest->second == current_directory_;
  switch (NextInSuccession(notes, databases.size(), switched, current, staged)) {
    case Succession::kWait:
      break;
    case Succession::kBuildFirst:
      if (current)
        return Fail(context_.config.data_dir.string() + " was emptied while the mirror ran",
                    "restart the mirror");
      shared_.With(
          [](Shared& shared) { shared.notes = {.untried = true, .reseeded_at = shared.notes.reseeded_at}; });
      seeder_.Build(Directory(1), false, stop);
      break;
    case Succession::kLaunchCurrent:
      // The remains of a replaced one can take long to remove, or refuse to go.
      return Launch(Follower::Exists(RealDisk(), oldest->second) ? oldest->second : newest->second,
                    &Shared::current);
    case Succession::kBuildAnother:
      if (!notes.reseeding) seeder_.RejectLast();
      seeder_.Build(Directory(oldest->first + 1), true, stop);
      break;
    case Succession::kLaunchStaged:
      return Launch(newest->second, &Shared::staged);
    case Succession::kRejectStaged:
      context_.troubles.Set("reseed",
                            "a new database was given up, and another source is awaited: " + staged->reason);
      seeder_.RejectLast();
      [[fallthrough]];
    case Succession::kCancelStaged:
      return GiveUpStaged(newest->second);
    case Succession::kSwitch:
      return Switch(oldest->second, newest->second);
    case Succession::kRemoveReplaced:
      return RealDisk().Remove(oldest->second);
  }
  return {};
}

// Starts the database in `directory`, or removes the directory if it holds none.
Result<> Databases::Launch(const Path& directory, Running Shared::*place) {
  std::optional<Opening> opening;
  if (const MirrorNotes notes = shared_.Get().notes; place == &Shared::current) {
    opening.emplace(Now(), WallNow(), context_.config.max_skew, notes.reseeded_at, notes.untried);
  }
  auto replica = TRY(Replica::Start(context_, directory, opening));
  if (!replica) return Discard(directory);
  if (place == &Shared::current) current_directory_ = directory;
  shared_.With([&](Shared& shared) { shared.*place = {std::move(replica)}; });
  return {};
}

void Databases::Retire(Running Shared::*place, const std::function<bool(const Shared&)>& only_if) {
  Running running = shared_.With([&](Shared& shared) {
    return only_if && !only_if(shared) ? Running{} : std::exchange(shared.*place, {});
  });
  running.retired.request_stop();
  // Its standby must be gone before another takes its port or its directory.
  while (running.replica.use_count() > 1) Sleep(1ms, {});
}

Result<> Databases::GiveUpStaged(const Path& directory) {
  Retire(&Shared::staged);
  return Discard(directory);
}

// The reseed is forgotten only once the old database can no longer come back.
Result<> Databases::Switch(const Path& from, const Path& to) {
  Retire(&Shared::staged);
  Retire(&Shared::current,
         [](const Shared& shared) { return shared.notes.reseeding || shared.notes.untried; });
  if (shared_.Get().current.replica) return {};  // It has just opened after all.
  spdlog::info("the new database is live, and replaces the old one");
  context_.config.logbook->Note(
      "reseed", fmt::format("{} replaces {}", to.filename().string(), from.filename().string()));
  std::ignore = context_.config.logbook->Flush();  // A failure shows in the status, and is tried again.
  context_.troubles.Set("reseed", "");
  shared_.With([](Shared& shared) {
    if (shared.notes.reseeding) shared.notes.reseeded_at = shared.clock.Next(WallNow());
    shared.shown.reset();
  });
  TRY(SaveNotes());
  TRY(Follower::Destroy(RealDisk(), from));
  shared_.With([](Shared& shared) { shared.notes.reseeding = false; });
  TRY(SaveNotes());
  return Launch(to, &Shared::current);
}

Databases::Report Databases::Tick(const Outlook& outlook, Instant now) {
  return shared_.With([&](Shared& shared) {
    const auto tick = [&](Running& running) -> std::optional<Replica::Report> {
      if (!running.replica) return std::nullopt;
      Replica::Report report =
          running.replica->Tick(outlook, now, !shared.notes.untried && !shared.untried_on_disk);
      running.health = report.health;
      return report;
    };
    shared.clock.Hear(shared.notes.reseeded_at);
    shared.clock.Hear(outlook.catalog);
    Report report{tick(shared.current), tick(shared.staged)};
    shared.open = report.current && report.current->standby.open;
    if (report.current && report.current->cleared) {
      shared.notes.untried = false;
      shared.shown = report.current->log.ShownAt(shared.clock.Next(WallNow()));
    }
    if (!report.current || shared.WantsAnother()) report.building = seeder_.progress();
    if (report.building && shared.obstacle) report.building->doing = shared.obstacle->Text();
    return report;
  });
}

void Databases::Reseed() {
  // A first build that is still under way is as new as it can be.
  shared_.With(
      [](Shared& shared) { shared.notes.reseeding |= shared.current.replica || !shared.notes.untried; });
  context_.troubles.Note("notes", SaveNotes());
}

void Databases::OverruleOpening() {
  shared_.With([](Shared& shared) {
    if (shared.current.replica) shared.current.replica->OverruleOpening();
  });
}

Result<> Databases::SeedSibling(Channel& channel, const std::stop_token& stop) {
  const Running current =
      shared_.With([](const Shared& shared) { return shared.open ? shared.current : Running{}; });
  if (!current.replica || current.health.state == State::kHalted)
    return Fail("it has no sound database to copy");
  std::stop_source either;
  const std::stop_callback on_stop(stop, [&] { either.request_stop(); });
  const std::stop_callback on_retire(current.retired.get_token(), [&] { either.request_stop(); });
  return current.replica->SeedSibling(channel, either.get_token());
}

}  // namespace pgdiode
