#include "postgres/standby/readers/shedder.h"

#include <sched.h>

namespace pgdiode {
namespace {

constexpr Duration kLate = 500ms;  // More than a conflict costs.
constexpr Duration kLookInterval = 200ms;

// The oldest are spared, since most work would be lost with them.
constexpr const char* kShed = R"(
  SELECT pg_cancel_backend(pid) FROM (
    SELECT pid FROM pg_stat_get_activity(NULL)
    WHERE client_addr IS NOT NULL AND backend_type = 'client backend' AND state = 'active'
      AND query_start < now() - interval '1 s' AND coalesce(wait_event_type, '') NOT IN ('Client', 'Lock', 'Timeout')
    ORDER BY query_start OFFSET $1) excess)";

}  // namespace

Result<> Shedder::Tend(Connection& session, Lsn sent, Lsn replayed) {
  const Instant now = Now();
  if (delay_.Observe(sent, replayed, now) < kLate || now < next_look_) return {};

  next_look_ = now + kLookInterval;
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return {};  // There are over a thousand.
  if (!TRY(session.Query(kShed, {std::to_string(CPU_COUNT(&cores))})).empty()) warn_until_ = now + 1min;
  return {};
}

std::optional<std::string> Shedder::warning() const {
  if (Now() >= warn_until_) return std::nullopt;
  return "readers overload this mirror, so queries that have run for over 1 s are being cancelled: add "
         "mirrors, or "
         "send long queries to an audit mirror";
}

}  // namespace pgdiode
