// A shutdown checkpoint has no list of locks, and PostgreSQL does not take those of prepared transactions
// when a standby starts from one. Their commits would then swap files under open queries. So they are taken
// here, from the files in pg_twophase, before any session can begin.
//
// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "replayed_records.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] extern pid_t PostmasterPid;
[[gnu::weak]] void* AllocateDir(const char* path);
[[gnu::weak]] const dirent* ReadDir(void* directory, const char* path);
[[gnu::weak]] int FreeDir(void* directory);
[[gnu::weak]] int OpenTransientFile(const char* path, int flags);
[[gnu::weak]] int CloseTransientFile(int file);
[[gnu::weak]] void* palloc(size_t bytes);
[[gnu::weak]] void pfree(void* memory);
[[gnu::weak]] void lock_twophase_standby_recover(uint32_t xid, uint16_t info, const void* data,
                                                 uint32_t bytes);
}
// NOLINTEND(readability-identifier-naming)

namespace pgdiode {
namespace {

// From access/transam/twophase.c. These follow the messages, each before its data.
struct StateRecord {
  static constexpr uint8_t kEnd = 0, kLock = 1;
  uint32_t bytes;
  uint8_t manager;
  uint16_t info;
};

void TakeLocksOf(const uint32_t* state) {
  ParsedPrepare parsed{};
  ParsePrepareRecord(0, state, &parsed);
  const ParsedPrepare::List& messages = parsed.lists[&RegisterCustomRmgr == nullptr ? 1 : 2];
  constexpr size_t kMessageBytes = 16;
  const auto* record = reinterpret_cast<const StateRecord*>(messages.items + messages.count * kMessageBytes);
  for (; record->manager != StateRecord::kEnd; record += 1 + (record->bytes + 7) / sizeof *record) {
    if (record->manager == StateRecord::kLock)
      lock_twophase_standby_recover(state[2], record->info, record + 1, record->bytes);
  }
}

// PostgreSQL has just read and checked each file, and removed those that are not of this checkpoint.
void TakePreparedLocks() {
  constexpr const char* kDirectory = "pg_twophase";
  void* const directory = AllocateDir(kDirectory);
  while (const dirent* entry = ReadDir(directory, kDirectory)) {
    if (entry->d_name[strspn(entry->d_name, "0123456789ABCDEF")] != 0) continue;
    std::array<char, 32> path{};
    snprintf(path.data(), path.size(), "%s/%.16s", kDirectory, entry->d_name);
    const int file = OpenTransientFile(path.data(), O_RDONLY);
    struct stat facts {};
    if (file < 0 || fstat(file, &facts) != 0) abort();
    void* const state = palloc(facts.st_size);
    if (read(file, state, facts.st_size) != facts.st_size) abort();
    CloseTransientFile(file);
    TakeLocksOf(static_cast<const uint32_t*>(state));
    pfree(state);
  }
  FreeDir(directory);
}

}  // namespace
}  // namespace pgdiode

// The C library's headers have declared the real name in their own way.
extern "C" int SendSignal(pid_t process, int signal) asm("kill");

// Once it can take locks, replay's first word to the postmaster is that recovery begins. It has applied no
// record yet, so only a shutdown checkpoint can have made it ready for snapshots.
extern "C" int SendSignal(pid_t process, int signal) {
  constexpr int kSnapshotReady = 3;  // From access/xlogutils.h.
  static bool begun = false;
  if (&standbyState != nullptr && standbyState != 0 && process == PostmasterPid && signal == SIGUSR1 &&
      !std::exchange(begun, true) && standbyState == kSnapshotReady)
    pgdiode::TakePreparedLocks();
  return static_cast<int>(syscall(SYS_kill, process, signal));
}
