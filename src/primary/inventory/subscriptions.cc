#include "primary/inventory/subscriptions.h"

#include "primary/plant_session.h"
#include "primary/visit.h"

namespace pgdiode {
namespace {

constexpr Duration kProofLasts = 3500ms;  // A worker that is busy at a few looks in a row is not behind.
constexpr Duration kFirstProofWithin = 10s;
constexpr Duration kAgeWithoutProof = 5s;      // More than a live mirror may have.
constexpr Duration kAfterRefusedVisit = 1min;  // Each refusal is a line in the plant's log.
constexpr Duration kCopyRetriedWithin = 15s;

enum Column {
  kOid,
  kName,
  kEnabled,
  kDatabase,
  kDatabaseName,
  kMayEnter,
  kServerAge,
  kErrors,
  kCopyErrors,
  kCopying,
  kPid,  // It and the rest are empty if no worker hears from the publisher.
  kApplying,
  kReceived,
  kKeepalive,
  kLastWasKeepalive,
  kSilentFor,
  kTransit,
  kKeepaliveAge,
};

// Given an OID, pg_stat_get_subscription() returns only one worker of that subscription. Only the worker that
// applies the stream has a position and no table. An idle publisher answers its ping at half of
// wal_receiver_timeout. Times are in microseconds.
constexpr const char* kSubscriptions = R"(
    WITH workers AS MATERIALIZED (SELECT *, clock_timestamp() AS now FROM pg_stat_get_subscription(NULL))
    SELECT s.oid, subname, subenabled, subdbid, datname, has_database_privilege(subdbid, 'CONNECT'),
        (extract(epoch FROM clock_timestamp() - pg_postmaster_start_time()) * 1e6)::int8,
        errors.apply_error_count + errors.sync_error_count, errors.sync_error_count,
        EXISTS (SELECT FROM workers c WHERE c.subid = s.oid AND c.relid IS NOT NULL), w.pid,
        EXISTS (SELECT FROM pg_lock_status() l WHERE l.pid = w.pid AND (locktype = 'virtualxid' OR NOT granted)),
        received_lsn, coalesce(latest_end_lsn, '0/0'), latest_end_time = last_msg_send_time,
        (extract(epoch FROM now - last_msg_receipt_time) * 1e6)::int8,
        (extract(epoch FROM last_msg_receipt_time - last_msg_send_time) * 1e6)::int8,
        (extract(epoch FROM now - coalesce(latest_end_time, 'epoch')) * 1e6)::int8
    FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid CROSS JOIN {} errors
    LEFT JOIN workers w ON w.subid = s.oid AND relid IS NULL AND received_lsn IS NOT NULL
        AND (now - last_msg_receipt_time > nullif(current_setting('wal_receiver_timeout')::interval, '0')) IS NOT TRUE
    WHERE subenabled OR {})";

// A crash discards all statistics, and notes the time. The system identifier begins with the time of initdb.
constexpr const char* kHasAllErrors = R"(
    SELECT s.stats_reset IS NULL AND extract(epoch FROM a.stats_reset) < (system_identifier >> 32) + 10
    FROM pg_stat_get_subscription_stats($1) s, pg_stat_get_archiver() a, pg_control_system())";

// From "synchronized" on, the subscription's own worker applies a table's changes.
constexpr const char* kHasAllTables =
    "SELECT count(*) = 0 FROM pg_subscription_rel WHERE srsubid = $1 AND srsubstate NOT IN ('s', 'r')";

Result<Rows> ListSubscriptions(Connection& sql) {
  if (sql.server_version() >= 150000)
    return sql.Query(fmt::format(kSubscriptions, "pg_stat_get_subscription_stats(s.oid)", "subdisableonerr"));
  return sql.Query(fmt::format(kSubscriptions, "(SELECT 0 apply_error_count, 0 sync_error_count)", "false"));
}

Result<Duration> ParseMicroseconds(const std::string& text) { return TRY(ParseInteger(text)) * 1us; }

Result<std::optional<ApplyWorker>> WorkerIn(const Row& row) {
  if (row.at(kPid).empty()) return std::nullopt;
  return ApplyWorker{.pid = TRY(ParseInteger(row[kPid])),
                     .applying = row.at(kApplying) == "t",
                     .received = ParseLsn(row.at(kReceived)).value_or(0),
                     .keepalive = ParseLsn(row.at(kKeepalive)).value_or(0),
                     .last_was_keepalive = row.at(kLastWasKeepalive) == "t",
                     .silent_for = TRY(ParseMicroseconds(row.at(kSilentFor))),
                     .transit = TRY(ParseMicroseconds(row.at(kTransit))),
                     .keepalive_age = TRY(ParseMicroseconds(row.at(kKeepaliveAge)))};
}

}  // namespace

