#include "postgres/standby/readers/stranded_lock.h"

#include <fmt/format.h>

namespace pgdiode {
namespace {

constexpr Duration kBeforeWarning = 3s;
constexpr Duration kLookInterval = 5s;

// The lowest is the likeliest to be a table that was there before.
constexpr const char* kFirstLocked = R"(
  SELECT relation, database, count(*) OVER () - 1 FROM pg_lock_status()
  WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation' AND granted ORDER BY relation LIMIT 1)";

}  // namespace

Result<> StrandedLock::Tend(Connection& session, bool starved) {
  starved_.Set(starved);
  if (!starved) warning_.reset();
  if (!starved_.Over(kBeforeWarning) || Now() < next_look_) return {};
  next_look_ = Now() + kLookInterval;
  for (const Row& row : TRY(session.Query(kFirstLocked))) {
    warning_ = fmt::format(
        "the WAL ends within a transaction that has locked relation {} of database {} (by OID) and {} more, "
        "so "
        "queries of those wait until its commit arrives",
        row[0], row[1], row[2]);
  }
  return {};
}

}  // namespace pgdiode
