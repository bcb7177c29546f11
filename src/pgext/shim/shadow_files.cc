// No setting moves the directories of time zones and dictionaries, so this lets a file of ours stand for one
// of PostgreSQL's:
//
//     .../zoneinfo/Asia/Tokyo         pgdiode/shadow:zone:Asia:Tokyo
//     .../timezonesets/Default        pgdiode/shadow:abbreviations:Default
//     .../tsearch_data/english.stop   pgdiode/shadow:dictionary:english.stop
//
// If that file is empty, theirs cannot be opened. The server works in its data directory.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <initializer_list>

#include "pgext/shared/shim.h"
#include "pgext/shim/bulletin_calls.h"
#include "pgext/shim/named_files.h"
#include "pgext/shim/snapshot_reads.h"
#include "pgext/shim/storage_calls.h"

namespace pgdiode {

std::string_view ReadList(const char* name) {
  static std::array<char, 32 << 10> text;  // No inventory is longer.
  std::array<char, 64> path{};
  stpcpy(stpcpy(path.data(), "pgdiode/shadow:list:"), name);
  const int file = static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.data(), O_RDONLY | O_CLOEXEC));
  if (file < 0) return errno == ENOENT ? "" : "\n";
  const ssize_t size = read(file, text.data(), text.size());
  close(file);
  return size > 0 ? std::string_view(text.data(), size) : "\n";
}

}  // namespace pgdiode

namespace {

using Buffer = std::array<char, PATH_MAX>;

// The directory of zones, while PostgreSQL lists it, and the zones that only have a shadow.
DIR* zones_listed = nullptr;
std::array<char, 1024> absent_zones;
std::string_view yet_to_list;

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
  if (name == nullptr) {
    prefix = "pgdiode/shadow:abbreviations:";
    name = After(path, "/timezonesets/");
  }
  const bool is_zone = name == nullptr;
  for (const char* zones : {"/zoneinfo/posix/", "/zoneinfo/", "/timezone/"}) {
    if (name != nullptr) break;
    prefix = "pgdiode/shadow:zone:";
    name = After(path, zones);
  }
  if (name == nullptr) return path;
  char* const shadow = buffer.data();
  char* end = stpcpy(shadow, prefix);
  for (const char* at = name; *at != '\0'; ++at) *end++ = *at == '/' ? ':' : *at;
  *end = '\0';

  const int file = static_cast<int>(syscall(SYS_openat, AT_FDCWD, shadow, O_RDONLY | O_CLOEXEC));
  if (file < 0) return errno == ENOENT ? path : nullptr;
  const bool empty = lseek(file, 0, SEEK_END) <= 0;
  close(file);
  if (empty && is_zone) pgdiode::server_calls.on_missing_zone(name);
  if (empty) errno = ESTALE;
  return empty ? nullptr : shadow;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

// The C library's headers have declared the real names in their own way.
int Open(const char* path, int flags, unsigned mode) asm("open");
int Open(const char* path, int flags, unsigned mode) {
  Buffer shadow;
  const char* chosen = Choose(path, shadow);
  if (chosen == nullptr || !pgdiode::MayOpen(chosen)) return -1;
  const int fd = pgdiode::OpenInStorage(chosen, flags, mode);
  pgdiode::NoteOpenedInSnapshot(fd, flags);
  return fd;
}

void* OpenStream(const char* path, const char* mode) asm("fopen");
void* OpenStream(const char* path, const char* mode) {
  if (void* posted = nullptr; path != nullptr && pgdiode::OpenPosted(path, mode, &posted)) return posted;
  Buffer shadow;
  const char* chosen = Choose(path, shadow);
  if (chosen == nullptr || !pgdiode::MayOpen(chosen) || !pgdiode::server_calls.before_fopen(chosen, mode))
    return nullptr;
  if (pgdiode::IsNeedless(chosen)) chosen = "/dev/null";
  return reinterpret_cast<decltype(&OpenStream)>(dlsym(RTLD_NEXT, "fopen"))(chosen, mode);
}

// PostgreSQL opens only a zone that it finds in the directory.
DIR* opendir(const char* name) {
  pgdiode::server_calls.before_opendir(name);
  DIR* const directory = reinterpret_cast<decltype(&opendir)>(dlsym(RTLD_NEXT, "opendir"))(name);
  if (directory == nullptr) return nullptr;
  if (directory == zones_listed) zones_listed = nullptr;
  if (const std::string_view path = name; path.ends_with("/zoneinfo") || path.ends_with("/timezone")) {
    zones_listed = directory;
    yet_to_list = {absent_zones.data(),
                   pgdiode::ReadList("absent").copy(absent_zones.data(), absent_zones.size())};
  }
  return directory;
}

dirent* readdir(DIR* dirp) {
  static decltype(&readdir) next = nullptr;
  if (next == nullptr) next = reinterpret_cast<decltype(&readdir)>(dlsym(RTLD_NEXT, "readdir"));
  dirent* const entry = next(dirp);
  const size_t end = yet_to_list.find('\n');
  if (entry != nullptr || dirp != zones_listed || end == 0 || end == std::string_view::npos) return entry;
  static dirent added;
  added = {.d_ino = 1, .d_type = DT_REG};
  yet_to_list.copy(&added.d_name[0], std::min(end, sizeof added.d_name - 1));
  yet_to_list.remove_prefix(end + 1);
  return &added;
}

int Open64(const char* path, int flags, unsigned mode) asm("open64") __attribute__((alias("open")));
dirent* Readdir64(DIR* directory) asm("readdir64") __attribute__((alias("readdir"), nonnull));
void* OpenStream64(const char* path, const char* mode) asm("fopen64") __attribute__((alias("fopen")));
}
// NOLINTEND(readability-identifier-naming)
