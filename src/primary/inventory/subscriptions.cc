#include "primary/inventory/subscriptions.h"

namespace pgdiode {
namespace {

// An idle publisher answers a ping at half of wal_receiver_timeout. Only the worker that applies the stream
// has a position.
constexpr const char* kWorkers = R"(
    SELECT s.oid, subname, (
        SELECT min(pid) FROM pg_stat_get_subscription(s.oid) WHERE relid IS NULL AND received_lsn IS NOT NULL
            AND (clock_timestamp() - last_msg_receipt_time >
                 nullif(current_setting('wal_receiver_timeout')::interval, '0')) IS NOT TRUE)
    FROM pg_subscription s WHERE subenabled OR {})";

}  // namespace

Result<> Subscriptions::Look(Connection& sql) {
  const Rows rows =
      TRY(sql.Query(fmt::format(kWorkers, sql.server_version() >= 150000 ? "subdisableonerr" : "false")));
  std::map<std::string, Known> before = std::exchange(known_, {});
  for (const Row& row : rows) {
    const auto last = before.find(row.at(0));
    Known& known = known_[row[0]] = {row.at(1), row.at(2)};
    // A worker that fails on a row is started again and again, so only one that has lasted counts.
    if (!known.worker.empty() && (last == before.end() || last->second.worker == known.worker)) continue;
    known.stopped_since = last == before.end() ? Now() : last->second.stopped_since.value_or(Now());
  }
  return {};
}

std::optional<StoppedSubscription> Subscriptions::stopped() const {
  std::optional<StoppedSubscription> longest;
  for (const auto& [oid, known] : known_) {
    if (known.stopped_since && (!longest || *known.stopped_since < longest->since))
      longest = {known.name, *known.stopped_since};
  }
  return longest;
}

}  // namespace pgdiode
