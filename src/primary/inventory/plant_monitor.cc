#include "primary/inventory/plant_monitor.h"

#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/replication.h"

namespace pgdiode {
namespace {

constexpr Duration kSurveyInterval = 5s;
constexpr Duration kSurveySpacing = kSurveyInterval - 100ms;  // Polls are not exactly on time.
// Only the next poll's heartbeat lets mirrors go by a new inventory, so that poll takes no other.
constexpr Duration kRestAfterSurvey = 2s;
constexpr Duration kShutdownCheckInterval = 2s;
constexpr Duration kUntilQuiet =
    1500ms;  // After a sign of change, this poll and the next check the catalogs.
// The slot is read at each poll from when the plant writes this much until the slot has had time to follow.
constexpr uint64_t kNotableWalBytes = 64 << 10;
constexpr Duration kUntilSlotFollows = 10s;
constexpr Duration kQuietSlotInterval = 1min;

// It reads no table or view, so no lock on a catalog holds it up.
constexpr const char* kHeartbeat =
    "SELECT txid_current(),pg_conf_load_time(),pg_snapshot_xmin(pg_current_snapshot())";
constexpr auto kKeeperLapsesAfter = 5s;  // Once its renewal is due.

Result<Connection> OpenSession(const std::string& conninfo, const ServerLife& server,
                               const std::stop_token& stop) {
  ConnectOptions options = PlantSession(server);
  options.settings["lock_timeout"] = "100ms";  // The heartbeat waits meanwhile.
  return OpenPlantSession(conninfo, options, Need::kOptional, stop);
}

std::string SlotWarning(const std::string& name, const SlotState& slot, uint64_t limit_bytes) {
  if (!slot.restart_lsn) {
    return fmt::format("replication slot \"{}\" is lost, so the server no longer keeps WAL for the sender",
                       name);
  }
  if (slot.held_bytes < limit_bytes / 2) return "";
  return fmt::format(
      "replication slot \"{}\" holds {} MB of WAL, and max_slot_wal_keep_size is {} MB. Beyond that the "
      "server discards WAL that has not been sent, and the mirrors need a new base copy",
      name, slot.held_bytes >> 20, limit_bytes >> 20);
}

// A standby's feedback, on a stream that ends at once. The slot keeps it, and keeps no WAL.
Result<> SendFeedback(Connection& replication, const std::string& slot, const std::string& position,
                      uint64_t xmin) {
  TRY(replication.Send(fmt::format("START_REPLICATION SLOT {} PHYSICAL {}", slot, position)));
  TRY(replication.NextReply());
  Bytes message;
  ByteWriter out(message);
  out.U8('h');
  out.U64(0);  // The time.
  out.U32(static_cast<uint32_t>(xmin));
  out.U32(static_cast<uint32_t>(xmin >> 32));
  out.U64(0);  // The same for the catalogs.
  TRY(replication.WriteCopy({message}));
  return EndStream(replication, kKeeperLapsesAfter);
}

}  // namespace

PlantMonitor::PlantMonitor(PrimaryConfig config, std::stop_token stop, Connection sql,
                           std::shared_ptr<SlotGuard> guard, std::shared_ptr<Subscriptions> subscriptions)
    : config_(std::move(config)),
      stop_(std::move(stop)),
      sql_(std::move(sql)),
      guard_(std::move(guard)),
      subscriptions_(std::move(subscriptions)),
      survey_(config_.conninfo, stop_, config_.setting_names),
      catalogs_quiet_from_(Now()),
      reopen_due_(Now() + kSurveyInterval) {}

Result<PlantMonitor> PlantMonitor::Connect(const PrimaryConfig& config, const std::stop_token& stop,
                                           std::shared_ptr<SlotGuard> guard,
                                           std::shared_ptr<Subscriptions> subscriptions) {
  return PlantMonitor(config, stop, TRY(OpenSession(config.conninfo, config.server, stop)), std::move(guard),
                      std::move(subscriptions));
}

Result<const PlantHealth*> PlantMonitor::Poll(const WalSigns& signs,
                                              const std::function<void(Instant)>& unchanged) {
  // A walsender is only borrowed, until the plant has room for an ordinary session.
  if (sql_.is_walsender() && Now() >= reopen_due_) {
    const ServerLife server = sql_.server();
    sql_.Abandon({"the connection to the primary was closed"});
    sql_ = TRY(OpenSession(config_.conninfo, server, stop_));
    reopen_due_ = Now() + kSurveyInterval;
  }
  const Row beat = TRY(OnlyRow(TRY(sql_.Query(kHeartbeat)), 3));
  outdated_ |= std::exchange(load_time_, beat[1]) != beat[1];
  outdated_ |= survey_.FilesOutdated();
  NoteSigns(signs, TRY(ParseInteger(beat[0])), TRY(ParseInteger(beat[2])));
  if (!signs.current) TRY(YieldToShutdown());

  // A check that meets a locked catalog is put off, unless the inventory is known to have changed.
  const auto unless_locked = [&](const Result<>& done) {
    constexpr std::string_view kLockNotAvailable = "55P03";
    const bool locked =
        !done && (done.error().code == kLockNotAvailable || done.error().code == kLoginUnanswered);
    return locked && !outdated_ ? Result<>() : done;
  };
  if (outdated_ || Now() < std::max(catalogs_quiet_from_, slot_quiet_from_) || Now() >= slot_due_)
    TRY(unless_locked(CheckSlot()));
  const bool catalogs_changed = outdated_ || Now() < catalogs_quiet_from_;
  if (!config_.ignore_subscriptions && (catalogs_changed || !subscriptions_->empty()))
    TRY(unless_locked(subscriptions_->Look(sql_, catalogs_changed, config_.conninfo, stop_)));
  health_.stopped_subscription = subscriptions_->stopped();
  // The cause may be a shutdown that lets in no more sessions.
  if (const Result<> done = unless_locked(Survey(unchanged)); !done) return sql_.Abandon(done.error());

  health_.warning = slot_warning_;
  if (const auto kept = KeepOldRows(); !kept && health_.warning.empty())
    health_.warning = "cannot keep old rows for the mirrors' queries: " + kept.error().message;
  return &health_;
}

void PlantMonitor::NoteSigns(const WalSigns& signs, int64_t xid, int64_t xmin) {
  for (const uint32_t database : signs.changed_databases) survey_.NoteChanged(database);
  // A commit is in the WAL before other sessions see it, and long before if it waits for a standby's replay.
  if (std::exchange(signs_.catalog_commits, signs.catalog_commits) != signs.catalog_commits || !signs.current)
    awaited_xmin_ = xid;
  if (awaited_xmin_ != 0 || Now() - catalogs_quiet_from_ > PlantSurvey::kLongestLife)
    catalogs_quiet_from_ = Now() + kUntilQuiet;
  if (xmin >= awaited_xmin_) awaited_xmin_ = 0;
  if (signs.flushed - signs_.flushed >= kNotableWalBytes) {
    signs_.flushed = signs.flushed;
    slot_quiet_from_ = Now() + kUntilSlotFollows;
  }
}

// A smart shutdown waits for every session, and tells none of them. It soon stops the stream from being
// current.
Result<> PlantMonitor::YieldToShutdown() {
  if (!shutting_down_.valid() && Now() >= shutdown_check_due_) {
    shutdown_check_due_ = Now() + kShutdownCheckInterval;
    shutting_down_ = sql_.RefusesClients();
  }
  if (shutting_down_.valid() && shutting_down_.wait_for(20ms) == std::future_status::ready &&
      shutting_down_.get())
    return sql_.Abandon({"the primary is shutting down"});
  return {};
}

Result<> PlantMonitor::CheckSlot() {
  const Result<SlotGuard::Limit> limit = guard_->Tend(sql_, config_);
  if (outdated_ || Now() < catalogs_quiet_from_) TRY(CheckPlant(sql_, config_.slot, /*needs_limit=*/false));
  health_.slot_limit_bytes = TRY(limit).bytes;
  const std::optional<SlotState> slot = TRY(ReadSlot(sql_, config_.slot));
  health_.slot_held_bytes = slot ? slot->held_bytes : 0;
  slot_warning_ = slot ? SlotWarning(config_.slot, *slot, limit->bytes) : "";
  if (limit->lifted) {
    slot_warning_ = fmt::format(
        "max_slot_wal_keep_size is '-1', so no slot is both safe and sure to keep WAL while the sender is "
        "down. "
        "Meanwhile the sender lets go of WAL beyond {} MB. Set the limit to what the WAL disk can spare, and "
        "reload",
        limit->bytes >> 20);
  }
  slot_due_ = slot_warning_.empty() ? Now() + kQuietSlotInterval : Now();
  return {};
}

Result<> PlantMonitor::Survey(const std::function<void(Instant)>& unchanged) {
  const Instant began = Now();
  if (!outdated_ && began < catalogs_quiet_from_) outdated_ = TRY(survey_.SettingsOutdated(sql_));
  if (!outdated_ && began < survey_allowed_at_) return {};
  if (!outdated_ && surveyed_at_ >= catalogs_quiet_from_ && !survey_.HasMoreToFind(catalogs_quiet_from_)) {
    if (began < packages_due_) return {};
    packages_due_ = began + kSurveySpacing;
    if (!TRY(survey_.PackagesOutdated(sql_))) return {};
  }
  const auto meanwhile = [&] {
    const Instant asked = Now();
    outdated_ = outdated_ || sql_.QueryValue("SELECT pg_conf_load_time()") != load_time_;
    if (!outdated_) unchanged(asked);
  };
  Result<Inventory> taken = survey_.Take(sql_, meanwhile, outdated_ ? Instant::max() : catalogs_quiet_from_);
  survey_allowed_at_ =
      taken ? std::max(began + kSurveySpacing, Now() + kRestAfterSurvey) : Now() + kSurveySpacing;
  if (!taken) return Fail(taken.error());
  if (*taken != health_.inventory) ++health_.inventories;
  health_.inventory = std::move(*taken);
  surveyed_at_ = began;
  outdated_ = false;
  return {};
}

// A snapshot would keep rows only in its own database, and its session would be in the way of a DROP. An idle
// WAL sender forgets its own xmin whenever it catches up on invalidations. A temporary slot counts for all
// databases, and ends with its session, whatever becomes of us.
Result<> PlantMonitor::KeepOldRows() {
  if (config_.keep_old_rows == 0s) return {};
  std::optional<Keeper> keeper = std::exchange(keeper_, {});
  const Row row = TRY(OnlyRow(TRY(sql_.Query(R"(
      SELECT current_setting('max_wal_senders')::int - count(*), pg_snapshot_xmin(pg_current_snapshot()),
             pg_current_wal_flush_lsn(),
             current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_get_replication_slots())
      FROM pg_stat_replication)")),
                              4));
  if (TRY(ParseInteger(row[0])) < (keeper ? 1 : 2))
    return Fail("that would take the last WAL sender. Raise max_wal_senders");
  if (TRY(ParseInteger(row[3])) < (keeper ? 1 : 2))
    return Fail("that would take the last replication slot. Raise max_replication_slots");
  const int64_t xmin = TRY(ParseInteger(row[1]));
  if (!keeper) {
    ConnectOptions options{.keywords = sql_.ServerKeywords(), .timeout = kKeeperLapsesAfter};
    options.keywords.insert({{"replication", "true"}, {"target_session_attrs", "any"}});
    options.settings = {
        {"idle_session_timeout", std::to_string((config_.keep_old_rows + kKeeperLapsesAfter) / 1ms)},
        {"wal_sender_timeout", "3s"}};
    keeper = Keeper{TRY(Connection::Open(config_.conninfo, options, stop_)),
                    fmt::format("pgdiode_old_rows_{:x}", Now().time_since_epoch().count()), xmin, Now()};
    TRY(keeper->replication.Query(
        fmt::format("CREATE_REPLICATION_SLOT {} TEMPORARY PHYSICAL", keeper->slot)));
  }
  if (Now() >= keeper->due) {
    TRY(SendFeedback(keeper->replication, keeper->slot, row[2], std::exchange(keeper->next_xmin, xmin)));
    keeper->due = Now() + config_.keep_old_rows;
  }
  keeper_ = std::move(keeper);
  return {};
}

}  // namespace pgdiode
