// The sessions' side of readers/rebuild_guard.h. It goes by the start that each transaction shows in
// pg_stat_activity, so here that is made to tell how old its snapshot is.
#include "snapshot_calls.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdio>
#include <string_view>

#include "board.h"
#include "storage_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern void* client asm("MyProcPort");
[[gnu::weak]] extern void* running_portal asm("ActivePortal");
[[gnu::weak]] extern const char* statement asm("debug_query_string");
[[gnu::weak]] extern int isolation asm("XactIsoLevel");
[[gnu::weak]] extern uint32_t* my_wait_event_info;
[[gnu::weak]] bool ThereAreNoReadyPortals();
[[gnu::weak]] int64_t GetCurrentTimestamp();
[[gnu::weak]] int64_t GetCurrentTransactionStartTimestamp();
[[gnu::weak]] void ShowStart(int64_t time) asm("pgstat_report_xact_timestamp");
// Its handler of SIGUSR1 calls the first up to version 16, and the second after that.
[[gnu::weak]] void RecoveryConflictInterrupt(int reason);
[[gnu::weak]] void HandleRecoveryConflictInterrupt(int reason);
}

namespace pgdiode {
namespace {

bool HasClient() { return &client != nullptr && client != nullptr; }

// In READ COMMITTED, a statement that waits for a lock before it runs takes a new snapshot afterwards.
bool WillTakeNewSnapshot() {
  constexpr uint32_t kWaitsForLock = 3;
  constexpr int kRepeatableRead = 2;
  return *my_wait_event_info >> 24 == kWaitsForLock && isolation < kRepeatableRead && statement != nullptr &&
         running_portal == nullptr && ThereAreNoReadyPortals();
}

// The numbers are PROCSIG_RECOVERY_CONFLICT_SNAPSHOT. Version 16 takes its own for a lock, to the same
// effect.
void Conflict(int /*signal*/, siginfo_t* info, void* /*context*/) {
  if (!HasClient() || info->si_code != SI_QUEUE) return;
  const int errno_before = errno;
  if (info->si_value.sival_int == StandbyBoard::kStaleSnapshot && WillTakeNewSnapshot()) {
    ShowStart(GetCurrentTimestamp());
  } else {
    if (&RecoveryConflictInterrupt != nullptr) RecoveryConflictInterrupt(9);
    if (&HandleRecoveryConflictInterrupt != nullptr) HandleRecoveryConflictInterrupt(10);
    raise(SIGUSR1);  // Wakes it.
  }
  errno = errno_before;
}

[[gnu::constructor]] void HeedConflicts() {
  if (&client == nullptr) return;
  struct sigaction action {};
  action.sa_sigaction = Conflict;
  action.sa_flags = SA_RESTART | SA_SIGINFO;
  sigfillset(&action.sa_mask);
  sigaction(StandbyBoard::kConflictSignal, &action, nullptr);
}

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
  int64_t began = importer == own ? imported : own;
  const ssize_t bytes = exports ? write(file, &began, sizeof began) : read(file, &began, sizeof began);
  close(file);
  if (bytes != sizeof began) return false;
  if (!exports) {
    importer = own;
    imported = began;
    ShowStart(began);
  }
  return true;
}

}  // namespace pgdiode
