#include "primary/backup/backup_files.h"
#include "primary/backup/tar.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pgdiode::ByteView rest(data, size);
  pgdiode::TarReader tar([&] { return std::exchange(rest, {}); });
  while (const auto entry = tar.Next().value_or(std::nullopt)) {
    const std::string& path = entry->path;
    if (pgdiode::IsBackupFile(path) || pgdiode::IsBackupDirectory(path)) {
      CHECK(!path.starts_with('/') && path.find("..") == std::string::npos);
    }
    while (!tar.Read().value_or(pgdiode::ByteView()).empty()) {
    }
  }
  return 0;
}
