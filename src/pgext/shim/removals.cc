#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "pgext/shim/verified_calls.h"

// The C library's headers have declared the real name in their own way.
extern "C" int Remove(const char* path) asm("unlink");

extern "C" int Remove(const char* path) {
  pgdiode::server_calls.before_unlink(path);
  pgdiode::NoteRemoval(path);
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}
