#include "past/restore/past_server.h"

#include <fmt/ranges.h>

#include "base/net/endpoint.h"
#include "past/moments/target.h"
#include "past/restore/past_rights.h"
#include "standby/past_standby.h"
#include "standby/process/own_session.h"
#include "standby/process/running_standby.h"
#include "standby/process/spell.h"

namespace pgdiode {
namespace {

constexpr Duration kRound = 20ms;
constexpr Duration kStateLasts = 1min;
// With all its WAL, a server that still lets nobody in is waiting for a record that will never come.
constexpr Duration kPatienceAtStop = 30s;
constexpr uint64_t kMostStarts = 10;  // Each raised limit and each library that does not load takes one.
constexpr const char* kOtherTimeHint =
    "choose a time a little earlier or later, or restore this one with --out";

// Replay holds the locks of the transactions that were open at the stop, and never releases them.
constexpr const char* kDatabasesWithLockedCatalogs = R"(
    SELECT datname FROM pg_database d WHERE datallowconn AND datconnlimit <> -2 AND d.oid IN (
      SELECT database FROM pg_locks WHERE relation < 16384 AND mode = 'AccessExclusiveLock'))";

std::string Obstacles(const StandbyStatus& status) {
  std::vector<std::string> all = status.warnings;
  if (!status.awaiting.empty()) all.push_back(status.awaiting);
  return all.empty() ? "PostgreSQL accepts no connection" : fmt::to_string(fmt::join(all, "; "));
}

}  // namespace

Result<std::unique_ptr<PastServer>> PastServer::Restore(const RestorePlan& plan, RestoreSource& source,
                                                        Options options, const OnRestoreProgress& progress,
                                                        const std::stop_token& stop) {
  std::unique_ptr<PastServer> server(new PastServer(plan, source));
  TRY(server->Start(std::move(options)));
  TRY(server->AwaitRestored(progress, stop));
  return server;
}

Result<> PastServer::Start(Options options) {
  StandbyConfig& config = options.standby;
  if (config.port != 0)
    TRY(WithHint(Listen({config.host, config.port}),
                 "give --listen an address of this machine, and a free port"));
  directory_ = TRY(WorkDirectory::Make(options.work_dir));
  files_.Set(TRY(SparseFiles::LayOut(source_, pgdata(), plan_.stop)));

  config.pgdata = pgdata();
  config.layout = plan_.layout;
  config.role = StandbyConfig::kAudit;
  if (options.ticket.empty()) config.hub_roles.clear();
  config.node_name += " at " + FormatExactTime(plan_.time);
  PastInstance past{FormatExactTime(plan_.time), plan_.time, options.ticket, [this] { return LayOutFiles(); },
                    std::bind_front(&PastServer::NoteLimit, this)};
  if (config.port != 0) {
    rights_.emplace(options.mirror_data_dir, plan_.time);
    past.rights = [this, allowed = options.allowed] {
      return std::make_unique<PastRights>(*rights_, allowed);
    };
  }
  inventory_.Set(TRY(ParseInventory(plan_.inventory)));
  standby_ = TRY(StartStandby(std::move(config), past, inventory_.Get(), feed_));
  standby_->Abandon();  // No shutdown need write anything.
  thread_.Every("past-state", kRound, [this] { Tend(); });
  return {};
}

// A server that has crashed may have left pages with today's rights, on which no WAL can be replayed.
Result<int> PastServer::LayOutFiles() {
  if (std::exchange(files_used_, true)) files_.Set(TRY(SparseFiles::LayOut(source_, pgdata(), plan_.stop)));
  return files_.Get()->descriptor();
}

void PastServer::NoteLimit(const std::string& name, int64_t value) {
  inventory_.With(
      [&](Inventory& inventory) { inventory.limits[name] = std::max(inventory.limits[name], value); });
}

bool PastServer::IsRestored(const StandbyStatus& status) const {
  return status.consistent && status.replayed == plan_.stop && !status.adopting;
}

// The standby's own session proves nothing, since it may have logged in before replay locked a catalog.
Result<> PastServer::TryLogins() const {
  Connection session = TRY(OpenOwnSession(private_conninfo(), inventory_.Get().version / 10000, {}));
  for (const Row& database : TRY(session.Query(kDatabasesWithLockedCatalogs)))
    TRY(TRY(ConnectToRunningStandby(pgdata()))(database[0]));
  return {};
}

void PastServer::Tend() {
  const std::lock_guard one_at_a_time(tend_mutex_);
  inventory_.With([&](const Inventory& inventory) { standby_->SetInventory(inventory); });
  const StandbyStatus status = standby_->Status();
  const bool restored = IsRestored(status);
  standby_->Publish(restored ? "past" : "restoring",
                    fmt::format("{} the database as it was at {} (position {})",
                                restored ? "this is" : "it is replaying to reach",
                                FormatExactTime(plan_.time), FormatLsn(plan_.stop)),
                    Now() + kStateLasts);
  const bool asking = rights_ && rights_->Latest() == nullptr;
  if (restored && !asking) standby_->Admit({.start = status.starts, .replay_to = plan_.stop});
}

Result<> PastServer::AwaitRestored(const OnRestoreProgress& progress, const std::stop_token& stop) {
  const Lsn start = plan_.snapshot.start;
  const auto fail = [&](const Error& cause) {
    return Fail(fmt::format("cannot restore {}: {}", FormatExactTime(plan_.time), cause.message), cause.hint);
  };
  Lsn replayed = 0;
  for (Spell at_stop; Sleep(kRound / 4, stop);) {
    const StandbyStatus status = standby_->Status();
    if (const auto failure = vault_failure()) return fail(*failure);
    if (status.stuck) {
      Error error = fail(*status.stuck).value();
      if (!IsRestored(status) && status.stuck->code.empty()) error.code = kReplayFailed;
      return Fail(error);
    }
    if (status.starts > kMostStarts)
      return fail({"its server keeps restarting", "the warnings above say why"});
    std::string obstacles = Obstacles(status);
    if (IsRestored(status)) {
      const Result<> admits = TryLogins();
      if (admits) {
        Tend();
        return {};
      }
      obstacles = "no login works, as when a transaction has locked a catalog: " + admits.error().message;
    }
    at_stop.Set(feed_.exhausted() && std::exchange(replayed, status.replayed) == status.replayed);
    if (at_stop.Over(kPatienceAtStop)) return fail({obstacles, kOtherTimeHint});
    if (status.replayed < plan_.stop) progress(std::max(status.replayed, start) - start, plan_.stop - start);
  }
  return fail({"it was interrupted"});
}

Result<> PastServer::CheckOpen() const {
  if (!rights_) return Fail("it has no address for readers", "give --listen");
  if (!TRY(rights_->Latest())) return Fail(Error{"the mirror has yet to give today's rights", "", kOpening});
  const StandbyStatus status = standby_->Status();
  if (status.open) return {};
  if (const auto& fault = status.stuck ? status.stuck : status.unanswerable) return Fail(*fault);
  return Fail(Error{Obstacles(status), kOtherTimeHint, kOpening});
}

std::optional<Error> PastServer::vault_failure() const {
  const std::optional<Error> of_wal = feed_.failure();
  return of_wal ? of_wal : files_.Get()->failure();
}

std::string PastServer::OperatorsConninfo() const {
  return fmt::format(
      "{} options='-c session_preload_libraries= -c local_preload_libraries= "
      "-c pgdiode.past_clock=on{}'",
      private_conninfo(), inventory_.Get().version >= 170000 ? " -c event_triggers=off" : "");
}

}  // namespace pgdiode
