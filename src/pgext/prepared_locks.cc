#include "pgext/prepared_locks.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <utility>

#include "pgext/compat/server.h"
#include "pgext/self_test.h"
#include "pgformat/format.h"

namespace pgdiode {
namespace {

// The records follow the invalidation messages, each before its data. PostgreSQL walks them only in
// ProcessRecords(), which is private, and whose callers end recovery or the transaction.
void TakeLocksOf(xl_xact_prepare* state) {
  xl_xact_parsed_prepare parsed;
  ParsePrepareRecord(XLOG_XACT_PREPARE, state, &parsed);
  const char* const last = reinterpret_cast<char*>(state) + state->total_len - sizeof(pg_crc32c) -
                           MAXALIGN(sizeof(pg::TwoPhaseRecordOnDisk));
  for (char* next = reinterpret_cast<char*>(parsed.msgs) + MAXALIGN(parsed.nmsgs * sizeof *parsed.msgs);;) {
    const auto* record = reinterpret_cast<const pg::TwoPhaseRecordOnDisk*>(next);
    RequireLayout(next <= last && (next == last) == (record->rmid == TWOPHASE_RM_END_ID),
                  "two-phase state files");
    if (next == last) return;
    char* const data = next + MAXALIGN(sizeof *record);
    if (record->rmid == TWOPHASE_RM_LOCK_ID)
      lock_twophase_standby_recover(TwoPhaseIdOf(state->xid), record->info, data, record->len);
    next = data + MAXALIGN(record->len);
  }
}

}  // namespace

// PostgreSQL has just read and checked each file, and removed those that are not of this checkpoint.
void TakePreparedLocks() {
  constexpr const char* kDirectory = "pg_twophase";
  DIR* const directory = AllocateDir(kDirectory);
  while (const dirent* entry = ReadDir(directory, kDirectory)) {
    if (entry->d_name[strspn(entry->d_name, "0123456789ABCDEF")] != 0) continue;
    const char* const path = psprintf("%s/%s", kDirectory, entry->d_name);
    const int file = OpenTransientFile(path, O_RDONLY);
    struct stat facts {};
    void* const state = file >= 0 && fstat(file, &facts) == 0 ? palloc(facts.st_size) : nullptr;
    if (state == nullptr || read(file, state, facts.st_size) != facts.st_size)
      ereport(FATAL, errcode_for_file_access(), errmsg_internal("could not read file \"%s\": %m", path));
    CloseTransientFile(file);
    TakeLocksOf(static_cast<xl_xact_prepare*>(state));
    pfree(state);
  }
  FreeDir(directory);
}

// Replay has applied no record yet, so only a shutdown checkpoint can have made it ready for snapshots.
void TakePreparedLocksAtStart(pid_t signalled, int signal) {
  static bool begun = false;
  if (standbyState != STANDBY_DISABLED && signalled == PostmasterPid && signal == SIGUSR1 &&
      !std::exchange(begun, true) && standbyState == STANDBY_SNAPSHOT_READY)
    TakePreparedLocks();
}

}  // namespace pgdiode
