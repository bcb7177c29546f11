// No setting moves the directories of time zones and dictionaries, so this lets a text in the bulletin stand
// for one of PostgreSQL's files:
//
//     .../zoneinfo/Asia/Tokyo         zone/Asia/Tokyo
//     .../timezonesets/Default        abbreviations/Default
//     .../tsearch_data/english.stop   dictionary/english.stop
//
// If that text is empty, the file cannot be opened. No shadow lies on the disk, where nothing would check it.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <initializer_list>
#include <optional>

#include "pgext/shared/shim.h"
#include "pgext/shim/bulletin_calls.h"
#include "pgext/shim/catalog_caches.h"
#include "pgext/shim/named_files.h"
#include "pgext/shim/snapshot_reads.h"
#include "pgext/shim/storage_calls.h"

namespace {

// The bulletin may be changing, so `all` may hold anything.
std::optional<std::string_view> FindShadow(std::string_view all, std::string_view kind,
                                           std::string_view name) {
  for (uint32_t size = 0;; all.remove_prefix(size)) {
    const std::string_view found = all.substr(0, all.find('\0'));
    if (all.size() - found.size() <= sizeof size) return std::nullopt;
    memcpy(&size, &all[found.size() + 1], sizeof size);
    all.remove_prefix(found.size() + 1 + sizeof size);
    if (size > all.size()) return std::nullopt;
    if (found.starts_with(kind) && found.substr(kind.size()) == name) return all.substr(0, size);
  }
}

using Buffer = std::array<char, 256 << 10>;  // An inventory has at most 32 kB.

// One that is too long for the buffer reads as empty.
std::optional<std::string_view> ReadShadow(std::string_view kind, std::string_view name, Buffer& buffer) {
  std::optional<std::string_view> text;
  if (const pgdiode::BulletinPage* page = pgdiode::BulletinOfMirror()) {
    page->shadows.Read([&](const pgdiode::BulletinPage::File& all) {
      text = FindShadow(all.View(), kind, name);
      if (text)
        text = {buffer.data(), text->size() <= buffer.size() ? text->copy(buffer.data(), buffer.size()) : 0};
    });
  }
  return text;
}

// What follows `directory` in `path`, if it is there.
const char* After(const char* path, const char* directory) {
  const char* found = strstr(path, directory);
  return found == nullptr ? nullptr : found + strlen(directory);
}

// What stands for `path`, until the next call. If that is empty, errno is set.
std::optional<std::string_view> ShadowOf(const char* path) {
  if (path[0] != '/') return std::nullopt;
  const char* kind = "dictionary/";
  const char* name = After(path, "/tsearch_data/");
  if (name == nullptr) {
    kind = "abbreviations/";
    name = After(path, "/timezonesets/");
  }
  const bool is_zone = name == nullptr;
  for (const char* zones : {"/zoneinfo/posix/", "/zoneinfo/", "/timezone/"}) {
    if (name != nullptr) break;
    kind = "zone/";
    name = After(path, zones);
  }
  if (name == nullptr) return std::nullopt;
  static Buffer buffer;
  const std::optional<std::string_view> text = ReadShadow(kind, name, buffer);
  if (text == "" && is_zone) pgdiode::server_calls.on_missing_zone(name);
  if (text == "") errno = ESTALE;
  return text;
}

int DescriptorOf(std::string_view text) {
  const auto file = static_cast<int>(syscall(SYS_memfd_create, "pgdiode-shadow", MFD_CLOEXEC));
  if (file < 0 || syscall(SYS_pwrite64, file, text.data(), text.size(), off_t{0}) == std::ssize(text))
    return file;
  close(file);
  errno = ENOMEM;
  return -1;
}

}  // namespace

std::string_view pgdiode::ReadList(const char* name) {
  static Buffer buffer;
  return ReadShadow("list/", name, buffer).value_or("");
}

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

// The C library's headers have declared the real names in their own way.
int Open(const char* path, int flags, unsigned mode) asm("open");
int Open(const char* path, int flags, unsigned mode) {
  if (path == nullptr) return -1;
  if (const auto text = ShadowOf(path)) return text->empty() ? -1 : DescriptorOf(*text);
  if (!pgdiode::MayOpen(path)) return -1;
  const int fd = pgdiode::OpenInStorage(path, flags, mode);
  pgdiode::NoteOpenedInSnapshot(fd, flags);
  return fd;
}

void* OpenStream(const char* path, const char* mode) asm("fopen");
void* OpenStream(const char* path, const char* mode) {
  if (path == nullptr) return nullptr;
  if (void* posted = nullptr; pgdiode::OpenPosted(path, mode, &posted)) return posted;
  if (const auto text = ShadowOf(path)) return text->empty() ? nullptr : pgdiode::StreamOf(*text);
  if (!pgdiode::MayOpen(path) || !pgdiode::server_calls.before_fopen(path, mode)) return nullptr;
  if (pgdiode::IsNeedless(path)) path = "/dev/null";
  if (pgdiode::IsCatalogCache(path)) return pgdiode::OpenCatalogCache(path, mode);
  return reinterpret_cast<decltype(&OpenStream)>(dlsym(RTLD_NEXT, "fopen"))(path, mode);
}

int Open64(const char* path, int flags, unsigned mode) asm("open64") __attribute__((alias("open")));
void* OpenStream64(const char* path, const char* mode) asm("fopen64") __attribute__((alias("fopen")));
}
// NOLINTEND(readability-identifier-naming)