Result<> Subscriptions::Look(Connection& sql, bool catalogs_changed, const std::string& conninfo,
                             const std::stop_token& stop) {
  if (known_.empty() && TRY(sql.QueryValue("SELECT count(subname) FROM pg_subscription")) == "0") {
    has_looked_ = true;
    return {};
  }
  const Rows rows = TRY(ListSubscriptions(sql));
  const Instant now = Now();
  const bool first_look = !std::exchange(has_looked_, true);
  std::erase_if(known_, [&](const auto& known) {
    return std::ranges::none_of(rows, [&](const Row& row) { return row.at(kOid) == known.first; });
  });
  for (const Row& row : rows) {
    server_started_ = now - TRY(ParseMicroseconds(row.at(kServerAge)));
    const auto [place, is_new] =
        known_.try_emplace(row[kOid], Known{.first_seen = now, .was_there = first_look});
    Known& known = place->second;
    known.name = row.at(kName);
    const int64_t errors = TRY(ParseInteger(row.at(kErrors)));
    if (row.at(kEnabled) != "t") {
      // The catalog does not say who has disabled it, but a worker counts its error before it does so.
      if (is_new && sql.QueryValue(kHasAllErrors, {row[kOid]}) == "t") known.errors_while_enabled = 0;
      if (errors > known.errors_while_enabled.value_or(0)) known.errors_while_enabled.reset();
      known.disabled_on_purpose = known.errors_while_enabled.has_value();
      known.trouble =
          "is disabled, perhaps by an error that the server's log names. If you have disabled it, set its "
          "disable_on_error to false";
      continue;
    }
    known.errors_while_enabled = errors;
    known.disabled_on_purpose = false;
    const std::optional<ApplyWorker> worker = TRY(WorkerIn(row));
    known.progress.Note(worker, now);
    if (catalogs_changed && known.has_all_tables) known.tables_due = now;
    TRY(NoteTables(known, row, sql, conninfo, stop));
    known.trouble = !worker ? "has stopped. The server's log says why"
                    : !known.has_all_tables.value_or(now >= known.copy_failing_until)
                        ? "has yet to copy one of its tables. If that fails, the server's log says why"
                        : "";
    if (known.trouble.empty()) known.current_at = known.progress.current_at();
  }
  return {};
}

// Only its own database lists its tables. If that is closed to us, the workers that copy them are the only
// sign.
Result<> Subscriptions::NoteTables(Known& known, const Row& row, Connection& sql, const std::string& conninfo,
                                   const std::stop_token& stop) {
  const int64_t copy_errors = TRY(ParseInteger(row.at(kCopyErrors)));
  if (std::exchange(known.copy_errors, copy_errors) < copy_errors || row.at(kCopying) == "t")
    known.copy_failing_until = Now() + kCopyRetriedWithin;
  if (row.at(kMayEnter) != "t") known.has_all_tables.reset();
  if (row[kMayEnter] != "t" || Now() < known.tables_due) return {};
  const auto ask = [&](Connection& session) -> Result<> {
    known.has_all_tables = TRY(session.QueryValue(kHasAllTables, {row[kOid]})) == "t";
    return {};
  };
  const Result<> asked = Visit(conninfo, sql, TRY(ParseInteger(row.at(kDatabase))),
                               VisitBeside(sql, row.at(kDatabaseName)), ask, stop);
  if (!asked && asked.error().code == kStopped) return Fail(asked.error());
  // That a table is missing stands until it is seen to be there.
  if (!asked && known.has_all_tables == true) known.has_all_tables.reset();
  known.tables_due = !known.has_all_tables   ? Now() + kAfterRefusedVisit
                     : *known.has_all_tables ? Instant::max()
                                             : Now();
  return {};
}

std::optional<StoppedSubscription> Subscriptions::stopped() const {
  std::optional<StoppedSubscription> longest;
  for (const auto& [oid, known] : known_) {
    if (known.disabled_on_purpose) continue;
    if (known.trouble.empty() && known.current_at && Now() - *known.current_at < kProofLasts) continue;
    // PostgreSQL does not say since when one has been failing, so it may have been since the server's start.
    Instant since = known.first_seen - kAgeWithoutProof;
    if (known.was_there && (!known.trouble.empty() || Now() - known.first_seen > kFirstProofWithin))
      since = std::min(since, server_started_);
    since = known.current_at.value_or(since);
    if (longest && longest->since <= since) continue;
    longest = {known.name, since,
               known.trouble.empty()
                   ? "has yet to show that it has applied all that its publisher has. If it "
                     "fails, the server's log says why"
                   : known.trouble};
  }
  return longest;
}

}  // namespace pgdiode
