// A library that the loader puts into the standby, and that needs nothing of PostgreSQL's. No setting moves
// the directories of time zones and dictionaries, so this lets a file of ours stand for one of theirs:
//
//     .../zoneinfo/Asia/Tokyo         pgdiode/shadow:zone:Asia:Tokyo
//     .../tsearch_data/english.stop   pgdiode/shadow:dictionary:english.stop
//
// If that file is empty, theirs cannot be opened. The server works in its data directory.
#include <dlfcn.h>
#include <linux/fcntl.h>  // The C library's header would declare open() in its own way.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <initializer_list>

#include "bulletin_calls.h"
#include "snapshot_calls.h"
#include "storage_calls.h"

namespace {

using Buffer = std::array<char, PATH_MAX>;

// What follows `directory` in `path`, if it is there.
const char* After(const char* path, const char* directory) {
  const char* found = strstr(path, directory);
  return found == nullptr ? nullptr : found + strlen(directory);
}

// The file to open in place of `path`. Null, with errno set, if there is none.
const char* Choose(const char* path, Buffer& buffer) {
  if (path == nullptr || path[0] != '/' || strlen(path) > PATH_MAX / 2) return path;
  const char* prefix = "pgdiode/shadow:dictionary:";
  const char* name = After(path, "/tsearch_data/");
  for (const char* zones : {"/zoneinfo/posix/", "/zoneinfo/", "/timezone/"}) {
    if (name != nullptr) break;
    prefix = "pgdiode/shadow:zone:";
    name = After(path, zones);
  }
  if (name == nullptr) return path;
  char* const shadow = buffer.data();
  char* end = stpcpy(shadow, prefix);
  for (; *name != '\0'; ++name) *end++ = *name == '/' ? ':' : *name;
  *end = '\0';

  const int file = static_cast<int>(syscall(SYS_openat, AT_FDCWD, shadow, O_RDONLY | O_CLOEXEC));
  if (file < 0) return errno == ENOENT ? path : nullptr;
  const bool empty = lseek(file, 0, SEEK_END) <= 0;
  close(file);
  if (empty) errno = ESTALE;
  return empty ? nullptr : shadow;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

int open(const char* path, int flags, unsigned mode) {
  Buffer shadow;
  const char* chosen = Choose(path, shadow);
  return chosen == nullptr ? -1 : pgdiode::OpenInStorage(chosen, flags, mode);
}

void* fopen(const char* path, const char* mode) {
  if (void* posted = nullptr; path != nullptr && pgdiode::OpenPosted(path, mode, &posted)) return posted;
  Buffer shadow;
  const char* chosen = Choose(path, shadow);
  if (chosen == nullptr || !pgdiode::PassOnSnapshotsAge(chosen, mode)) return nullptr;
  if (pgdiode::IsNeedless(chosen)) chosen = "/dev/null";
  return reinterpret_cast<decltype(&fopen)>(dlsym(RTLD_NEXT, "fopen"))(chosen, mode);
}

int open64(const char* path, int flags, unsigned mode) __attribute__((alias("open")));
void* fopen64(const char* path, const char* mode) __attribute__((alias("fopen")));
}
// NOLINTEND(readability-identifier-naming)
