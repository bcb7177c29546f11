// On an audit mirror, readers/rebuild_guard.h goes by the start that each transaction shows in
// pg_stat_activity, so here that is made to tell how old its snapshot is.
#include "snapshot_calls.h"

#include <fcntl.h>

#include <cstdio>
#include <string_view>

#include "board.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern void* client asm("MyProcPort");
[[gnu::weak]] int64_t GetCurrentTransactionStartTimestamp();
[[gnu::weak]] void ShowStart(int64_t time) asm("pgstat_report_xact_timestamp");
}

namespace pgdiode {
namespace {

bool HasClient() { return &client != nullptr && client != nullptr; }

// The transaction that last imported a snapshot, by its own start, and the start of that snapshot's first.
int64_t importer = 0;
int64_t imported = 0;

}  // namespace

// A snapshot's name begins with the number of its exporter's slot. Each slot has a file for the exporter's
// start.
bool PassOnSnapshotsAge(const char* path, const char* mode) {
  if (BoardOfMirror() == nullptr || !HasClient() || !std::string_view(path).starts_with("pg_snapshots/"))
    return true;
  std::array<char, 32> name{};
  snprintf(name.data(), name.size(), "%.21s.began", path);
  const bool exports = mode[0] == 'w';
  const int file = OpenInStorage(name.data(), (exports ? O_WRONLY | O_CREAT : O_RDONLY) | O_CLOEXEC, 0600);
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
    ShowStart(began.time);
  }
  return true;
}

}  // namespace pgdiode
