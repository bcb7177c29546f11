#include "mirror/lifecycle.h"

namespace pgdiode {
namespace {

constexpr Duration kSlowAnswer = 1s;      // After this, there is no telling when its beacon came.
constexpr Duration kFirstWord = 2s;       // Silence is no news until a beacon has had time to come.
constexpr Duration kCalmBeforeRest = 2s;  // Step() clears up meanwhile.
constexpr Duration kTickAtRest = 300ms;   // A beacon usually comes first.
constexpr Duration kPauseAfterFailure = 1s;
// Each costs a start's checks, and so many damaged files are a sign that more will be found.
constexpr int kRepairsBeforeRebuild = 8;
constexpr Duration kWaitForLostWal = 15s, kWaitForSilentReceiver = 10min;
constexpr Duration kBetweenRepairs = 2s;
constexpr Duration kBetweenRepairLogs = 1min;
constexpr const char* kAwaitsOrder =
    "a new database is ready, but is not proven to continue this one. Hint: to pass over the gap or the "
    "fork, "
    "run `pgdiode reseed`";

bool AtGapOrFork(const Replica::Report& report) {
  const Health& health = report.log_health;
  return health.state == State::kHalted && (health.cause == "gap" || health.cause == "fork");
}

// Where it has met another history, its pages may hold hints that the plant's would not.
bool HasMetFork(const Replica::Report& report) {
  return report.log_health.cause == "fork" || !report.log.foreign.empty();
}

bool AtGap(const Replica::Report& report) { return AtGapOrFork(report) && !HasMetFork(report); }

// Whether its status says that it cannot go on.
bool HasStopped(const Health& health) {
  return health.state == State::kRepairing ||
         (health.state == State::kHalted && health.cause != kUnanswerableCause);
}

// The end of the WAL that it is stopped for lack of, or 0.
Lsn GapEnd(const Replica::Report& report) {
  const bool lacks_wal = AtGap(report) || report.health.cause == "hole";
  return lacks_wal ? std::max(report.gap_end, report.log.tip.point.lsn + 1) : 0;
}

// Whether `staged` has got to `lsn`, and follows a primary that has run on since it had the WAL of `current`.
bool IsProvenPast(Lsn lsn, const Replica::Report& staged, const Replica::Report& current,
                  const Outlook& outlook) {
  return staged.health.state == State::kLive && staged.log.tip.point.lsn >= lsn && outlook.heard &&
         current.descent.ProvenIn(outlook.heard->beacon.life());
}

// Whether `staged` has the history of `current`, and begins within `reach` of it.
bool Continues(const Replica::Report& staged, const Replica::Report& current, Lsn reach,
               const Intervals& offered, const Outlook& outlook) {
  const LogView& next = staged.log;
  const LogView& last = current.log;
  if (next.system_id != last.system_id || next.legs.front().from > reach) return false;
  if (next.Includes(last.run, last.tip.point.lsn)) return true;
  if (AtGapOrFork(current)) return false;
  // With damaged files there is nothing to serve while it catches up.
  if (current.standby.damage && last.Includes(next.run, next.tip.point.lsn) &&
      ReachFrom(offered, next.tip.point.lsn) >= last.tip.point.lsn)
    return true;
  // If its disk has lost WAL too, it may never come to the same run.
  if (current.standby.damage && !HasMetFork(current) &&
      IsProvenPast(last.tip.point.lsn, staged, current, outlook))
    return true;
  // They fetch side by side, so the current one comes to the same run by itself, and proves each joint on its
  // way. One that is too full to fetch proves nothing, so the new one then waits for it, or for an order.
  return staged.health.state == State::kLive && next.run == last.run;
}

// Whether `staged` is proven to have the history that readers have seen, which `current` cannot reach, and
// begins within `reach` of that.
bool HasAllShown(const Replica::Report& staged, const Replica::Report& current, Lsn reach,
                 const Outlook& outlook) {
  if (staged.log.system_id != current.log.system_id || staged.log.legs.front().from > reach) return false;
  return staged.log.Includes(*current.unreached) ||
         IsProvenPast(current.unreached->lsn, staged, current, outlook);
}

}  // namespace

Result<std::unique_ptr<Lifecycle>> Lifecycle::Open(const MirrorSettings& settings, Machine& machine,
                                                   std::unique_ptr<BootMemory> memory) {
  const MirrorNotes notes = TRY(MirrorNotes::Load(machine.disk(), settings.data_dir, settings.skips_gaps));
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
      waiting_wal_(machine.disk(), settings.data_dir, settings.verifier, sources_),
      context_{settings_, machine, sources_, troubles_, waiting_wal_},
      records_{.memory = std::move(memory), .changed_at = started_},
      saved_notes_(notes),
      roll_file_(RollFile(machine.disk(), settings.data_dir)),
      notes_(notes),
      replaceable_on_disk_(notes.replaceable()),
      seeder_(context_) {
  records_.clock.Hear(notes.reseeded_at);
  if (const auto shown = records_.memory->shown()) records_.clock.Hear(shown->at);
}

// A closed mirror's fetches carry no statement, and an old disk may have put it far behind its last one.
DescribeRequest Lifecycle::Question() const {
  const std::lock_guard lock(mutex_);
  DescribeRequest request{settings_.name, sources_.offset(), empty_ || HasGivenUp(), sources_.roll()};
  if (const Lsn tip = current_.report.log.tip.point.lsn; tip != 0 && !current_.replica->admitting())
    request.mirrors = {{settings_.name, tip}};
  return request;
}

bool Lifecycle::Hear(size_t receiver, Instant asked, Result<Catalog> catalog) {
  troubles_.Note("receiver " + settings_.receivers[receiver], catalog);
  if (!catalog) {
    sources_.NoteFailure(receiver, catalog.error());
    return false;
  }
  records_.clock.Hear(catalog->testimony);
  // The beacon's age is counted from before we asked, so a slow answer cannot make it look younger.
  const WallTime answered = machine_.wall();
  const Duration took = machine_.now() - asked;
  if (took > kSlowAnswer) catalog->beacons.clear();
  return sources_.Note(receiver, std::move(*catalog), asked, answered, took);
}

MirrorNotes Lifecycle::notes() const {
  const std::lock_guard lock(mutex_);
  return notes_;
}

Result<> Lifecycle::WriteNotes() {
  return saved_notes_.With([&](MirrorNotes& saved) -> Result<> {
    std::unique_lock lock(mutex_);
    const MirrorNotes notes = notes_;
    replaceable_on_disk_ |= notes.replaceable();  // A write that fails may still reach it.
    if (notes == saved && replaceable_on_disk_ == notes.replaceable()) return {};
    lock.unlock();
    TRY(notes.Save(machine_.disk(), settings_.data_dir));
    saved = notes;
    lock.lock();
    replaceable_on_disk_ = notes.replaceable();
    return {};
  });
}

bool Lifecycle::SaveNotes() {
  const bool written = troubles_.Note("notes", WriteNotes());
  const Result<> roll = roll_file_.With([&](RollFile& file) { return file.Save(sources_.roll()); });
  return troubles_.Note("roll", roll) && written;
}

// Afterwards its standby is gone, so another can take its port or its directory.
void Lifecycle::Retire(std::derived_from<Running> auto& place) {
  std::unique_lock lock(mutex_);
  const auto retired = std::exchange(place, {});
  lock.unlock();
}

std::optional<Lsn> Lifecycle::Running::WalToStore(const Outlook& outlook, Lsn waiting_end) const {
  const Health& health = report.log_health;
  const Lsn tip = report.log.tip.point.lsn;
  if (tip == 0 || health.state == State::kLive) return std::nullopt;
  if (health.cause == "fork") return 0;  // The next copy may begin anywhere in the plant's new history.
  const bool held_up = health.cause == "gap" || health.cause == "hole" ||
                       (report.log.full && outlook.catalog.EvictedOf(0) > 0);
  return held_up || tip < waiting_end ? std::optional(tip) : std::nullopt;
}

Result<> Lifecycle::TendWaitingWal() {
  const Lsn waiting_end = waiting_wal_.end();
  std::optional<Lsn> from = seeder_.wal_from();
  std::unique_lock lock(mutex_);
  const bool settled = current_.report.health.state == State::kLive && current_.report.cleared &&
                       !staged_.replica && !WantsAnother() && !from;
  lock.unlock();
  const Instant now = machine_.now();
  settled_at_ = settled ? std::min(settled_at_, now) : Instant::max();
  const bool vault_lags = waiting_wal_.bytes() > 0 && waiting_wal_.stored_at() < settled_at_;
  if (settled && !vault_lags) {
    collecting_.reset();
    return waiting_wal_.Clear();
  }
  if (vault_lags && waiting_end != 0) from = std::min(from.value_or(waiting_end), waiting_end);
  const Outlook outlook = sources_.outlook(now);
  lock.lock();
  for (const Running* running : std::initializer_list<const Running*>{&current_, &staged_}) {
    if (const auto own = running->WalToStore(outlook, waiting_end))
      from = std::min(from.value_or(*own), *own);
  }
  lock.unlock();
  if (!from) collecting_.reset();
  const bool collects = TRY(waiting_wal_.Tend(
      from, outlook.heard, [this] { return machine_.FreeBytes(); }, now));
  if (collects && !collecting_) collecting_ = machine_.StartPulls(waiting_wal_);
  return {};
}

Duration Lifecycle::Step() {
  troubles_.Note("waiting WAL", TendWaitingWal());
  std::unique_lock lock(mutex_);
  const bool had_turn = current_.report.standby.owners_turn;
  lock.unlock();
  const Result<> stepped = Advance();
  lock.lock();
  // An unused turn is given back. A wait goes on while the new database falters, or it would have no bound.
  if (current_.replica && (had_turn || !WantsAnother() || !(staged_.replica || patch_is_ready_)))
    current_.replica->standby().AskForTurn(std::nullopt);
  obstacle_ = stepped ? std::nullopt : std::optional(stepped.error());
  return troubles_.Note("database", stepped) ? kTick : kPauseAfterFailure;
}

Result<> Lifecycle::Advance() {
  std::unique_lock lock(mutex_);
  const MirrorNotes notes = notes_;
  const std::optional<Health> current = current_.HealthIfRunning();
  std::optional<Health> staged = staged_.HealthIfRunning();
  const bool open = current_.report.standby.open;
  const bool allowed = MaySwitch() && !StagedAwaitsComparison();
  // A later base copy may not know the run that readers saw, where a sibling does.
  const bool try_sibling = current_.outdated && staged && !notes.order && !settings_.siblings.empty() &&
                           AwaitsOrder() && !std::exchange(current_.passed_over, true);
  seeder_.SetPatient(current_.patient);
  lock.unlock();
  if (current && !notes.order && !notes.replaceable()) {
    seeder_.Cancel();
    troubles_.Set("reseed", "");
    if (open) seeder_.AcceptLast();
  }
  if (open) repairs_ = 0;
  if (StepRepair(notes, current)) return {};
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
  if (try_sibling) staged = {State::kHalted, "gap", "it is not proven to have all that readers have seen"};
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
      if (!notes.order) seeder_.RejectLast(*current);
      // Whatever a first build would take is better than files that nobody may read.
      seeder_.Build(DatabaseDirectory(settings_.data_dir, oldest->first + 1),
                    notes.order || current->cause != kDamageCause, oldest->second);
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

// Returns whether the rest of this step must wait. Only the first attempt holds up a new database. Later ones
// go on beside it, since it may find no source or no room.
bool Lifecycle::StepRepair(const MirrorNotes& notes, const std::optional<Health>& current) {
  if (notes.order || !current || current->cause != kDamageCause || settings_.siblings.empty()) {
    repair_ = {};
    return false;
  }
  const Instant now = machine_.now();
  if (!repair_.transfer) {
    if (repair_.failed_at && now < *repair_.failed_at + kBetweenRepairs) return false;
    if (repairs_ >= kRepairsBeforeRebuild && !seeder_.waiting()) return false;
    repair_.transfer = machine_.Repair(*current_.replica);
  }
  const std::optional<Result<>> outcome = repair_.transfer->outcome();
  if (!outcome) return !repair_.failed_at;
  repair_.transfer.reset();
  if (!*outcome) {
    repair_.failed_at = now;
    if (now < repair_.log_at) return false;
    repair_.log_at = now + kBetweenRepairLogs;
    spdlog::info("its database is not repaired in place: {}", outcome->error().message);
    return false;
  }
  ++repairs_;
  seeder_.Cancel();
  Retire(staged_);
  Retire(current_);
  // It is the database that readers had, so it opens at a gap too.
  const std::lock_guard lock(mutex_);
  if (notes_.service == MirrorNotes::kDamaged) notes_.service = MirrorNotes::kInService;
  return true;
}

// A patched database has had readers, so it must open even if another gap has come meanwhile. If this machine
// has shown nothing since the patch was ordered, all that it showed lies behind the patch's end.
void Lifecycle::NoteFirstBuild() {
  const std::optional<Branch>& patched = seeder_.successor();
  std::unique_lock lock(mutex_);
  notes_ = {.service = patched ? MirrorNotes::kInService : MirrorNotes::kExpendable,
            .reseeded_at = notes_.reseeded_at,
            .descent = {patched ? notes_.descent.life : 0}};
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
  std::optional<HighWaterMark> mark;
  if (&place == &current_)
    mark =
        HighWaterMark({records_.changed_at, records_.memory->shown(), notes().reseeded_at}, machine_.now());
  auto replica = TRY(Replica::Start(context_, directory, records_, mark));
  if (!replica) return Discard(directory);
  if (mark) current_directory_ = directory;
  const std::lock_guard lock(mutex_);
  if (mark) replica->Recall(notes_.descent);
  place.replica = std::move(replica);
  if (mark && std::exchange(overruled_, false)) place.replica->Overrule();
  return {};
}

// Without its branch, a directory is no database, however much of the rest a crash leaves behind.
Result<> Lifecycle::Discard(const Path& directory) {
  TRY(Follower::Destroy(machine_.disk(), directory));
  return machine_.disk().Remove(directory);
}

Result<> Lifecycle::NoteReseeded(bool ordered) {
  std::unique_lock lock(mutex_);
  if (ordered) notes_.reseeded_at = records_.clock.Next(machine_.wall());
  lock.unlock();
  return WriteNotes();
}

// Whether the database in service may close now. Otherwise it waits in the siblings' queue of restarts.
bool Lifecycle::HasTurn() const {
  Standby& standby = current_.replica->standby();
  const bool sound = current_.report.health.state == State::kLive && standby.withheld().empty();
  standby.AskForTurn(RestartCause{sound ? RestartCause::kPlanned : RestartCause::kDegraded,
                                  "a new database is ready to replace this one", /*by_owner=*/true});
  const StandbyStatus status = standby.Status();
  return !status.admitting || status.damage || status.owners_turn;
}

// If the patch is refused after all, the database is started again. Otherwise none is left, and the next
// build finds its files in the workshop. So does one after a crash.
Result<> Lifecycle::Patch() {
  std::unique_lock lock(mutex_);
  if (!current_.patient || !current_.patient->ready || !WantsAnother() || !notes_.MayPass(current_.ahead) ||
      !HasTurn())
    return {};
  const bool ordered = notes_.order.has_value();
  const bool in_service = !notes_.replaceable();
  Current retired = std::exchange(current_, {});
  lock.unlock();
  repair_ = {};
  retired = {};
  TRY(seeder_.TakePatient(in_service, [&] { return NoteReseeded(ordered); }));
  return machine_.disk().Exists(PgdataOf(current_directory_)) ? Result<>() : Discard(current_directory_);
}

// The reseed is forgotten only once the old database can no longer come back.
Result<> Lifecycle::Switch(const Path& from, const Path& to) {
  std::unique_lock lock(mutex_);
  if (!HasTurn()) return {};
  const Descent descent = staged_.report.descent;
  lock.unlock();
  Retire(staged_);
  lock.lock();
  if (!notes_.order && !notes_.replaceable()) return {};  // It has just opened after all.
  const bool ordered = notes_.order.has_value();
  const bool may_pass = notes_.MayPass(current_.ahead);
  Current retired = std::exchange(current_, {});
  lock.unlock();
  repair_ = {};
  if (retired.replica) retired.replica->standby().Abandon();  // Readers have no answer from here on.
  retired = {};

  spdlog::info("the new database replaces the old one");
  machine_.Log("reseed", fmt::format("{} replaces {}", to.filename().string(), from.filename().string()),
               true);
  troubles_.Set("reseed", "");
  TRY(NoteReseeded(ordered));
  TRY(Follower::Destroy(machine_.disk(), from));
  lock.lock();
  notes_.order.reset();
  notes_.descent = descent;
  if (may_pass && notes_.replaceable()) notes_.service = MirrorNotes::kExpendable;
  lock.unlock();
  TRY(WriteNotes());
  return Launch(to, current_);
}

void Lifecycle::TickDatabase(Running& running, const Outlook& outlook, Instant now) {
  const std::optional<Lsn> lost_before = running.report.log.lost;
  running.report = running.replica->Tick(outlook, now, notes_.replaceable() || replaceable_on_disk_);
  const std::optional<Lsn> lost = running.report.log.lost;
  if (lost != lost_before) running.lost_since = now;
  // A database that no reader depends on is given up if the WAL that it has lost does not come again.
  Health& health = running.report.health;
  if (!lost || health.state != State::kRepairing || (&running == &current_ && !notes_.replaceable())) return;
  if (now - std::max(running.lost_since, receiver_silent_at_) >= kWaitForLostWal ||
      now - running.lost_since >= kWaitForSilentReceiver) {
    health = {State::kHalted, health.cause,
              fmt::format("halted at {}: its disk has lost that WAL, and no receiver gives it again",
                          FormatLsn(*lost))};
  }
}

Lifecycle::Report Lifecycle::Tick() {
  const Instant now = machine_.now();
  Report report{.outlook = sources_.OutlookOfBranches(now)};
  const std::lock_guard lock(mutex_);
  if (!report.outlook.silent.empty()) receiver_silent_at_ = now;
  if (current_.replica) TickDatabase(current_, report.outlook, now);
  if (staged_.replica) TickDatabase(staged_, report.outlook, now);
  if (current_.replica) {
    report.current = current_.report;
    ForgetAbandonedRuns(report.outlook, now);
    ReviewCurrent(report.outlook, now);
  }
  const auto& current = report.current;
  if (!current || staged_.replica || WantsAnother()) report.building = Building();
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
  PlanRest(report, now);
  return report;
}

void Lifecycle::PlanRest(Report& report, Instant now) {
  std::vector<RunId> runs(report.outlook.catalog.runs.size());
  std::ranges::transform(report.outlook.catalog.runs, runs.begin(), &RunSummary::run);
  const bool same_runs = std::exchange(runs_, runs) == runs;
  const std::optional<Replica::Report>& current = report.current;
  const bool calm = same_runs && report.health.state == State::kLive && !report.building && !obstacle_ &&
                    !replaceable_on_disk_ && current->cleared && !current->log.lost && !current->log.pinned &&
                    report.outlook.plants == Plants::kOne && report.outlook.others.empty() &&
                    !sources_.waiting();
  if (!calm) stirred_at_ = now;
  report.at_rest = calm && now - stirred_at_ >= kCalmBeforeRest;
  const Instant then = now + kTickAtRest;
  const bool stays_live = report.at_rest && !Staleness(report.outlook.heard, then) &&
                          then - current->current->at <= Judge::kLiveLimit;
  report.next_tick = stays_live ? then : now + kTick;
}

// While the plant is proven to have this history, a run that contradicts it is no sign of a fork ahead.
void Lifecycle::ForgetAbandonedRuns(const Outlook& outlook, Instant now) {
  std::set<RunId>& foreign = current_.report.log.foreign;
  if (outlook.plants == Plants::kOne && !Staleness(outlook.heard, now) &&
      current_.report.descent.ProvenIn(outlook.heard->beacon.life()))
    current_.abandoned = foreign;
  std::erase_if(foreign, [&](RunId run) { return current_.abandoned.contains(run); });
}

void Lifecycle::ReviewService(const Outlook& outlook) {
  const Replica::Report& current = current_.report;
  const bool was_outdated = current_.outdated;
  const bool cut_off = AtGap(current) && outlook.silent.empty();  // A silent receiver may have the WAL.
  current_.outdated = current.unreached && (was_outdated || cut_off) && !HasMetFork(current);
  if (current.standby.damage || current_.outdated) {
    if (!notes_.replaceable()) notes_.service = MirrorNotes::kDamaged;
  } else if (current.cleared || (was_outdated && notes_.service == MirrorNotes::kDamaged)) {
    notes_.service = MirrorNotes::kInService;
  }
}

void Lifecycle::ReviewCurrent(const Outlook& outlook, Instant now) {
  const Replica::Report& current = current_.report;
  const StandbyStatus& standby = current.standby;
  const Health& health = current.health;
  ReviewService(outlook);

  // A fork does not show with no word from the plant, with only its first, or with no room to fetch WAL. Only
  // damaged files are replaced in that state.
  const bool blind =
      standby.damage && !AtGapOrFork(current) &&
      (current.undecided || current.log.full || Staleness(outlook.For(current.log.run).heard, now));
  current_.ahead = HasMetFork(current) || blind ? Discontinuity::kFork : Discontinuity::kGap;
  notes_.descent = current.descent;
  if (standby.unproven && health.state == State::kLive && !std::exchange(current_.unproven, true) &&
      !notes_.order)
    notes_.order = ReseedOrder();
  ReviewUnaskedOrder(outlook);
  ReviewOrder(outlook);
  if (WantsAnother()) {
    const Outlook own = outlook.For(current.log.run);
    const Situation situation{own, current.log, standby, now};
    const Intervals offered = situation.Offered();
    current_.reach = std::max(current_.reach, ReachFrom(offered, situation.tip()));
    if (current_.outdated)
      current_.shown_reach = std::max(current_.shown_reach, ReachFrom(offered, current.unreached->lsn));
    staged_.continues =
        staged_.replica &&
        (Continues(staged_.report, current, current_.reach, offered, outlook) ||
         (current_.outdated && HasAllShown(staged_.report, current, current_.shown_reach, outlook)));
  }
  current_.replica->FetchFarAhead(WantsAnother());
  current_.replica->Rest(HasGivenUp() && health.cause == "fork");
  current_.follows = health.state == State::kLive || (health.cause == kUnanswerableCause && current.current &&
                                                      now - current.current->at <= Judge::kLiveLimit);

  // A patch would wait for an order, which a whole database need not.
  const bool at_gap =
      AtGap(current) && !standby.damage && (!current_.outdated || notes_.MayPass(Discontinuity::kGap));
  const bool undecided = health.state != State::kHalted && health.state != State::kLive;
  current_.patient.reset();
  if ((at_gap || undecided) && !current.log.pinned) {
    current_.patient = {PgdataOf(current_.replica->directory()),
                        current_.replica->standby().private_conninfo(),
                        current.log.system_id,
                        current.log.tip.point.lsn,
                        standby.replayed,
                        !standby.checking.empty(),
                        at_gap && standby.consistent && standby.replayed >= current.log.tip.record_end};
  }
}

// A gap may hide a fork, so `at_a_gap` passes it only on proof that there is none.
void Lifecycle::ReviewUnaskedOrder(const Outlook& outlook) {
  const Replica::Report& current = current_.report;
  const Life life = outlook.heard ? outlook.heard->beacon.life() : 0;
  if (life == 0) return;
  if (notes_.descent.ProvenIn(life)) {
    if (AtGap(current) && settings_.skips_gaps && current.log.unproven.empty() &&
        notes_.service != MirrorNotes::kExpendable)
      WantPastGap(/*unasked=*/!notes_.MayPass(Discontinuity::kGap) || notes_.order->unasked);
  } else if (notes_.order && notes_.order->unasked) {
    spdlog::info("the reseed is withdrawn, since the plant is no longer proven to have this history");
    notes_.order =
        notes_.order->scope == ReseedOrder::kOnlyForGap ? std::nullopt : std::optional(ReseedOrder());
  }
}

// An order is for what had stopped the mirror when it was given.
void Lifecycle::ReviewOrder(const Outlook& outlook) {
  const Replica::Report& current = current_.report;
  if (!notes_.order) return;
  auto& [scope, gap_end, unasked] = *notes_.order;
  const Lsn tip = current.log.tip.point.lsn;
  if (scope == ReseedOrder::kOnlyForGap && gap_end == 0) gap_end = tip + 1;  // An earlier release stored it.
  // A halt can end with the fibre cut, with the primary down, or under a wrong clock.
  const Beacon* beacon = outlook.heard ? &outlook.heard->beacon : nullptr;
  const bool none_is_named =
      beacon && (!beacon->plant || (beacon->run == current.log.run && tip >= beacon->plant->cut.lsn));
  const bool has_all = none_is_named && outlook.answering > 0 && !AtGap(current) &&
                       !HasStopped(current.health) && !AwaitsOrder() &&
                       !NextAbove(HeldLog(outlook.catalog.runs, current.log.system_id), tip);
  const bool live = current.log_health.state == State::kLive;
  const bool gap_is_over = live || HasMetFork(current) || (gap_end != 0 ? tip >= gap_end : has_all);
  if (scope == ReseedOrder::kOnlyForGap && gap_is_over) {
    spdlog::info("the reseed is withdrawn, since it was only to pass a gap");
    notes_.order.reset();
  } else if (live || (gap_is_over && scope != ReseedOrder::kPastFork)) {
    notes_.order = ReseedOrder();
  }
}

bool Lifecycle::AwaitsOrder() const {
  const Replica::Report& staged = staged_.report;
  // Beside damaged files, it need not be live to be of use.
  const bool will_do =
      staged.health.state == State::kLive ||
      (current_.report.standby.damage && staged.standby.consistent && staged.health.state == State::kStale);
  return WantsAnother() && !MaySwitch() && (patch_is_ready_ || will_do);
}

bool Lifecycle::StagedAwaitsComparison() const {
  return current_.report.standby.open && staged_.report.health.state == State::kLive &&
         staged_.replica->uncompared() && !staged_.compared;
}

Seeder::Progress Lifecycle::Building() const {
  Seeder::Progress progress = seeder_.progress();
  if (const auto staged = staged_.HealthIfRunning())
    progress.doing = fmt::format("the new database is {}: {}", StateName(staged->state), staged->reason);
  if (StagedAwaitsComparison()) progress.doing = "the new database is being compared with the plant's copy";
  if (AwaitsOrder()) progress.doing = kAwaitsOrder;
  if (obstacle_) progress.doing = obstacle_->Text();
  return progress;
}

bool Lifecycle::awaits_order() const {
  const std::lock_guard lock(mutex_);
  return AwaitsOrder();
}

bool Lifecycle::staged_awaits_comparison() const {
  const std::lock_guard lock(mutex_);
  return StagedAwaitsComparison();
}

Lifecycle::Condition Lifecycle::condition() const {
  const std::lock_guard lock(mutex_);
  const Replica::Report& current = current_.report;
  return {.stands_still =
              current.standby.open && current.health.state == State::kHalted && HasStopped(current.health),
          .awaits_comparison = current.awaits_comparison,
          .follows = current_.follows};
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
  if (!notes_.order) notes_.order = ReseedOrder();
  lock.unlock();
  SaveNotes();
}

void Lifecycle::Reseed() {
  std::unique_lock lock(mutex_);
  const Replica::Report& current = current_.report;
  if (AtGap(current)) {
    WantPastGap();
  } else if (current_.replica || notes_.order ||
             !notes_.replaceable()) {  // A first build is as new as can be.
    const bool awaits_order = AwaitsOrder();
    auto [scope, gap_end, unasked] = notes_.order.value_or(ReseedOrder());
    if (scope == ReseedOrder::kOnlyForGap) scope = ReseedOrder::kPastGap;
    if (HasStopped(current.health) || awaits_order) {
      // It passes a fork only if the status has told the operator of one.
      const bool fork = awaits_order ? current_.ahead == Discontinuity::kFork
                                     : AtGapOrFork(current) && !current.standby.damage;
      scope = std::max(scope, fork ? ReseedOrder::kPastFork : ReseedOrder::kPastGap);
      gap_end = GapEnd(current) == 0 ? 0 : std::max(gap_end, GapEnd(current));
    }
    notes_.order = {current.astray ? ReseedOrder::kPastFork : scope, gap_end};
  }
  lock.unlock();
  SaveNotes();
}

void Lifecycle::WantPastGap(bool unasked) {
  const ReseedOrder before = notes_.order.value_or(ReseedOrder{ReseedOrder::kOnlyForGap});
  notes_.order = {before.scope == ReseedOrder::kSameHistory ? ReseedOrder::kPastGap : before.scope,
                  std::max(before.gap_end, GapEnd(current_.report)), unasked};
}

Result<bool> Lifecycle::ReseedIfAtGap() {
  std::unique_lock lock(mutex_);
  if (!AtGap(current_.report)) return false;
  WantPastGap();
  lock.unlock();
  machine_.Log("reseed", "it is asked over the channel to move on from its gap", true);
  TRY(WriteNotes());
  return true;
}

void Lifecycle::CancelReseed() {
  std::unique_lock lock(mutex_);
  notes_.order.reset();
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
  staged_.compared = staged_.replica != nullptr;
}

Result<Replica::Loan> Lifecycle::Lend(Use use) {
  const std::lock_guard lock(mutex_);
  if (use == Use::kCompareStaged) {
    if (!staged_.replica) return Fail("it has no new database");
    return staged_.replica->Lend();
  }
  const Replica::Report& current = current_.report;
  const StandbyStatus& standby = current.standby;
  const bool fit_to_seed = standby.open && standby.checked && current.health.state != State::kHalted;
  // A page in doubt can be why nobody can be answered, and only a comparison ends the doubt.
  const bool fit_to_compare =
      current.awaits_comparison ||
      ((standby.open || current.health.cause == kUnanswerableCause) && standby.checked);
  const bool fit_to_repair = (standby.open && standby.checked) || standby.damage;
  const bool fit = use == Use::kSeed ? fit_to_seed : use == Use::kRepair ? fit_to_repair : fit_to_compare;
  if (!fit) return Fail("it has no sound database to copy");
  return current_.replica->Lend();
}

}  // namespace pgdiode
