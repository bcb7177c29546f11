#include "postgres/client/plant_monitor.h"

#include "postgres/client/plant_checks.h"
#include "postgres/client/plant_session.h"
#include "postgres/client/replication.h"

namespace pgdiode {
namespace {

constexpr auto kRefreshInterval = 5s;
constexpr auto kKeeperLapsesAfter = 5s;  // Once its renewal is due.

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

// A standby's feedback, on a stream that has no slot and ends at once. It counts until the session ends.
Result<> SendFeedback(Connection& replication, const std::string& position, uint64_t xmin) {
  TRY(replication.Send("START_REPLICATION PHYSICAL " + position));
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
                           std::shared_ptr<SlotGuard> guard)
    : config_(std::move(config)),
      stop_(std::move(stop)),
      sql_(std::move(sql)),
      guard_(std::move(guard)),
      refresh_due_(Now() + kRefreshInterval),
      survey_(config_.conninfo, stop_, config_.setting_names) {}

Result<PlantMonitor> PlantMonitor::Connect(const PrimaryConfig& config, const std::stop_token& stop,
                                           std::shared_ptr<SlotGuard> guard) {
  return PlantMonitor(
      config, stop,
      TRY(OpenPlantSession(config.conninfo, PlantSession(config.server), Need::kOptional, stop)),
      std::move(guard));
}

Result<PlantHealth> PlantMonitor::Poll(const std::function<void()>& meanwhile) {
  if (Now() >= refresh_due_ || survey_.ZonesOutdated()) {
    // A smart shutdown waits for every session and admits no new one, so no session of ours lasts long.
    const ConnectOptions options = PlantSessionBeside(sql_);
    sql_.Abandon({"the connection to the primary was closed"});
    sql_ = TRY(OpenPlantSession(config_.conninfo, options, Need::kOptional, stop_));
    refresh_due_ = Now() + kRefreshInterval;
    inventory_.reset();
  }
  const Result<SlotGuard::Limit> limit = guard_->Tend(sql_, config_);
  TRY(CheckPlant(sql_, config_.slot, /*needs_limit=*/false));
  TRY(sql_.Query("SELECT pg_current_xact_id()"));

  if (!inventory_ || TRY(survey_.Outdated(sql_))) {
    Result<Inventory> taken = survey_.Take(sql_, meanwhile);
    if (!taken) return sql_.Abandon(taken.error());  // It may be a shutdown that lets in no more sessions.
    inventory_ = std::move(*taken);
  }

  PlantHealth health{.inventory = *inventory_};
  health.slot_limit_bytes = TRY(limit).bytes;
  if (const std::optional<SlotState> slot = TRY(ReadSlot(sql_, config_.slot))) {
    health.slot_held_bytes = slot->held_bytes;
    health.warning = SlotWarning(config_.slot, *slot, health.slot_limit_bytes);
  }
  if (limit->lifted) {
    health.warning = fmt::format(
        "max_slot_wal_keep_size is '-1', so no slot is both safe and sure to keep WAL while the sender is "
        "down. "
        "Meanwhile the sender lets go of WAL beyond {} MB. Set the limit to what the WAL disk can spare, and "
        "reload",
        limit->bytes >> 20);
  }
  if (const auto kept = KeepOldRows(); !kept && health.warning.empty())
    health.warning = "cannot keep old rows for the mirrors' queries: " + kept.error().message;
  return health;
}

// A snapshot would keep rows only in its own database, and its session would be in the way of a DROP. A WAL
// sender is in none and counts for all. It ends by itself, whatever becomes of us, which a slot would not.
Result<> PlantMonitor::KeepOldRows() {
  if (config_.keep_old_rows == 0s) return {};
  std::optional<Keeper> keeper = std::exchange(keeper_, {});
  const Row row = TRY(OnlyRow(TRY(sql_.Query(R"(
      SELECT current_setting('max_wal_senders')::int - count(*), pg_snapshot_xmin(pg_current_snapshot()),
             pg_current_wal_flush_lsn() FROM pg_stat_replication)")),
                              3));
  if (TRY(ParseInteger(row[0])) < (keeper ? 1 : 2))
    return Fail("that would take the last WAL sender. Raise max_wal_senders");
  const int64_t xmin = TRY(ParseInteger(row[1]));
  if (!keeper) {
    ConnectOptions options{.keywords = sql_.ServerKeywords(), .timeout = kKeeperLapsesAfter};
    options.keywords.insert({{"replication", "true"}, {"target_session_attrs", "any"}});
    options.settings = {
        {"idle_session_timeout", std::to_string((config_.keep_old_rows + kKeeperLapsesAfter) / 1ms)},
        {"wal_sender_timeout", "3s"}};
    keeper = Keeper{TRY(Connection::Open(config_.conninfo, options, stop_)), xmin, Now()};
  }
  if (Now() >= keeper->due) {
    TRY(SendFeedback(keeper->replication, row[2], std::exchange(keeper->next_xmin, xmin)));
    keeper->due = Now() + config_.keep_old_rows;
  }
  keeper_ = std::move(keeper);
  return {};
}

}  // namespace pgdiode
