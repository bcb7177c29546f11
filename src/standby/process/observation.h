#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/thread.h"
#include "pgext/shared/activity_report.h"

namespace pgdiode {

// What a standby was doing at one moment. It is a plain value, from which decisions are made without I/O.
struct Observation : ServerActivity {
  Instant asked_at;                              // All that it says was read later.
  Instant at;                                    // And before this.
  std::vector<Backend> backends;                 // Sorted by process ID.
  std::vector<LockLoan::Relation> replay_locks;  // Sorted by OID.

  // Null if there is none.
  const Backend* Find(pid_t pid) const;
  const Backend* Find(Backend::Type type) const;

  // Whether replay holds the plant's lock on a catalog, or is queued for one. Any query or login can then
  // wait for a commit that has yet to be sent.
  bool ReplayLocksCatalog() const;

  bool Any(auto test) const { return std::ranges::any_of(backends, test); }
  // The readers' sessions that pass `test`.
  std::vector<Backend> Readers(auto test) const {
    std::vector<Backend> readers;
    for (const Backend& backend : backends) {
      if (backend.type == Backend::Type::kReader && std::invoke(test, backend)) readers.push_back(backend);
    }
    return readers;
  }
};

// A session or a login that is to be ended, and the reason for the log.
struct Termination {
  Termination(pid_t process, std::string_view why) : pid(process), reason(why) {}

  pid_t pid;
  std::string reason;
};
using Terminations = std::vector<Termination>;

// Asks the standby's background worker, which must have started. For one thread at a time.
Result<Observation> Observe(ActivityReport& report, const ActivityRequest& request,
                            const std::function<bool()>& give_up);

// When its transaction began, or else its statement, or else the session. In microseconds since 1970.
int64_t BeginningOf(const Backend& session);
// Such as "the transaction that alice began at 2026-03-01 12:00:00+00 in process 4711".
std::string DescribeTransaction(const Backend& session);

}  // namespace pgdiode
