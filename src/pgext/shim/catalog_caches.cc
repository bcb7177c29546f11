#include "pgext/shim/catalog_caches.h"

#include <sys/stat.h>

#include <cstdlib>
#include <new>

#include "pgext/shared/shim.h"
#include "pgext/shim/bulletin_calls.h"

namespace pgdiode {
namespace {

// A login writes it under a longer name, and then renames it.
constexpr std::string_view kName = "/pg_internal.init";
constexpr off_t kMaxBytes = 64 << 20;  // A cache has about 160 kB.

struct Seal {
  uint64_t epoch;      // As in PageLedger::cache_epoch().
  uint32_t directory;  // A CRC-32C. Replay copies the file with its database.
  uint32_t content;    // A CRC-32C.

  bool operator==(const Seal&) const = default;
};

Seal SealOf(std::string_view path, std::string_view content) {
  return {LedgerOfMirror()->cache_epoch(), InlineCrc32c({path.data(), path.rfind('/')}),
          InlineCrc32c(content)};
}

struct Writer {
  int fd;
  Seal seal;

  bool Put(const void* data, size_t size) const {
    return syscall(SYS_write, fd, data, size) == ssize_t(size);
  }
};

ssize_t Write(void* cookie, const char* data, size_t size) {
  Writer& writer = *static_cast<Writer*>(cookie);
  writer.seal.content = InlineCrc32c({data, size}, writer.seal.content);
  return writer.Put(data, size) ? static_cast<ssize_t>(size) : 0;
}

int Close(void* cookie) {
  const Writer writer = *static_cast<Writer*>(cookie);
  free(cookie);
  writer.Put(&writer.seal, sizeof writer.seal);  // Without its seal, the file is only of no use.
  return close(writer.fd);
}

void* OpenForWriting(const char* path) {
  const auto fd = static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, 0666));
  if (fd < 0) return nullptr;
  void* const memory = malloc(sizeof(Writer));
  FILE* const stream = memory == nullptr ? nullptr
                                         : fopencookie(new (memory) Writer{fd, SealOf(path, {})}, "w",
                                                       {.write = Write, .close = Close});
  if (stream != nullptr) return stream;
  free(memory);
  close(fd);
  return nullptr;
}

// The login reads the very bytes that were checked.
void* OpenForReading(const char* path) {
  const auto fd = static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC));
  if (fd < 0) return nullptr;
  struct stat file {};
  const bool fits = fstat(fd, &file) == 0 && file.st_size > off_t{sizeof(Seal)} && file.st_size <= kMaxBytes;
  char* const bytes = fits ? static_cast<char*>(malloc(file.st_size)) : nullptr;
  void* stream = nullptr;
  if (bytes != nullptr && syscall(SYS_read, fd, bytes, file.st_size) == file.st_size) {
    const std::string_view content(bytes, file.st_size - sizeof(Seal));
    Seal seal{};
    memcpy(&seal, content.end(), sizeof seal);
    if (seal == SealOf(path, content)) stream = StreamOf(content);
  }
  free(bytes);
  close(fd);
  errno = ENOENT;
  return stream;
}

}  // namespace

bool IsCatalogCache(std::string_view path) {
  return LedgerOfMirror() != nullptr && path.find(kName) != std::string_view::npos;
}

void* OpenCatalogCache(const char* path, const char* mode) {
  return mode[0] == 'r' ? OpenForReading(path) : OpenForWriting(path);
}

void NoteCacheRemoval(std::string_view path) {
  if (LedgerOfMirror() != nullptr && path.ends_with(kName)) ++LedgerOfMirror()->cache_epoch();
}

}  // namespace pgdiode
