#include "pgext/snapshot_calls.h"

#include <fcntl.h>

#include <array>
#include <string_view>

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"
#include "pgext/stale_snapshots.h"

namespace pgdiode {
namespace {

// The transaction that last imported a snapshot, by its own start, and the start of that snapshot's first.
int64_t importer = 0;
int64_t imported = 0;

}  // namespace

// A snapshot's name begins with the number of its exporter's slot. Each slot has a file for the exporter's
// start.
bool PassOnSnapshotsAge(const char* path, const char* mode) {
  if (BoardOfMirror() == nullptr || MyProcPort == nullptr ||
      !std::string_view(path).starts_with("pg_snapshots/"))
    return true;
  std::array<char, 32> name{};
  snprintf(name.data(), name.size(), "%.21s.began", path);
  const bool exports = mode[0] == 'w';
  const int file = open(name.data(), (exports ? O_WRONLY | O_CREAT : O_RDONLY) | O_CLOEXEC, 0600);
  if (file < 0) return false;
  const int64_t own = GetCurrentTransactionStartTimestamp();
  struct {
    int64_t time;
    uint64_t replayed;
  } began{importer == own ? imported : own, began_after};
  const ssize_t bytes = exports ? write(file, &began, sizeof began) : read(file, &began, sizeof began);
  close(file);
  if (bytes != sizeof began) return false;
  if (!exports) {
    importer = own;
    imported = began.time;
    began_after = began.replayed;
    ResetPlanCache();  // A stored plan may trust a unique index that is too new for this snapshot.
    pgstat_report_xact_timestamp(began.time);
  }
  return true;
}

}  // namespace pgdiode
