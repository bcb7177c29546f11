#include "mirror/lifecycle.h"

namespace pgdiode {
namespace {

constexpr Duration kSlowAnswer = 1s;  // After this, there is no telling when its beacon came.
constexpr Duration kFirstWord = 2s;   // Silence is no news until a beacon has had time to come.
constexpr Duration kPauseAfterFailure = 1s;
// Each costs a start's checks, and so many damaged files are a sign that more will be found.
constexpr int kMaxRepairs = 8;
constexpr const char* kAwaitsOrder =
    "a new database is ready, but is not proven to continue this one. Hint: to pass over the gap or the "
    "fork, "
    "run `pgdiode reseed`";

bool AtGapOrFork(const Replica::Report& report) {
  const Health& health = report.log_health;
  return health.state == State::kHalted && (health.cause == "gap" || health.cause == "fork");
}

// Whether `staged` has the history of `current`, and begins within `reach` of it.
bool Continues(const Replica::Report& staged, const Replica::Report& current, Lsn reach,
               const Intervals& offered) {
  const LogView& next = staged.log;
  const LogView& last = current.log;
  if (next.system_id != last.system_id || next.legs.front().from > reach) return false;
  if (next.Includes(last.run, last.tip.point.lsn)) return true;
  if (AtGapOrFork(current)) return false;
  // With damaged files there is nothing to serve while it catches up.
  if (current.standby.damage && last.Includes(next.run, next.tip.point.lsn) &&
      ReachFrom(offered, next.tip.point.lsn) >= last.tip.point.lsn)
    return true;
  // They fetch side by side. And one whose replay stands still stops fetching, perhaps in an earlier run.
  return staged.health.state == State::kLive &&
         (next.run == last.run ||
          (next.tip.point.lsn > last.tip.point.lsn && last.CanUse(next.legs.front().run) &&
           last.CanUse(next.run) && last.unproven.empty()));
}

}  // namespace

Result<std::unique_ptr<Lifecycle>> Lifecycle::Open(const MirrorSettings& settings, Machine& machine,
                                                   std::unique_ptr<BootMemory> memory) {
  const MirrorNotes notes = TRY(MirrorNotes::Load(machine.disk(), settings.data_dir));
  std::unique_ptr<Lifecycle> lifecycle(new Lifecycle(settings, machine, std::move(memory), notes));
  lifecycle->sources_.Recall(TRY(lifecycle->roll_file_.With(std::mem_fn(&RollFile::Load))));
  return lifecycle;
}

Lifecycle::Lifecycle(const MirrorSettings& settings, Machine& machine, std::unique_ptr<BootMemory> memory,
                     const MirrorNotes& notes)
    : settings_(settings),
      machine_(machine),
      started_(machine.now()),
      sources_(settings.receivers, settings.verifier, settings.max_skew),
      context_{settings_, machine, sources_, troubles_},
      records_{.memory = std::move(memory), .changed_at = started_},
      saved_notes_(notes),
      roll_file_(RollFile(machine.disk(), settings.data_dir)),
      notes_(notes),
      replaceable_on_disk_(notes.replaceable),
      seeder_(context_) {
  records_.clock.Hear(notes.reseeded_at);
  if (const auto shown = records_.memory->shown()) records_.clock.Hear(shown->at);
}

// A closed mirror's fetches carry no statement, and an old disk may have put it far behind its last one.
DescribeRequest Lifecycle::Question() const {
  DescribeRequest request{settings_.name, sources_.offset(), empty_ || given_up_, sources_.roll()};
  if (const Lsn tip = closed_tip_; tip != 0) request.mirrors = {{settings_.name, tip}};
  return request;
}

void Lifecycle::Hear(size_t receiver, Instant asked, Result<Catalog> catalog) {
  troubles_.Note("receiver " + settings_.receivers[receiver], catalog);
  if (!catalog) return sources_.NoteFailure(receiver, catalog.error());
  records_.clock.Hear(catalog->testimony);
  // The beacon's age is counted from before we asked, so a slow answer cannot make it look younger.
  const WallTime answered = machine_.wall();
  const Duration took = machine_.now() - asked;
  if (took > kSlowAnswer) catalog->beacons.clear();
  sources_.Note(receiver, std::move(*catalog), asked, answered, took);
}

MirrorNotes Lifecycle::notes() const {
  const std::lock_guard lock(mutex_);
  return notes_;
}

Result<> Lifecycle::WriteNotes() {
  return saved_notes_.With([&](MirrorNotes& saved) -> Result<> {
    std::unique_lock lock(mutex_);
    const MirrorNotes notes = notes_;
    replaceable_on_disk_ |= notes.replaceable;  // A write that fails may still reach it.
    if (notes == saved && replaceable_on_disk_ == notes.replaceable) return {};
    lock.unlock();
    TRY(notes.Save(machine_.disk(), settings_.data_dir));
    saved = notes;
    lock.lock();
    replaceable_on_disk_ = notes.replaceable;
    return {};
  });
}

void Lifecycle::SaveNotes() {
  troubles_.Note("notes", WriteNotes());
  troubles_.Note("roll", roll_file_.With([&](RollFile& file) { return file.Save(sources_.roll()); }));
}

Duration Lifecycle::Step() {
  const Result<> stepped = Advance();
  const std::lock_guard lock(mutex_);
  obstacle_ = stepped ? std::nullopt : std::optional(stepped.error());
  return troubles_.Note("database", stepped) ? kTick : kPauseAfterFailure;
}

Result<> Lifecycle::Advance() {
  std::unique_lock lock(mutex_);
  const MirrorNotes notes = notes_;
  const std::optional<Health> current = current_.HealthIfRunning();
  std::optional<Health> staged = staged_.HealthIfRunning();
  const bool open = open_;
  const bool allowed = MaySwitch() && !staged_awaits_comparison_;
  seeder_.SetPatient(current ? patient_ : std::nullopt);
  lock.unlock();
  if (current && !notes.reseeding && !notes.replaceable) {
    seeder_.Cancel();
    if (open) seeder_.AcceptLast();
  }
  if (open) repairs_ = 0;
  if (notes.reseeding) repair_.reset();  // It may be waiting for a sibling.
  if (repair_ && StepRepair()) return {};
  const bool building = seeder_.Step();
  patch_is_ready_ = seeder_.PatchIsReady();
  if (building) {
    if (empty_) NoteFirstBuild();
    return patch_is_ready_ ? Patch() : Result<>();
  }

  Disk& disk = machine_.disk();
  const std::map<uint64_t, Path> databases = TRY(ListDatabases(disk, settings_.data_dir));
  empty_ = databases.empty();
  const auto oldest = databases.begin();
  const auto newest = databases.rbegin();
  const bool switched = databases.size() > 1 && newest->second == current_directory_;
  const Result<> room = staged ? seeder_.CheckRoomLeft() : Result<>();
  if (!room) staged = {State::kHalted, kDiskFull, room.error().Text()};
  switch (NextInSuccession(notes, databases.size(), switched, current, staged, allowed)) {
    case Succession::kWait:
      break;
    case Succession::kBuildFirst:
      if (current)
        return Fail(settings_.data_dir.string() + " was emptied while the mirror ran", "restart the mirror");
      seeder_.Build(DatabaseDirectory(settings_.data_dir, 1), false);
      NoteFirstBuild();
      break;
    case Succession::kLaunchCurrent:
      // The remains of a replaced one can take long to remove, or refuse to go.
      return Launch(Follower::Exists(disk, oldest->second) ? oldest->second : newest->second, current_);
    case Succession::kBuildAnother:
      if (!notes.reseeding && current->cause == kDamageCause && !settings_.siblings.empty() &&
          repairs_ < kMaxRepairs) {
        ++repairs_;
        repair_ = machine_.Repair(*current_.replica);
        break;
      }
      if (!notes.reseeding) seeder_.RejectLast(*current);
      // Whatever a first build would take is better than files that nobody may read.
      seeder_.Build(DatabaseDirectory(settings_.data_dir, oldest->first + 1),
                    notes.reseeding || current->cause != kDamageCause, oldest->second);
      break;
    case Succession::kLaunchStaged:
      return Launch(newest->second, staged_);
    case Succession::kRejectStaged:
      troubles_.Set("reseed",
                    "a new database was given up, and another source is awaited: " + staged->reason);
      seeder_.RejectLast(*staged);
      [[fallthrough]];
    case Succession::kCancelStaged:
      Retire(staged_);
      return Discard(newest->second);
    case Succession::kSwitch:
      return Switch(oldest->second, newest->second);
    case Succession::kRemoveReplaced:
      return disk.Remove(oldest->second);
  }
  return {};
}

// Returns false once the repair has failed, so that another database is needed.
bool Lifecycle::StepRepair() {
  const std::optional<Result<>> outcome = repair_->outcome();
  if (!outcome) return true;
  repair_.reset();
  if (*outcome) {
    Retire(current_);
  } else {
    spdlog::info("its database is not repaired in place: {}", outcome->error().message);
    repairs_ = kMaxRepairs;
  }
  return outcome->has_value();
}

// A patched database has had readers, so it must open even if another gap has come meanwhile. If this machine
// has shown nothing since the patch was ordered, all that it showed lies behind the patch's end.
void Lifecycle::NoteFirstBuild() {
  const std::optional<Branch>& patched = seeder_.successor();
  std::unique_lock lock(mutex_);
  notes_ = {.replaceable = !patched, .reseeded_at = notes_.reseeded_at};
  overruled_ = false;
  const WallTime just_before = notes_.reseeded_at - 1us;
  lock.unlock();
  if (const auto shown = records_.memory->shown(); patched && shown && shown->at < just_before) {
    troubles_.Note("memory", records_.memory->Write({just_before, patched->layout.system_id,
                                                     patched->pinned_until, patched->legs.front().run}));
  }
}

// Starts the database in `directory`, or removes the directory if it holds none.
Result<> Lifecycle::Launch(const Path& directory, Running& place) {
  std::optional<Opening> opening;
  if (&place == &current_)
    opening = Opening({records_.changed_at, records_.memory->shown(), notes().reseeded_at}, machine_.now());
  auto replica = TRY(Replica::Start(context_, directory, records_, opening));
  if (!replica) return Discard(directory);
  if (opening) current_directory_ = directory;
  const std::lock_guard lock(mutex_);
  place = {std::move(replica)};
  if (opening && std::exchange(overruled_, false)) place.replica->Overrule();
  return {};
}

// Without its branch, a directory is no database, however much of the rest a crash leaves behind.
Result<> Lifecycle::Discard(const Path& directory) {
  TRY(Follower::Destroy(machine_.disk(), directory));
  return machine_.disk().Remove(directory);
}

// Afterwards its standby is gone, so another can take its port or its directory.
void Lifecycle::Retire(Running& place) {
  std::unique_lock lock(mutex_);
  const Running retired = std::exchange(place, {});
  lock.unlock();
}

Result<> Lifecycle::NoteReseeded(bool ordered) {
  std::unique_lock lock(mutex_);
  if (ordered) notes_.reseeded_at = records_.clock.Next(machine_.wall());
  lock.unlock();
  return WriteNotes();
}

// If the patch is refused after all, the database is started again. Otherwise none is left, and the next
// build finds its files in the workshop. So does one after a crash.
Result<> Lifecycle::Patch() {
  std::unique_lock lock(mutex_);
  if (!patient_ || !patient_->ready || !notes_.WantAnother(current_.health) || !notes_.MayPass(ahead_))
    return {};
  patient_.reset();
  const bool ordered = notes_.reseeding;
  const bool in_service = !notes_.replaceable;
  Running retired = std::exchange(current_, {});
  lock.unlock();
  retired = {};
  TRY(seeder_.TakePatient(in_service, [&] { return NoteReseeded(ordered); }));
  return machine_.disk().Exists(PgdataOf(current_directory_)) ? Result<>() : Discard(current_directory_);
}

// The reseed is forgotten only once the old database can no longer come back.
Result<> Lifecycle::Switch(const Path& from, const Path& to) {
  Retire(staged_);
  std::unique_lock lock(mutex_);
  if (!notes_.reseeding && !notes_.replaceable) return {};  // It has just opened after all.
  const bool ordered = notes_.reseeding;
  const bool had_leave = notes_.MayPass(ahead_);
  Running retired = std::exchange(current_, {});
  lock.unlock();
  if (retired.replica) retired.replica->standby().Abandon();  // Readers have no answer from here on.
  retired = {};

  spdlog::info("the new database replaces the old one");
  machine_.Log("reseed", fmt::format("{} replaces {}", to.filename().string(), from.filename().string()),
               true);
  troubles_.Set("reseed", "");
  TRY(NoteReseeded(ordered));
  TRY(Follower::Destroy(machine_.disk(), from));
  lock.lock();
  notes_.reseeding = false;
  notes_.EndLeave();
  if (had_leave) notes_.has_served = false;
  lock.unlock();
  TRY(WriteNotes());
  return Launch(to, current_);
}

Lifecycle::Report Lifecycle::Tick() {
  const Instant now = machine_.now();
  Report report{.outlook = sources_.outlook(now)};
  const std::lock_guard lock(mutex_);
  const auto tick = [&](Running& running) -> std::optional<Replica::Report> {
    if (!running.replica) return std::nullopt;
    Replica::Report told =
        running.replica->Tick(report.outlook, now, notes_.replaceable || replaceable_on_disk_);
    running.health = told.health;
    return told;
  };
  const auto& current = report.current = tick(current_);
  const auto staged = tick(staged_);
  if (current && (current->cleared || current->standby.damage)) {
    notes_.has_served = current->standby.damage && notes_.HoldsHistory();
    notes_.replaceable = current->standby.damage.has_value();
  }
  at_gap_ = stopped_ = astray_ = false;
  bool awaits_order = false;
  if (current) ReviewOrder(*current, report.outlook, now);
  if (current && notes_.WantAnother(current_.health)) {
    const Outlook outlook = report.outlook.For(current->log.run);
    const Situation situation{outlook, current->log, current->standby, now};
    const Intervals offered = situation.Offered();
    current_.reach = std::max(current_.reach, ReachFrom(offered, situation.tip()));
    staged_.continues = staged && Continues(*staged, *current, current_.reach, offered);
    // Beside damaged files, it need not be live to be of use.
    const bool will_do = staged && current->standby.damage && staged->standby.consistent &&
                         staged->health.state == State::kStale;
    awaits_order = !MaySwitch() && (patch_is_ready_ || staged_.health.state == State::kLive || will_do);
  }
  awaits_order_ = awaits_order;
  const bool at_gap = at_gap_ && !current->standby.damage;
  patient_.reset();
  const bool undecided = current_.health.state != State::kHalted && current_.health.state != State::kLive;
  if (current && (at_gap || undecided) && !current->log.pinned) {
    patient_ = {
        PgdataOf(current_.replica->directory()),
        current_.replica->standby().private_conninfo(),
        current->log.system_id,
        current->log.tip.point.lsn,
        current->standby.replayed,
        !current->standby.checking.empty(),
        at_gap && current->standby.consistent && current->standby.replayed >= current->log.tip.record_end};
  }
  given_up_ = current && current_.health.state == State::kHalted && notes_.WantAnother(current_.health);
  if (current) current_.replica->Rest(given_up_ && current_.health.cause == "fork");
  closed_tip_ = current && !current_.replica->admitting() ? current->log.tip.point.lsn : 0;
  open_ = current && current->standby.open;
  fit_to_seed_ = open_ && current->standby.checked && current->health.state != State::kHalted;
  // A page in doubt can be why nobody can be answered, and only a comparison ends the doubt.
  const bool unanswerable = current && current->health.cause == kUnanswerableCause;
  awaits_comparison_ = current && current->awaits_comparison;
  staged_awaits_comparison_ = open_ && staged_.health.state == State::kLive && staged &&
                              staged_.replica->uncompared() && !staged_.examined;
  fit_to_compare_ = awaits_comparison_ || ((open_ || unanswerable) && current->standby.checked);
  stands_still_ = open_ && current->health.state == State::kHalted && !unanswerable;
  follows_ =
      current && (current->health.state == State::kLive ||
                  (unanswerable && current->current && now - current->current->at <= Judge::kLiveLimit));

  if (!current || staged || notes_.WantAnother(current_.health)) {
    std::string& doing = report.building.emplace(seeder_.progress()).doing;
    if (staged)
      doing =
          fmt::format("the new database is {}: {}", StateName(staged->health.state), staged->health.reason);
    if (staged_awaits_comparison_) doing = "the new database is being compared with the plant's copy";
    if (awaits_order_) doing = kAwaitsOrder;
    if (obstacle_) doing = obstacle_->Text();
  }
  Health& health = report.health;
  health = current ? current->health : Health{State::kStarting, "no_database", report.building->doing};
  if (const auto stale = Staleness(report.outlook.heard, now);
      !current && stale && stale->cause == kTwoPlantsCause)
    health = *stale;
  if (health.state == State::kStale && now - started_ < kFirstWord)
    health = {State::kStarting, "start", "listening for the plant"};
  if (health.state == State::kLive && !current->standby.open)
    health = {State::kCatchingUp, "closed", current->closed_because};
  LogHalt(health);
  return report;
}

// An order is for what had stopped the mirror when it was given.
void Lifecycle::ReviewOrder(const Replica::Report& current, const Outlook& outlook, Instant now) {
  const Health& health = current.log_health;
  const bool live = health.state == State::kLive;
  // Where it has met another history, its pages may hold hints that the plant's would not.
  const bool forked = health.cause == "fork" || !current.log.foreign.empty();
  // With no word from the plant, or only its first, a fork does not show. Only damaged files are replaced in
  // that state.
  const bool blind = current.standby.damage && !AtGapOrFork(current) &&
                     (current.undecided || Staleness(outlook.For(current.log.run).heard, now));
  ahead_ = forked || blind ? Leave::kFork : Leave::kGap;
  shown_ = AtGapOrFork(current) && !current.standby.damage ? ahead_ : Leave::kGap;
  at_gap_ = AtGapOrFork(current) && !forked;
  const Lsn tip = current.log.tip.point.lsn;
  gap_end_ = at_gap_ || current.health.cause == "hole" ? std::max(current.gap_end, tip + 1) : 0;
  astray_ = current.astray;
  stopped_ = current.health.state == State::kRepairing ||
             (current.health.state == State::kHalted && current.health.cause != kUnanswerableCause);
  if (at_gap_ && settings_.skips_gaps && current.log.unproven.empty() && notes_.HoldsHistory()) WantPastGap();
  if (notes_.only_for_gap && notes_.gap_end == 0) notes_.gap_end = tip + 1;  // An earlier release stored it.
  // A halt can end with the fibre cut, with the primary down, or under a wrong clock.
  const Beacon* beacon = outlook.heard ? &outlook.heard->beacon : nullptr;
  const bool none_is_named =
      beacon && (!beacon->plant || (beacon->run == current.log.run && tip >= beacon->plant->cut.lsn));
  const bool has_all = none_is_named && outlook.answering > 0 && !at_gap_ && !stopped_ && !awaits_order_ &&
                       !NextAbove(HeldLog(outlook.catalog.runs, current.log.system_id), tip);
  const bool gap_is_over = live || forked || (notes_.gap_end != 0 ? tip >= notes_.gap_end : has_all);
  if (notes_.only_for_gap && gap_is_over && std::exchange(notes_.reseeding, false))
    spdlog::info("the reseed is withdrawn, since it was only to pass a gap");
  if (!notes_.reseeding || live || (gap_is_over && notes_.leave != Leave::kFork)) notes_.EndLeave();
}

void Lifecycle::LogHalt(const Health& health) {
  const std::string cause = health.state == State::kHalted ? health.cause : "";
  if (std::exchange(halted_by_, cause) == cause) return;
  machine_.Log(cause.empty() ? "resume" : "halt",
               cause.empty() ? fmt::format("the state is now {}", StateName(health.state))
                             : fmt::format("{}: {}", cause, health.reason),
               false);
}

void Lifecycle::Rebuild() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(notes_.reseeding, true)) notes_.only_for_gap = false;
  lock.unlock();
  SaveNotes();
}

