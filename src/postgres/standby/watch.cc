#include "postgres/standby/watch.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "postgres/standby/access/tcp_sessions.h"
#include "postgres/standby/process/own_session.h"
#include "postgres/standby/readers/cores.h"
#include "postgres/standby/readers/fitness.h"
#include "postgres/standby/readers/replay_wait.h"

namespace pgdiode {
namespace {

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
          wake),
      audits_(storage.board(), wake),
      rebuilds_(audit_, storage.board(), wake),
      lock_room_(wake),
      stranded_lock_(storage.board().loan, wake),
      lookout_(config.layout, directory.major_version(), feed, config.wal_ahead),
      stalls_(ConflictPatience(config.role)) {}

Result<std::unique_ptr<Watch>> Watch::Start(const StandbyConfig& config, const DataDirectory& directory,
                                            Postmaster& server, Limits limits, Libraries preloaded,
                                            WalFeed& feed, Storage& storage, FileCopyGuard& file_copies,
                                            Signal& wake, std::stop_token stop) {
  std::unique_ptr<Watch> watch(
      new Watch(config, directory, server, feed, storage, file_copies, wake, std::move(stop)));
  watch->limits_ = std::move(limits);
  watch->installation_.Follow(directory.bin_dir() / "postgres");
  watch->preloaded_ = std::move(preloaded);
  const auto on_send = [&storage, &locks = watch->catalog_locks_](Timeline timeline, const Piece& piece) {
    locks.Note(piece);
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

// None may wait for what only the WAL that it holds can bring: see CatalogLocks. The room for locks is
// counted as taken, so it comes last.
std::vector<WalServer::Guard> Watch::Guards() {
  return {
      {"a restartpoint, since the plant has copied or moved a database's files",
       std::bind_front(&FileCopyGuard::MaySend, &file_copies_)},
      {"readers' transactions to end",
       [this](const Piece& piece) { return audits_.MaySend(piece, catalog_locks_.held()); }},
      {"readers to give back the plant's locks", std::bind_front(&StrandedLock::MaySend, &stranded_lock_)},
      {"transactions that are older than a table or an index that the plant has rebuilt",
       [this](const Piece& piece) { return !piece.rebuild || rebuilds_.MaySend(*piece.rebuild); }},
      {"readers to be locked out before a change of roles",
       [this](const Piece& piece) { return !piece.commit || gate_.MaySend(*piece.commit); }},
      {"room for its locks",
       [this](const Piece& piece) { return lock_room_.MaySend(piece, catalog_locks_.held()); }}};
}

Duration Watch::interval() const {
  return (gate_.busy() || audits_.busy() || rebuilds_.busy() || lock_room_.holding()) &&
                 Now() - last_advance_ < 200ms
             ? 1ms
             : 40ms;
}

std::optional<Watch::Restart> Watch::Tick(const Orders& orders) {
  const WalServer::Progress progress = wal_server_->progress();
  status_.flushed = progress.flushed;
  if (!session_) status_.replayed = std::max(status_.replayed, progress.replayed);

  StallDetector::Sample sample{.streaming = progress.streaming,
                               .streams = progress.streams,
                               .record_end = progress.record_end,
                               .flushed = progress.flushed,
                               .failed_reads = server_.failed_reads()};
  const Instant began = Now();
  const Result<> examined = Examine(orders, progress, sample);
  if (!examined && session_ && !session_->Query("SELECT")) session_.reset();
  if (!examined && Passes(SetbackIn(examined.error())) && catalog_locks_.held()) GiveWay(progress);
  if (session_ || server_.consistent())
    file_copies_.Tend(std::max(status_.replayed, progress.replayed), admitted_,
                      storage_.board().restartpoint);
  if (audit_) deadlocks_.Tend(catalog_locks_.held(), /*answered=*/examined.has_value());
  if (progress.disk_full) EndLargestSpiller();
  failing_.Set(!examined, began);
  stranded_lock_.Settle(/*may_recall=*/!audit_ || !admitted_ || audits_.drained() ||
                        failing_.Over(kBeforeCure));
  // No revocation waits for whatever else has failed.
  if (!examined && SetbackIn(examined.error()) != Setback::kInTheWay && session_ && gate_.open()) {
    std::ignore = gate_.Tend(*session_, status_.replayed, !objection_ && !adopter_.objection() && !restart_,
                             prober_->report()->refusals, lookout_.Tend(status_.replayed));
  }
  faulty_.Set(!examined && !Passes(SetbackIn(examined.error())), began);

  if (!session_) early_.Describe(sample);
  // Unless our queries got far enough to see to that themselves.
  if (!audit_ && !examined && catalog_locks_.held() &&
      sample.activity != StallDetector::Activity::kWaitingForReader &&
      sample.activity != StallDetector::Activity::kStopped && deaf_.Tend(stalls_.readers_overstay()))
    sample.activity = StallDetector::Activity::kWaitingForReader;
  if (sample.activity == StallDetector::Activity::kAsleep && storage_.awaited())
    sample.activity = StallDetector::Activity::kWaitingForSync;
  syncing_.Set(sample.activity == StallDetector::Activity::kWaitingForSync);
  sample.toiled = stalls_.slow() && effort_.HasGrown();
  sample.replayed = status_.replayed;
  const std::optional<std::string> stall = stalls_.Observe(sample, Now());
  status_.consistent = session_.has_value();
  status_.warnings = gate_.warnings();
  ReportOnReaders();
  if (const auto warning = adopter_.warning()) status_.warnings.push_back(*warning);
  if (const auto warning = audit_ ? audits_.warning() : shedder_.warning())
    status_.warnings.push_back(*warning);
  if (const auto warning = lock_room_.warning()) status_.warnings.push_back(*warning);
  if (stranded_lock_.warning()) status_.warnings.push_back(*stranded_lock_.warning());
  if (after_audits_)
    status_.warnings.push_back("the standby restarts once no transaction is open: " + after_audits_->reason);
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
  status_.stuck = Verdict(stall, examined, progress);

  // A server that has once read bad bytes can go on tripping over them after they were streamed afresh.
  looping_.Set(stall && !progress.error && !paused_.Over(0s) &&
               sample.activity != StallDetector::Activity::kStopped);
  if (failing_.Over(kBeforeCure) && (gate_.holding() || lock_room_.holding())) {
    return Restart{.reason = "a change of roles or a lock waits, and " + examined.error().message,
                   .at_once = true};
  }
  // A session that heeds no signal cannot be ended alone.
  if (looping_.Over(kBeforeCure) && stalls_.readers_overstay())
    return Restart{.reason = *stall, .at_once = true};
  if (!audit_ && gate_.ignored())
    return Restart{.reason = "a session that has lost its rights does not end", .at_once = true};
  if (!restart_ && looping_.Over(kBeforeCure)) return Restart{.reason = *stall, .for_stall = true};
  return restart_;
}

// Our queries may be waiting for replay, so the standby's own reports have to do.
void Watch::GiveWay(const WalServer::Progress& progress) {
  status_.replayed = std::max(status_.replayed, progress.replayed);
  rebuilds_.GiveWay(directory_.path(), progress.replayed);
  if (const Result<> gave = gate_.GiveWay(session_ ? &*session_ : nullptr, progress.replayed); !gave)
    spdlog::debug("cannot let a change of roles pass: {}", gave.error().Text());
}

// The commit that would free a catalog may lie behind a record that only this thread lets go. A login that is
// given up goes on waiting in the server, so no other follows it there.
Result<Connection> Watch::ConnectTo(const std::string& database) const {
  const auto waits_for_lock = [&] {
    return catalog_locks_.held() && OwnLoginWaits(directory_.path(), database);
  };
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
  if (!restart_ && installation_.settled()) restart_ = {.reason = "PostgreSQL has been updated"};
  // From version 15 on, every new session needs those files, for its statistics.
  if (directory_.major_version() >= 15 &&
      (HasLostSharedMemory(server_.pid()) || HasLostSharedMemory(session_->server_pid()))) {
    restart_ = {.reason =
                    "its files in /dev/shm were removed. Hint: run the mirror as a system user, or set "
                    "RemoveIPC=no in logind.conf",
                .at_once = true};
  }
  if (const Result<std::string> found = FindSuperuser(*session_)) {  // The plant may have locked the catalog.
    no_superuser_ = found->empty();
    if (!no_superuser_) superuser_ = *found;
  }
  return directory_.KeepPrivate();
}

Result<> Watch::Examine(const Orders& orders, const WalServer::Progress& progress,
                        StallDetector::Sample& sample) {
  if (!session_) {
    if (!directory_.IsReady()) return {};
    TRY(OpenSession(orders));
  }
  TRY(KeepAWayIn());

  const Row row = TRY(
      OnlyRow(TRY(session_->Query("SELECT pg_is_in_recovery(), "
                                  "(extract(epoch FROM pg_last_xact_replay_timestamp()) * 1000000)::int8, "
                                  "pg_last_wal_replay_lsn(), "
                                  "CASE WHEN pg_is_in_recovery() THEN pg_is_wal_replay_paused() END")),
              4));
  if (row[0] != "t") {
    restart_ = {.reason = "it has left recovery", .at_once = true};
    return {};
  }
  const Lsn replayed = TRY(ParseLsn(row[2]));
  if (replayed > std::exchange(status_.replayed, replayed)) last_advance_ = Now();
  std::optional<WallTime> time;
  if (!row[1].empty()) time = WallTime(TRY(ParseInteger(row[1])) * 1us);
  status_.replayed_time = TRY(last_commit_.Note(time, replayed, *session_));
  if (admitted_) TRY(lock_room_.Tend(*session_, replayed));  // Our other queries need room too.
  TRY(buffer_room_.Tend(*session_));
  sample.activity = TRY(ReplayActivity());
  TRY(catalog_locks_.Tend(*session_, replayed));
  admitted_ |= orders.admit_at && (replayed >= *orders.admit_at || progress.IsOverAt(replayed));
  if (admitted_) TRY(rebuilds_.Tend(*session_, replayed));
  audits_.WantDrained(after_audits_.has_value() || stranded_lock_.recalling());
  if (audit_ && admitted_) TRY(audits_.Tend(*session_, replayed, feed_.end().lsn, sample.activity));
  if (!restart_ && audits_.drained()) restart_ = after_audits_;
  const bool starved = sample.activity == StallDetector::Activity::kWaitingForWal &&
                       progress.awaited.empty() && !audits_.busy() && !rebuilds_.busy();
  TRY(stranded_lock_.Tend(*session_,
                          {.replayed = replayed, .starved = starved, .behind_audit = audits_.wants_loan()}));
  paused_.Set(row[3] == "t");
  if (row[3] == "t") TRY(HandlePause());

  if (!audit_ && reserved_for_ != progress.streams) TRY(ReserveCores(server_.pid(), *session_));
  reserved_for_ = progress.streams;
  TRY(directory_.BlockPromotion());
  if (const auto deaf = TRY(adopter_.Tend(*session_))) {
    restart_ = {.reason = *deaf, .at_once = true};
    return {};
  }
  TRY(CheckInventory(orders.inventory));
  if (!restart_ && adopter_.stale_zone())
    restart_ = {.reason = "the rules of the plant's time zone have changed"};
  if (!audit_ && admitted_) TRY(shedder_.Tend(*session_, progress.record_end, replayed));

  const bool fit = admitted_ && replayed >= rebuilds_.unguarded_until() && !objection_ &&
                   !adopter_.objection() && !restart_;
  if (fit && !prober_) prober_.emplace(directory_, wake_);
  if (prober_) {
    prober_->Order({superuser_, database_, gate_.open() ? gate_.admissions() : Admissions(),
                    preloaded_.unloadable, awaited_, unfit_, gate_.last_change() + inventories_});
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
  status_.open = verdict && !verdict->fault;
  status_.awaiting = verdict && verdict->slow ? verdict->fault->Text() : "";
  // Consistency is all else that a standby waits for before it accepts connections.
  no_snapshot_.Set(!session_ && server_.consistent() && !directory_.IsReady());
  if (no_snapshot_.Over(1s)) {
    status_.awaiting =
        "PostgreSQL lets nobody in, because a transaction with over 64 subtransactions was open on the plant "
        "at the checkpoint that it started from. Hint: end that transaction. The mirror opens within about "
        "15 s of that";
  }
  // One that is being built has no readers, and must not wait for them.
  if (!status_.unanswerable) status_.unanswerable_from = status_.replayed;
  status_.unanswerable = has_port_ && verdict && !verdict->slow ? verdict->fault : std::nullopt;
  if (!probed) return;
  std::ranges::copy(probed->refusals.Sentences(), std::back_inserter(status_.warnings));
  if (verdict) std::ranges::copy(verdict->warnings, std::back_inserter(status_.warnings));
}

Result<> Watch::CheckInventory(const std::shared_ptr<const Inventory>& inventory) {
  // The operator may install what is missing.
  const bool lacking =
      objection_ || adopter_.objection() || !unfit_.empty() || !preloaded_.unloadable.empty();
  if (inventory == checked_ && (!lacking || Now() < next_check_)) return {};
  std::optional<Error> objection = ObjectionOfSystem(*inventory, directory_.major_version());
  if (!objection) {
    Objections objections = TRY(ObjectionsOfServer(*inventory, *session_));
    objection = std::move(objections.to_all);
    unfit_ = std::move(objections.to_databases);
  }
  if (!objection) {
    TRY(CheckLibraries(*inventory));
    TRY(adopter_.Adopt(*inventory, *session_));
    if (!adopter_.removed().empty())
      RestartAfterAudits("the plant has removed the setting " + *adopter_.removed().begin());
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
  after_audits_.reset();
  if (!awaited_.empty()) RestartAfterAudits("the plant now preloads " + *awaited_.begin());
  return {};
}

void Watch::RestartAfterAudits(std::string reason) {
  (audit_ && gate_.open() ? after_audits_ : restart_) = {.reason = std::move(reason)};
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
    if (value > limits_.at(name))
      restart_ = {.reason = fmt::format("the plant raised {} to {}", name, value)};
  }
  if (!restart_ && paused_.Over(kBeforeCure)) {
    spdlog::warn("resuming the standby's replay, which somebody paused");
    TRY(session_->Query("SELECT pg_wal_replay_resume()"));
  }
  return {};
}

Result<StallDetector::Activity> Watch::ReplayActivity() {
  // A busy plant never leaves replay still for this long, and the query below is not cheap.
  if (Now() - last_advance_ < 100ms) {
    to_end_ = 1;
    return StallDetector::Activity::kWorking;
  }
  ReplayWait wait = TRY(AskReplayWait(*session_, storage_.awaited()));
  // It takes its locks back inside its wait for WAL, and may go on reporting that.
  if (wait.activity == StallDetector::Activity::kWaitingForWal && stranded_lock_.taking_back())
    wait.activity = StallDetector::Activity::kWaitingForReader;
  if (wait.activity == StallDetector::Activity::kWaitingForReader && stalls_.readers_overstay()) {
    // Twice as many go each round, until replay moves. A client that never finishes its login is deaf too.
    if (!TRY(EndDeafSessions(*session_, wait, to_end_))) TRY(gate_.EndOtherSessions(*session_));
    to_end_ = std::min(2 * to_end_, 1024);
  }
  return wait.activity;
}

void Watch::EndLargestSpiller() {
  if (Now() < next_spill_check_) return;
  next_spill_check_ = Now() + 500ms;
  // A file can outlast its process, whose number may then be anybody's.
  const std::optional<pid_t> pid = LargestSpiller(directory_.path());
  if (pid && IsServerProcess(*pid, directory_.path()) && *pid != server_.pid()) {
    spdlog::warn("ending the session in process {}: replay needs the disk that its temporary files take",
                 *pid);
    EndSession(*pid);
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
  if (paused_.Over(0s) && !restart_) {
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
