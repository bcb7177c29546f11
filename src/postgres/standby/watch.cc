#include "postgres/standby/watch.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "postgres/files/control_file.h"
#include "postgres/standby/process/own_session.h"
#include "postgres/standby/readers/cores.h"
#include "postgres/standby/readers/fitness.h"

namespace pgdiode {
namespace {

using Activity = StallDetector::Activity;
using Piece = WalFilter::Piece;

// Long enough for the trouble to be seen and for a passing one to pass.
constexpr Duration kBeforeCure = 10s;
constexpr Duration kFrozenAfter = 500ms;  // A debugger may stop it for a moment.

Error NoSuperuser(const std::string& last) {
  return {"no superuser may log in, and the mirror needs one to check its standby",
          fmt::format(
              "on the plant, give LOGIN to {} or another superuser. It needs no password, and the plant's "
              "pg_hba.conf can go on rejecting it",
              last)};
}

}  // namespace

Watch::Watch(const StandbyConfig& config, const DataDirectory& directory, Postmaster& server, WalFeed& feed,
             Storage& storage, FileCopyGuard& file_copies, Signal& wake, std::stop_token stop)
    : directory_(directory),
      server_(server),
      feed_(feed),
      storage_(storage),
      file_copies_(file_copies),
      wake_(wake),
      stop_(std::move(stop)),
      audit_(config.role == StandbyConfig::kAudit),
      has_port_(config.port != 0),
      gate_(
          directory, server, config.reader_group, [this](const std::string& name) { return ConnectTo(name); },
          [this] { return Observe(); }, wake),
      audits_(storage.board(), wake),
      rebuilds_(audit_, storage.board(), wake),
      lock_room_(wake),
      stranded_lock_(storage.board().loan, wake),
      lookout_(config.layout, directory.major_version(), feed, config.wal_ahead),
      stalls_(ConflictPatience(config.role)),
      backup_checkpoint_(ParseLsn(ReadLabelField(directory.path(), "CHECKPOINT LOCATION")).value_or(0)) {}

Result<std::unique_ptr<Watch>> Watch::Start(const StandbyConfig& config, const DataDirectory& directory,
                                            Postmaster& server, Limits limits, Libraries preloaded,
                                            WalFeed& feed, Storage& storage, FileCopyGuard& file_copies,
                                            Signal& wake, std::stop_token stop) {
  std::unique_ptr<Watch> watch(
      new Watch(config, directory, server, feed, storage, file_copies, wake, std::move(stop)));
  watch->limits_ = std::move(limits);
  watch->installation_.Follow(directory.bin_dir() / "postgres");
  watch->preloaded_ = std::move(preloaded);
  const auto on_send = [&storage, &wake, &quiet = watch->quiet_](Timeline timeline, const Piece& piece) {
    if (quiet) wake.Notify();
    storage.Expect(timeline, piece.start, piece.start + piece.bytes.size());
  };
  watch->wal_server_ =
      TRY(WalServer::Start({.socket = &directory.wal_socket(),
                            .pgdata = directory.path(),
                            .given_before = storage.given_before(),
                            .layout = config.layout,
                            .major_version = directory.major_version(),
                            .disk_reserve_bytes = config.disk_reserve_bytes,
                            .guards = watch->Guards(),
                            .on_send = on_send,
                            .on_replayed = std::bind_front(&Storage::NoteReplayed, &storage)},
                           feed));
  return watch;
}

// The room for locks is counted as taken, so it comes last.
std::vector<WalServer::Guard> Watch::Guards() {
  return {
      {"a restartpoint, since the plant has copied or moved a database's files",
       std::bind_front(&FileCopyGuard::MaySend, &file_copies_)},
      {"readers' transactions to end", std::bind_front(&AuditGuard::MaySend, &audits_)},
      {"readers to give back the plant's locks", std::bind_front(&StrandedLock::MaySend, &stranded_lock_)},
      {"transactions that are older than a table or an index that the plant has rebuilt",
       [this](const Piece& piece) { return !piece.rebuild || rebuilds_.MaySend(*piece.rebuild); }},
      {"readers to be locked out before a change of roles",
       [this](const Piece& piece) { return !piece.commit || gate_.MaySend(*piece.commit); }},
      {"room for its locks", std::bind_front(&LockRoom::MaySend, &lock_room_)}};
}

// Replay keeps up with a plant that writes little but heartbeats, and no reader is at work.
bool Watch::IsQuiet() const {
  const auto at_work = [](const Backend& backend) {
    return backend.type == Backend::Type::kReader &&
           (backend.xact_start != 0 || backend.untracked_transaction != 0);
  };
  return status_.open && !failing_.Over(0s) && RestartCauses().empty() && !audits_.busy() &&
         seen_.replay_locks.empty() && !seen_.Any(at_work) && Now() - last_advance_ < 2s &&
         Now() - advance_before_ > 500ms && feed_.end().lsn <= status_.replayed;
}

Duration Watch::interval() const {
  if (quiet_) return 250ms;
  return (gate_.busy() || audits_.busy() || rebuilds_.busy() || lock_room_.holding()) &&
                 Now() - last_advance_ < 200ms
             ? 1ms
             : 40ms;
}

void Watch::Tick(const Orders& orders) {
  const WalServer::Progress progress = wal_server_->progress();
  status_.flushed = progress.flushed;
  if (!session_) status_.replayed = std::max(status_.replayed, progress.replayed);

  StallDetector::Sample sample{.streaming = progress.streaming,
                               .streams = progress.streams,
                               .record_end = progress.record_end,
                               .flushed = progress.flushed,
                               .failed_reads = directory_.bulletin().page().failed_reads};
  const Instant began = Now();
  const Result<> supervised = Supervise(orders, progress, sample);
  const Result<> examined = supervised ? Examine(orders, progress) : supervised;
  if (supervised && !examined && session_ && !session_->Query("SELECT")) session_.reset();
  own_query_waits_ =
      supervised && !examined && Passes(SetbackIn(examined.error())) && seen_.ReplayLocksCatalog();
  if (const Result<> released = own_query_waits_ ? gate_.ReleaseUnread(status_.replayed) : Result<>();
      !released)
    spdlog::debug("cannot let a change of roles pass: {}", released.error().Text());
  if (session_ || directory_.bulletin().page().consistent)
    file_copies_.Tend(std::max(status_.replayed, progress.replayed), admitted_,
                      storage_.board().restartpoint);
  if (progress.disk_full) EndLargestSpiller();
  failing_.Set(!examined, began);
  stranded_lock_.Settle(/*may_recall=*/!audit_ || !admitted_ || audits_.drained() ||
                        failing_.Over(kBeforeCure));
  // No revocation waits for whatever else has failed.
  if (!examined && SetbackIn(examined.error()) != Setback::kInTheWay && session_ && gate_.open()) {
    std::ignore =
        gate_.Tend(*session_, status_.replayed, !objection_ && !adopter_.objection() && !RestartBarsReaders(),
                   prober_->report()->refusals, lookout_.Tend(status_.replayed));
  }
  faulty_.Set(!examined && !Passes(SetbackIn(examined.error())), began);

  // That record may be gigabytes on, and until it comes nothing can be replayed.
  if (!session_ && sample.record_end <= backup_checkpoint_) sample.record_end = 0;
  syncing_.Set(sample.activity == StallDetector::Activity::kWaitingForSync);
  const Backend* const startup = seen_.Find(Backend::Type::kStartup);
  sample.toiled = stalls_.slow() && startup != nullptr && effort_.HasGrown(startup->pid);
  sample.replayed = status_.replayed;
  stall_ = stalls_.Observe(sample, Now());
  status_.consistent = session_.has_value();
  status_.warnings = gate_.warnings();
  ReportOnReaders();
  if (const auto warning = adopter_.warning()) status_.warnings.push_back(*warning);
  if (const auto warning = audit_ ? audits_.warning() : shedder_.warning())
    status_.warnings.push_back(*warning);
  if (const auto warning = lock_room_.warning()) status_.warnings.push_back(*warning);
  if (stranded_lock_.warning()) status_.warnings.push_back(*stranded_lock_.warning());
  if (const auto warning = buffer_room_.warning()) status_.warnings.push_back(*warning);
  if (syncing_.Over(5s))
    status_.warnings.emplace_back("replay waits for the disk to sync the mirror's WAL: check that disk");
  if (rebuilds_.warning()) status_.warnings.push_back(*rebuilds_.warning());
  if (!progress.awaited.empty() && !audits_.warning() && !rebuilds_.warning())
    status_.warnings.push_back(fmt::format("replay waits for {}", progress.awaited));
  if (const auto& file = installation_.changed()) {
    status_.warnings.push_back(
        fmt::format("{} has changed under the standby, so its libraries may not load. It restarts once the "
                    "update is over",
                    file->string()));
  }
  RenewIdentity();
  if (!renewed_) status_.warnings.push_back("the last certificate stays in use: " + renewed_.error().Text());
  status_.stuck = Verdict(stall_, examined, progress);
  quiet_ = true;  // First, so that WAL which comes meanwhile is not missed.
  quiet_ = IsQuiet();

  // A server that has once read bad bytes can go on tripping over them after they were streamed afresh.
  looping_.Set(stall_ && !progress.error && !paused_.Over(0s) &&
               sample.activity != StallDetector::Activity::kStopped);
  if (failing_.Over(kBeforeCure) && (gate_.holding() || (!supervised && lock_room_.holding()))) {
    unusable_ = "a change of roles or a lock waits, and " + examined.error().message;
  } else if (looping_.Over(kBeforeCure) && stalls_.readers_overstay()) {
    unusable_ = stall_;  // A session that heeds no signal cannot be ended alone.
  } else if (!audit_ && gate_.ignored()) {
    unusable_ = "a session that has lost its rights does not end";
  }
}

std::vector<RestartCause> Watch::RestartCauses() const {
  using enum RestartCause::Urgency;
  std::vector<RestartCause> causes;
  if (unusable_) causes.push_back({kImmediate, *unusable_});
  if (adopter_.stale_zone()) causes.push_back({kPrompt, "the rules of the plant's time zone have changed"});
  if (!awaited_.empty()) causes.push_back({kAfterAudits, "the plant now preloads " + *awaited_.begin()});
  if (!adopter_.removed().empty())
    causes.push_back({kAfterAudits, "the plant has removed the setting " + *adopter_.removed().begin()});
  if (raised_limit_) causes.push_back({kDegraded, *raised_limit_});
  if (stall_ && looping_.Over(kBeforeCure)) causes.push_back({kStalled, *stall_});
  if (installation_.settled()) causes.push_back({kPlanned, "PostgreSQL has been updated"});
  return causes;
}

// A closed standby is restarted at once for any cause, so it does not open first.
bool Watch::RestartBarsReaders() const {
  return std::ranges::any_of(RestartCauses(), [this](const RestartCause& cause) {
    return gate_.open() ? !cause.AllowsReaders(audit_) : cause.urgency != RestartCause::kStalled;
  });
}

Result<Observation> Watch::Observe(const ActivityRequest& request) const {
  return pgdiode::Observe(directory_.bulletin().page().activity, request,
                          [this] { return stop_.stop_requested() || server_.Ended(); });
}

Result<> Watch::Supervise(const Orders& orders, const WalServer::Progress& progress,
                          StallDetector::Sample& sample) {
  drained_ = false;
  if (directory_.bulletin().page().activity.worker == 0) {
    if (IsStopped(server_.pid())) sample.activity = Activity::kStopped;
    return directory_.IsReady() ? Fail("its background worker has not started") : Result<>();
  }
  admitted_ |= session_ && orders.admit_at &&
               (status_.replayed >= *orders.admit_at || progress.IsOverAt(status_.replayed));
  seen_ = TRY(Observe({.relation = audit_ && admitted_ ? audits_.Prepare() : LockLoan::Relation(),
                       .locks_needed = lock_room_.needed()}));
  if (session_ && !seen_.Find(session_->server_pid())) session_.reset();
  if (!directory_.bulletin().page().consistent) {
    // It may wait for a long time as it starts, whatever for.
    sample.activity = JudgeActivity();
    if (sample.activity == Activity::kWaitingForWal || sample.activity == Activity::kWaitingForReader)
      sample.activity = storage_.awaited() ? Activity::kWaitingForSync : Activity::kAsleep;
    return {};
  }
  if (!seen_.in_recovery) unusable_ = "it has left recovery";
  if (seen_.replayed > std::exchange(status_.replayed, seen_.replayed))
    advance_before_ = std::exchange(last_advance_, seen_.at);
  sample.activity = JudgeActivity();
  for (const Backend& backend : seen_.backends) sample.blockers += backend.conflicts ? backend.pid : 0;
  for (const Termination& session : GuardReplay(progress, sample.activity, orders.drain)) Terminate(session);
  if (cpu_set_t cores; !audit_ && admitted_ && sched_getaffinity(0, sizeof cores, &cores) == 0) {
    for (const pid_t pid : shedder_.Decide(seen_, progress.record_end, CPU_COUNT(&cores))) kill(pid, SIGINT);
  }
  drained_ = orders.drain && audits_.drained();
  if (audit_ && sample.activity == Activity::kWaitingForReader) ResumeStoppedReaders();
  return {};
}

Activity Watch::JudgeActivity() const {
  if (seen_.at - last_advance_ < 100ms) return Activity::kWorking;  // Short waits are part of its work.
  for (const Backend::Type type :
       {Backend::Type::kStartup, Backend::Type::kWalReceiver, Backend::Type::kWriter}) {
    const auto stopped = [&](const Backend& backend) {
      return backend.type == type && (type != Backend::Type::kWriter || backend.wait == Backend::Wait::kIo) &&
             IsStopped(backend.pid);
    };
    if (seen_.Any(stopped)) return Activity::kStopped;
  }
  const Activity activity = ReplayActivity(seen_, storage_.awaited());
  // It takes its locks back inside its wait for WAL, and may go on reporting that.
  return activity == Activity::kWaitingForWal && stranded_lock_.taking_back() ? Activity::kWaitingForReader
                                                                              : activity;
}

Terminations Watch::GuardReplay(const WalServer::Progress& progress, Activity activity, bool drain) {
  Terminations ended = buffer_room_.Decide(seen_, PrivateMemory);
  const auto add = [&](const Terminations& more) { ended.insert(ended.end(), more.begin(), more.end()); };
  add(blocked_clients_.Decide(seen_, activity == Activity::kWaitingForReader && stalls_.readers_overstay()));
  audits_.WantDrained(drain || stranded_lock_.recalling());
  if (admitted_) {
    add(lock_room_.Decide(seen_));
    rebuilds_.Decide(seen_);
    if (audit_) add(audits_.Decide(seen_, {feed_.end().lsn, activity, own_query_waits_}));
  }
  const bool starved = activity == Activity::kWaitingForWal && progress.awaited.empty() && !audits_.busy() &&
                       !rebuilds_.busy();
  stranded_lock_.Decide(seen_, {.starved = starved, .behind_audit = audits_.wants_loan()});
  return ended;
}

// Replay can wait for a session that has no transaction, as when a database is dropped. No one would look
// there.
void Watch::ResumeStoppedReaders() {
  if (Now() < next_resume_) return;
  next_resume_ = Now() + 1s;
  for (const Backend& reader : seen_.Readers([](const Backend& backend) { return IsStopped(backend.pid); })) {
    spdlog::warn("resuming the stopped session in process {}: replay may be waiting for it", reader.pid);
    kill(reader.pid, SIGCONT);
  }
}

// The commit that would free a catalog may lie behind a record that only this thread lets go. A login that is
// given up goes on waiting in the server, so no other follows it there.
Result<Connection> Watch::ConnectTo(const std::string& database) const {
  const auto waits_for_lock = [&] { return gate_.LoginWouldWait(database); };
  return OpenOwnSession(directory_.Conninfo(superuser_, database), directory_.major_version(), stop_,
                        waits_for_lock);
}

Result<> Watch::OpenSession(const Orders& orders) {
  std::optional<Error> failure;
  for (const std::string& role : std::set{orders.inventory->superuser, orders.superuser}) {
    for (const char* database : {"postgres", "template1"}) {  // The plant may have dropped either.
      superuser_ = role;
      Result<Connection> opened = ConnectTo(database);
      if (opened) {
        session_ = std::move(*opened);
        database_ = database;
        reserved_for_.reset();
        if (const auto libraries =
                session_->QueryValue("SELECT setting FROM pg_config() WHERE name = 'PKGLIBDIR'"))
          installation_.Follow(Path(*libraries) / "plpgsql.so");
        return {};
      }
      if (!failure || SetbackIn(*failure) == Setback::kNoLogin) failure = opened.error();
    }
  }
  return Fail(*failure);
}

// Our own session outlives what keeps new ones out.
Result<> Watch::KeepAWayIn() {
  if (Now() < next_way_in_ && !failing_.Over(0s)) return {};
  next_way_in_ = Now() + 1s;
  installation_.Look(Now());
  CheckSharedMemory();
  if (Now() >= next_superuser_ || superuser_as_of_ != gate_.last_change() || failing_.Over(0s)) {
    if (const Result<std::string> found =
            FindSuperuser(*session_)) {  // The plant may have locked the catalog.
      no_superuser_ = found->empty();
      if (!no_superuser_) superuser_ = *found;
      superuser_as_of_ = gate_.last_change();
      next_superuser_ = Now() + 1min;
    }
  }
  return directory_.KeepPrivate();
}

// From version 15 on, every new session needs the server's files in /dev/shm, for its statistics.
void Watch::CheckSharedMemory() {
  if (directory_.major_version() >= 15 && session_ &&
      (HasLostSharedMemory(server_.pid()) || HasLostSharedMemory(session_->server_pid()))) {
    unusable_ =
        "its files in /dev/shm were removed. Hint: run the mirror as a system user, or set RemoveIPC=no in "
        "logind.conf";
  }
}

Result<> Watch::Examine(const Orders& orders, const WalServer::Progress& progress) {
  if (!seen_.in_recovery) return {};
  if (!session_) {
    if (!directory_.IsReady()) return {};
    TRY(OpenSession(orders));
    wake_.Notify();  // The next round may admit readers.
  }
  TRY(KeepAWayIn());

  const Lsn replayed = status_.replayed = seen_.replayed;
  const auto time = seen_.commit_time != 0 ? std::optional(WallTime(seen_.commit_time * 1us)) : std::nullopt;
  status_.replayed_time = TRY(last_commit_.Note(time, replayed, *session_));
  paused_.Set(seen_.paused);
  if (seen_.paused) TRY(HandlePause());

  const pid_t worker = directory_.bulletin().page().activity.worker;
  if (!audit_ && reserved_for_ != progress.streams)
    ReserveCores(server_.pid(), seen_, {session_->server_pid(), worker});
  reserved_for_ = progress.streams;
  TRY(directory_.BlockPromotion());
  if (const auto deaf = TRY(adopter_.Tend(*session_))) {
    unusable_ = deaf;
    return {};
  }
  TRY(CheckInventory(orders.inventory));

  const bool fit = admitted_ && replayed >= rebuilds_.unguarded_until() && !objection_ &&
                   !adopter_.objection() && !RestartBarsReaders();
  if (fit && !prober_) prober_.emplace(directory_, wake_);
  if (prober_) {
    const bool nearly_full = std::ssize(seen_.backends) + 16 > limits_.at("max_connections");
    prober_->Order({superuser_, database_, gate_.open() ? gate_.admissions() : Admissions(),
                    preloaded_.unloadable, awaited_, unfit_, gate_.last_change() + inventories_, nearly_full,
                    orders.inventory});
  }
  const auto probed = prober_ ? prober_->report() : nullptr;
  return gate_.Tend(*session_, replayed, fit && probed && probed->inspected,
                    probed ? probed->refusals : Refusals(), lookout_.Tend(replayed));
}

void Watch::ReportOnReaders() {
  const auto probed = prober_ ? prober_->report() : nullptr;
  // After a long round, a stopped postmaster is what made it long, and has been reported already.
  const Instant before = std::exchange(last_round_, Now());
  frozen_.Set(IsStopped(server_.pid()), Now() - before > kLongRound ? before : Now());
  std::optional<Answerability> verdict;
  if (frozen_.Over(kFrozenAfter)) {
    verdict = {Error{"the standby's postmaster has been stopped by a signal, so nobody can log in",
                     fmt::format("send SIGCONT to process {}", server_.pid())}};
  } else if (session_ && no_superuser_) {
    verdict = {NoSuperuser(superuser_)};
  } else if (adopter_.objection()) {
    verdict = {adopter_.objection()};
  } else if (gate_.open() && gate_.admissions().empty()) {
    verdict = {Error{"no role may log in", gate_.warnings().empty()
                                               ? "on the plant, grant the readers' group to one"
                                               : gate_.warnings().front()}};
  } else if (probed && (gate_.open() || !probed->inspected)) {
    verdict = probed->verdict;
  }
  status_.admitting = gate_.open();
  status_.open = verdict && !verdict->fault;
  status_.awaiting = verdict && verdict->slow ? verdict->fault->Text() : "";
  // Consistency is all else that a standby waits for before it accepts connections.
  no_snapshot_.Set(!session_ && directory_.bulletin().page().consistent && !directory_.IsReady());
  if (no_snapshot_.Over(1s)) {
    status_.awaiting =
        "PostgreSQL lets nobody in, because a transaction with over 64 subtransactions was open on the plant "
        "at the checkpoint that it started from. Hint: end that transaction. The mirror opens within about "
        "15 s of that";
  }
  // One that is being built has no readers, and must not wait for them.
  if (!status_.unanswerable) status_.unanswerable_from = status_.replayed;
  const bool unanswerable = has_port_ && verdict && verdict->fault && !verdict->slow;
  // A fault that a restart is about to cure is no halt.
  if (unanswerable && !status_.unanswerable) CheckSharedMemory();
  status_.unanswerable = unanswerable && !unusable_ ? verdict->fault : std::nullopt;
  if (!probed) return;
  std::ranges::copy(probed->refusals.Sentences(), std::back_inserter(status_.warnings));
  if (verdict) std::ranges::copy(verdict->warnings, std::back_inserter(status_.warnings));
}

Result<> Watch::CheckInventory(const std::shared_ptr<const Inventory>& inventory) {
  // The operator may install what is missing.
  const bool lacking =
      objection_ || adopter_.objection() || !unfit_.empty() || !preloaded_.unloadable.empty();
  if (inventory == checked_ && (!lacking || Now() < next_check_)) return {};
  status_.version = session_->server_version();
  status_.plant_version = inventory->version;
  status_.sender_version = inventory->sender_version;
  std::optional<Error> objection = ObjectionOfSystem(*inventory, directory_.major_version());
  if (!objection) {
    Objections objections = TRY(ObjectionsOfServer(*inventory, *session_));
    objection = std::move(objections.to_all);
    unfit_ = std::move(objections.to_databases);
  }
  if (!objection) {
    TRY(CheckLibraries(*inventory));
    TRY(adopter_.Adopt(*inventory, *session_));
  }
  objection_ = objection;
  inventories_ += std::exchange(checked_, inventory) != inventory;
  next_check_ = Now() + 5s;
  return {};
}

Result<> Watch::CheckLibraries(const Inventory& inventory) {
  const std::vector<std::string> wanted = inventory.LibrariesToPreload();
  std::set<std::string> awaited;
  std::erase_if(preloaded_.unloadable,
                [&](const std::string& library) { return std::ranges::count(wanted, library) == 0; });
  for (const std::string& library : wanted) {
    if (std::ranges::count(preloaded_.loaded, library) > 0) continue;
    const bool installed =
        !TRY(session_->Query("SELECT FROM pg_available_extensions() WHERE name = $1", {library})).empty();
    if (installed && !absent_.contains(library) && preloaded_.unloadable.contains(library)) continue;
    if (installed) {
      awaited.insert(library);
    } else {
      absent_.insert(library);
      preloaded_.unloadable.insert(library);
    }
  }
  awaited_ = std::move(awaited);
  return {};
}

void Watch::RenewIdentity() {
  if (Now() < next_renewal_) return;
  next_renewal_ = Now() + 2s;
  const Result<bool> changed = directory_.WriteIdentity();
  renewed_ = changed ? Result<>() : Fail(changed.error());
  if (!changed.value_or(false)) return;
  spdlog::info("new connections get the new certificate");
  server_.Send(SIGHUP);
}

Result<> Watch::HandlePause() {
  // Replay pauses itself at a limit that is higher than ours, once it has put that in pg_control.
  for (const auto& [name, value] : TRY(directory_.RequiredLimits())) {
    if (value > limits_.at(name)) raised_limit_ = fmt::format("the plant raised {} to {}", name, value);
  }
  if (!raised_limit_ && paused_.Over(kBeforeCure)) {
    spdlog::warn("resuming the standby's replay, which somebody paused");
    TRY(session_->Query("SELECT pg_wal_replay_resume()"));
  }
  return {};
}

void Watch::EndLargestSpiller() {
  if (Now() < next_spill_check_) return;
  next_spill_check_ = Now() + 500ms;
  // A file can outlast its process, whose number may then be anybody's.
  const std::optional<pid_t> pid = LargestSpiller(directory_.path());
  if (pid && IsServerProcess(*pid, directory_.path()) && *pid != server_.pid()) {
    Terminate({*pid, "replay needs the disk that its temporary files take"});
  }
}

std::optional<Error> Watch::Verdict(const std::optional<std::string>& stall, const Result<>& examined,
                                    const WalServer::Progress& progress) const {
  const std::string at = FormatLsn(status_.replayed);
  if (auto refusal = file_copies_.refusal()) return refusal;
  if (objection_) return objection_;
  if (progress.IsOverAt(status_.replayed)) {
    return Error{"the plant ran with wal_level = minimal from here on, so its WAL leaves changes out",
                 "run `pgdiode resend --copy` on the plant side, and then `pgdiode reseed` here",
                 kNeedsNewerCopy};
  }
  if (raised_limit_) return std::nullopt;  // The restart that cures it is only waiting for its turn.
  if (paused_.Over(0s)) {
    return Error{
        "replay was paused at " + at,
        "it resumes within 10 s; find out who calls pg_wal_replay_pause(), and revoke that on the plant"};
  }
  // On a full disk, replay goes on until it has used the WAL that it was sent.
  const bool stopped = stall || status_.replayed >= progress.record_end;
  if (const auto& cause = stall && progress.error ? progress.error : progress.disk_full; cause && stopped) {
    return Error{fmt::format("replay is stuck at {}: {}", at, cause->message),
                 cause->hint.empty() ? "if this lasts, reseed this mirror" : cause->hint};
  }
  if (file_copies_.failing()) {
    return Error{fmt::format("replay is stuck at {}: it needs a restartpoint, which keeps failing", at),
                 "the log says why; free or repair the disk, or else reseed this mirror"};
  }
  if (stall) {
    const std::string complaint = server_.last_complaint();
    return Error{fmt::format("replay is stuck at {}: {}{}", at, *stall,
                             complaint.empty() ? "" : "; its last complaint was " + complaint),
                 "check the standby's disk and processes; if they are sound, reseed this mirror"};
  }
  // Replay may have yet to reach the role that the plant names.
  if (!examined && SetbackIn(examined.error()) == Setback::kNoLogin)
    return faulty_.Over(kBeforeCure) ? std::optional(NoSuperuser(superuser_)) : std::nullopt;
  if (faulty_.Over(2s) || (failing_.Over(kSlowestAnswer) && SetbackIn(examined.error()) == Setback::kSlow)) {
    return Error{"cannot check the standby: " + examined.error().message,
                 !examined.error().hint.empty() && session_
                     ? examined.error().hint
                     : "check the standby's disk and processes, and that on the plant the database postgres "
                       "or template1 exists"};
  }
  return std::nullopt;
}

}  // namespace pgdiode
