// Replay removes a dropped table's files only once pg_control says that it must get past that record. For a
// dropped database it does not, so after a kill it would be consistent before the record that explains the
// missing files, and panic at every start. This does the same for every file of a database.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <string_view>

#include "ledger_calls.h"

// PostgreSQL's own, which are the same in versions 14 to 18.
extern "C" {
[[gnu::weak]] extern bool replaying asm("InRecovery");
[[gnu::weak]] extern bool consistent asm("reachedConsistency");
[[gnu::weak]] uint64_t GetXLogReplayRecPtr(uint32_t* timeline);
[[gnu::weak]] void XLogFlush(uint64_t position);

// The C library's headers have declared the real name in their own way.
int Remove(const char* path) asm("unlink");

int Remove(const char* path) {
  const std::string_view name = path;
  // Until it is consistent, pg_control is past the record already. A cache of the catalogs is made anew.
  if (&replaying != nullptr && replaying && consistent &&
      (name.starts_with("base/") || name.starts_with("pg_tblspc/")) &&
      name.find("/pg_internal.init") == std::string_view::npos)
    XLogFlush(GetXLogReplayRecPtr(nullptr) + 1);
  pgdiode::NoteRemoval(path);
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}
}
