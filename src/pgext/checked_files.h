// The files in which replay leaves its state for a later start. Each begins with a CRC of its rest.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string_view>

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {

template <typename File>
uint32 ChecksumOf(const File& file, size_t size) {
  return InlineCrc32c(std::string_view(reinterpret_cast<const char*>(&file), size).substr(sizeof(uint32)));
}

// Null if there is none.
template <typename File>
File* ReadWholeFile(const char* path, size_t& size) {
  const int file = open(path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return nullptr;
  struct stat facts {};
  size = fstat(file, &facts) == 0 ? facts.st_size : 0;
  void* const bytes = MemoryContextAlloc(TopMemoryContext, size);
  const bool whole = size >= sizeof(File) && read(file, bytes, size) == facts.st_size;
  close(file);
  return whole ? static_cast<File*>(bytes) : nullptr;
}

inline bool WriteSyncedFile(const char* path, std::string_view bytes) {
  const int file = open(path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
  const bool written =
      file >= 0 && write(file, bytes.data(), bytes.size()) == std::ssize(bytes) && fsync(file) == 0;
  if (file >= 0) close(file);
  return written;
}

}  // namespace pgdiode