void Lifecycle::Reseed() {
  std::unique_lock lock(mutex_);
  if (at_gap_) {
    WantPastGap();
  } else {
    const bool had_order = notes_.reseeding;
    // A first build that is still under way is as new as it can be.
    notes_.reseeding |= current_.replica || !notes_.replaceable;
    if (stopped_ || awaits_order_) {
      notes_.leave = std::max(notes_.leave, awaits_order_ ? ahead_ : shown_);
      notes_.gap_end = gap_end_ == 0 ? 0 : std::max(notes_.gap_end, gap_end_);
    }
    if (astray_) notes_.leave = Leave::kFork;
    if (std::exchange(notes_.only_for_gap, false) && had_order)
      notes_.leave = std::max(notes_.leave, Leave::kGap);
  }
  lock.unlock();
  SaveNotes();
}

void Lifecycle::WantPastGap() {
  if (!std::exchange(notes_.reseeding, true)) notes_.only_for_gap = true;
  if (!notes_.only_for_gap) notes_.leave = std::max(notes_.leave, Leave::kGap);
  notes_.gap_end = std::max(notes_.gap_end, gap_end_);
}

Result<bool> Lifecycle::ReseedIfAtGap() {
  std::unique_lock lock(mutex_);
  if (!at_gap_) return false;
  WantPastGap();
  lock.unlock();
  machine_.Log("reseed", "it is asked over the channel to move on from its gap", true);
  TRY(WriteNotes());
  return true;
}

void Lifecycle::CancelReseed() {
  std::unique_lock lock(mutex_);
  notes_.reseeding = false;
  notes_.EndLeave();
  lock.unlock();
  SaveNotes();
}

void Lifecycle::Overrule() {
  const std::lock_guard lock(mutex_);
  if (current_.replica) current_.replica->Overrule();
  overruled_ = !current_.replica;
}

void Lifecycle::EndStagedComparison() {
  const std::lock_guard lock(mutex_);
  staged_.examined = true;
}

Result<Replica::Loan> Lifecycle::Lend(Use use) {
  const std::lock_guard lock(mutex_);
  if (use == Use::kCompareStaged) {
    if (!staged_.replica) return Fail("it has no new database");
    return staged_.replica->Lend();
  }
  if (!current_.replica || !(use == Use::kSeed ? fit_to_seed_ : fit_to_compare_))
    return Fail("it has no sound database to copy");
  return current_.replica->Lend();
}

}  // namespace pgdiode
