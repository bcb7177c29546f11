#include "standby/running_server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "standby/access/setback.h"
#include "standby/readers/cores.h"

namespace pgdiode {

constexpr Duration kFrozenAfter = 500ms;  // A debugger may stop the postmaster for a moment.

RunningServer::RunningServer(const Parts& parts, Limits limits, CLibrary libc,
                             InventoryCheck::Libraries preloaded, std::stop_token stop)
    : parts_(parts),
      limits_(std::move(limits)),
      stop_(std::move(stop)),
      admin_(
          directory_, [this](const std::string& name) { return access_.guard().LoginWouldWait(name); },
          stop_),
      access_(
          parts.config, directory_, parts.server, admin_, parts.feed, [this] { return AskWorker(); },
          parts.wake),
      adopter_(
          directory_, servers_root_, /*keeps_removed=*/!audit(), [this] { return access_.guard().Reload(); },
          [this] { return admin_.ConnectTo(admin_.database()); }),
      inventory_(directory_.major_version(), audit(), std::move(libc), std::move(preloaded), adopter_),
      guards_(audit(), parts.storage.board(), parts.wake),
      replay_(parts.config.role, directory_, parts.server, parts.storage) {
  installation_.Follow(directory_.bin_dir() / "postgres");
  if (!directory_.root().is_own()) installation_.Follow(CLibrary::kGetconf);
}

Result<> RunningServer::StartFeeding() {
  using Piece = WalFilter::Piece;
  const auto on_send = [this](Timeline timeline, const Piece& piece) {
    if (quiet_) parts_.wake.Notify();
    parts_.storage.Expect(timeline, piece.start, piece.start + piece.bytes.size());
  };
  auto guards = guards_.ForWal(
      {"a restartpoint, since the plant has copied or moved a database's files",
       std::bind_front(&FileCopyGuard::MaySend, &parts_.file_copies)},
      {"readers to be locked out before a change of roles",
       [this](const Piece& piece) { return !piece.commit || access_.guard().MaySend(*piece.commit); }});
  guards.insert(guards.begin(),
                {"this mirror's turn to restart", [this](const Piece&) { return !holds_replay_; }});
  wal_server_ =
      TRY(WalServer::Start({.socket = &directory_.wal_socket(),
                            .pgdata = directory_.path(),
                            .given_before = parts_.storage.given_before(),
                            .layout = parts_.config.layout,
                            .major_version = directory_.major_version(),
                            .disk_reserve_bytes = parts_.config.disk_reserve_bytes,
                            .guards = std::move(guards),
                            .on_send = on_send,
                            .on_replayed = std::bind_front(&Storage::NoteReplayed, &parts_.storage)},
                           parts_.feed));
  return {};
}

AdmissionPolicy::Server RunningServer::Observe(const Orders& orders) {
  began_ = Now();
  replay_.BeginRound(wal_server_->progress(), connected());
  outcome_ = ObserveActivity(orders.drain);
  reach_ = outcome_ ? Reach::kActivity : Reach::kNothing;
  if (outcome_ && seen_.in_recovery) outcome_ = ObserveCatalogs(orders);
  AdmissionPolicy::Server server{.connected = connected(),
                                 .replayed = replay_.replayed(),
                                 .wal_is_over = replay_.progress().IsOverAt(replay_.replayed()),
                                 .guarded_from = guards_.guarded_from(),
                                 .unfit = inventory_.objection() || adopter_.objection(),
                                 .causes = RestartCauses()};
  access_.Observe(server);
  return server;
}

Result<Observation> RunningServer::AskWorker(const ActivityRequest& request) const {
  return pgdiode::Observe(directory_.bulletin().page().activity, request,
                          [this] { return stop_.stop_requested() || parts_.server.Ended(); });
}

// This needs no query, and so works whatever replay has locked.
Result<> RunningServer::ObserveActivity(bool drain) {
  drained_ = false;
  if (directory_.bulletin().page().activity.worker == 0)
    return directory_.IsReady() ? Fail("its background worker has not started") : Result<>();
  seen_ = TRY(AskWorker(guards_.Prepare()));
  if (connected() && !seen_.Find(admin_.get()->server_pid())) admin_.Close();
  const bool consistent = directory_.bulletin().page().consistent;
  const auto activity = replay_.Note(seen_, consistent, guards_.taking_locks_back());
  if (!consistent) return {};
  memory_.Renew(seen_);
  if (!seen_.in_recovery) unusable_ = "it has left recovery";
  guards_.Act(seen_, replay_.progress(), {parts_.feed.end().lsn, activity, own_query_waits_},
              replay_.readers_overstay(), drain);
  drained_ = drain && guards_.drained();
  return {};
}

// Reads the catalogs and the settings, when they may have changed.
Result<> RunningServer::ObserveCatalogs(const Orders& orders) {
  if (!connected()) {
    if (!directory_.IsReady()) return {};
    TRY(FindServersRoot());
    TRY(admin_.Open({orders.inventory->superuser, orders.superuser}));
    reserved_for_.reset();
    if (const auto path =
            admin_.get()->QueryValue("SELECT setting FROM pg_config() WHERE name = 'PKGLIBDIR'")) {
      const Path library = Path(*path) / "plpgsql.so";
      installation_.Follow(library, servers_root_.Locate(library));
    }
  }
  Connection& session = *admin_.get();
  TRY(KeepAWayIn());

  const auto time = seen_.commit_time != 0 ? std::optional(WallTime(seen_.commit_time * 1us)) : std::nullopt;
  status_.replayed_time = TRY(last_commit_.Note(time, seen_.replayed, session));
  TRY(replay_.HandlePause(seen_.paused, limits_, session));

  const pid_t worker = directory_.bulletin().page().activity.worker;
  const uint64_t stream = replay_.progress().streams;
  if (!audit() && std::exchange(reserved_for_, stream) != stream)
    ReserveCores(parts_.server.pid(), seen_, {session.server_pid(), worker});
  TRY(directory_.BlockPromotion());
  if (const auto deaf = TRY(adopter_.Tend(session))) {
    unusable_ = deaf;
    return {};
  }
  status_.version = session.server_version();
  status_.plant_version = orders.inventory->version;
  status_.sender_version = orders.inventory->sender_version;
  const Result<> checked = inventory_.Check(orders.inventory, session);
  holds_replay_ = inventory_.holds_replay();
  TRY(checked);
  reach_ = Reach::kCatalogs;
  return {};
}

Result<> RunningServer::FindServersRoot() {
  if (directory_.root().is_own() || servers_root_fd_) return {};
  const std::string path = fmt::format("/proc/{}/root", parts_.server.pid());
  servers_root_fd_ = Fd(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!servers_root_fd_) return FailErrno("cannot open " + path);
  servers_root_ = RootDirectory(fmt::format("/proc/self/fd/{}", servers_root_fd_.get()));
  return {};
}

// Our own session outlives what keeps new ones out.
Result<> RunningServer::KeepAWayIn() {
  if (Now() < next_way_in_ && !failing_.Over(0s)) return {};
  next_way_in_ = Now() + 1s;
  installation_.Look(Now());
  inventory_.WatchCLibrary(servers_root_);
  CheckSharedMemory();
  admin_.FollowRoles(access_.guard().last_change(), failing_.Over(0s));
  return directory_.KeepPrivate();
}

// From version 15 on, every new session needs the server's files in /dev/shm, for its statistics.
void RunningServer::CheckSharedMemory() {
  if (directory_.major_version() >= 15 && connected() &&
      (HasLostSharedMemory(parts_.server.pid()) || HasLostSharedMemory(admin_.get()->server_pid()))) {
    unusable_ =
        "its files in /dev/shm were removed. Hint: run the mirror as a system user, or set RemoveIPC=no in "
        "logind.conf";
  }
}

StandbyStatus RunningServer::Act(const AdmissionPolicy::Actions& actions) {
  if (actions.guard && guards_.Engage()) parts_.wake.Notify();
  if (reach_ == Reach::kCatalogs) {
    LoginProbe::Orders orders{admin_.superuser(), admin_.database()};
    inventory_.Describe(orders);
    orders.nearly_full = std::ssize(seen_.backends) + 16 > limits_.at("max_connections");
    outcome_ = access_.Act(actions, replay_.replayed(), std::move(orders));
  }
  const bool passes = !outcome_ && Passes(SetbackIn(outcome_.error()));
  own_query_waits_ = passes && reach_ != Reach::kNothing && seen_.ReplayLocksCatalog();
  failing_.Set(!outcome_, began_);
  faulty_.Set(!outcome_ && !passes, began_);
  if (!audit() && access_.guard().ignored()) unusable_ = "a session that has lost its rights does not end";
  if (!outcome_) HandleFailure(actions.admit);

  const WalServer::Progress& progress = replay_.progress();
  if (connected() || directory_.bulletin().page().consistent) {
    parts_.file_copies.Tend(std::max(replay_.replayed(), progress.replayed), guards_.engaged(),
                            parts_.storage.board().restartpoint);
  }
  if (progress.disk_full) guards_.EndLargestSpiller(directory_.path(), parts_.server.pid());
  guards_.Settle(failing_.Over(ReplayMonitor::kBeforeCure));
  replay_.EndRound(connected());

  status_.consistent = connected();
  status_.flushed = progress.flushed;
  status_.replayed = replay_.replayed();
  status_.stuck = Stuck();
  status_.warnings.clear();
  ReportOnReaders();
  if (const auto warning = adopter_.warning()) status_.warnings.push_back(*warning);
  if (const auto warning = memory_.warning()) status_.warnings.push_back(*warning);
  guards_.AddWarnings(progress, status_.warnings);
  if (replay_.waits_for_disk())
    status_.warnings.emplace_back("replay waits for the disk to sync the mirror's WAL: check that disk");
  if (const auto& file = installation_.changed()) {
    status_.warnings.push_back(file->string() +
                               " has changed under the standby, so its libraries may not load. It restarts "
                               "once the update is over");
  }
  quiet_ = true;  // First, so that WAL which comes meanwhile is not missed.
  quiet_ = IsQuiet();
  return status_;
}

// Neither replay nor a revocation waits for whatever has failed.
void RunningServer::HandleFailure(bool admit) {
  if (reach_ != Reach::kNothing && connected() && !admin_.get()->Query("SELECT")) admin_.Close();
  LoginGuard& logins = access_.guard();
  if (const Result<> passed = own_query_waits_ ? logins.ReleaseUnread(replay_.replayed()) : Result<>();
      !passed)
    spdlog::debug("cannot let a change of roles pass: {}", passed.error().Text());
  if (SetbackIn(outcome_.error()) != Setback::kInTheWay && connected() && logins.open())
    std::ignore = access_.Enforce(admit, replay_.replayed());
  if (failing_.Over(ReplayMonitor::kBeforeCure) &&
      (logins.holding() || (reach_ == Reach::kNothing && guards_.awaits_lock_room())))
    unusable_ = "a change of roles or a lock waits, and " + outcome_.error().message;
}

void RunningServer::ReportOnReaders() {
  // After a long round, a stopped postmaster is what made it long, and has been reported already.
  const Instant before = std::exchange(reported_, Now());
  frozen_.Set(IsStopped(parts_.server.pid()), Now() - before > kLongRound ? before : Now());
  std::optional<Error> fault = admin_.is_last() ? admin_.NoSuperuser() : adopter_.objection();
  if (frozen_.Over(kFrozenAfter)) {
    fault = {"the standby's postmaster has been stopped by a signal, so nobody can log in",
             fmt::format("send SIGCONT to process {}", parts_.server.pid())};
  }
  const std::optional<Answerability> verdict = access_.Report(fault, status_.warnings);
  if (verdict) fault = verdict->fault;
  const bool slow = verdict && verdict->slow;
  status_.admitting = access_.guard().open();
  status_.open = verdict && !fault;
  status_.awaiting = fault && slow ? fault->Text() : "";
  // Consistency is all else that a standby waits for before it accepts connections.
  no_snapshot_.Set(!connected() && directory_.bulletin().page().consistent && !directory_.IsReady());
  if (no_snapshot_.Over(1s)) {
    status_.awaiting =
        "PostgreSQL lets nobody in, because a transaction with over 64 subtransactions was open on the plant "
        "at the checkpoint that it started from. Hint: end that transaction. The mirror opens within about "
        "15 s of that";
  }
  if (!status_.unanswerable) status_.unanswerable_from = status_.replayed;
  // A database that is being built has no readers, and must not wait for them.
  const bool unanswerable = parts_.config.port != 0 && fault && !slow;
  // A fault that a restart is about to cure is no halt.
  if (unanswerable && !status_.unanswerable) CheckSharedMemory();
  status_.unanswerable = unanswerable && !unusable_ ? fault : std::nullopt;
}

std::optional<Error> RunningServer::Stuck() const {
  if (auto refusal = parts_.file_copies.refusal()) return refusal;
  if (inventory_.objection()) return inventory_.objection();
  if (replay_.progress().IsOverAt(replay_.replayed())) {
    return Error{"the plant ran with wal_level = minimal from here on, so its WAL leaves changes out",
                 "run `pgdiode resend --copy` on the plant side, and then `pgdiode reseed` here",
                 kNeedsNewerCopy};
  }
  if (replay_.awaits_restart()) return std::nullopt;
  if (auto stuck = replay_.Stuck(parts_.file_copies.failing()); stuck || outcome_) return stuck;
  const Error& error = outcome_.error();
  // Replay may have yet to reach the role that the plant names.
  if (SetbackIn(error) == Setback::kNoLogin)
    return faulty_.Over(ReplayMonitor::kBeforeCure) ? std::optional(admin_.NoSuperuser()) : std::nullopt;
  if (!faulty_.Over(2s) && !(failing_.Over(kSlowestAnswer) && SetbackIn(error) == Setback::kSlow))
    return std::nullopt;
  return Error{"cannot check the standby: " + error.message,
               !error.hint.empty() && connected()
                   ? error.hint
                   : "check the standby's disk and processes, and that on the plant the database postgres "
                     "or template1 exists"};
}

std::vector<RestartCause> RunningServer::RestartCauses() const {
  std::vector<RestartCause> causes = inventory_.RestartCauses();
  if (unusable_) causes.push_back({RestartCause::kImmediate, *unusable_});
  replay_.AddRestartCauses(causes);
  if (installation_.settled()) causes.push_back({RestartCause::kPlanned, "PostgreSQL has been updated"});
  return causes;
}

// Replay keeps up with a plant that writes little but heartbeats, and no reader is at work.
bool RunningServer::IsQuiet() const {
  const auto at_work = [](const Backend& backend) {
    return backend.type == Backend::Type::kReader &&
           (backend.xact_start != 0 || backend.untracked_transaction != 0);
  };
  return status_.open && outcome_ && RestartCauses().empty() && !guards_.busy() &&
         seen_.replay_locks.empty() && !seen_.Any(at_work) && replay_.only_heartbeats() &&
         parts_.feed.end().lsn <= status_.replayed;
}

Duration RunningServer::interval() const {
  if (quiet_) return 250ms;
  return (access_.guard().busy() || guards_.busy()) && replay_.MovedWithin(200ms) ? 1ms : 40ms;
}

}  // namespace pgdiode
