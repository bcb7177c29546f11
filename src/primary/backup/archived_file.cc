#include "primary/backup/archived_file.h"

#include <archive.h>

namespace pgdiode {
namespace {

constexpr std::array kSuffixes = {".gz", ".zst", ".lz4", ".xz", ".bz2"};
constexpr uint64_t kMaxFileBytes = 9 << 27;  // The largest segment, if it did not compress.

}  // namespace

std::string ArchivedName(const std::string& name) {
  const Path path = name;
  return std::ranges::count(kSuffixes, path.extension().string()) > 0 ? path.stem().string() : name;
}

std::optional<Path> FindArchived(Disk& disk, const Path& path) {
  if (disk.Exists(path)) return path;
  for (const char* suffix : kSuffixes) {
    if (disk.Exists(path.string() + suffix)) return path.string() + suffix;
  }
  return std::nullopt;
}

Result<std::string> ReadArchived(Disk& disk, const Path& path, size_t max_bytes) {
  const Path found = FindArchived(disk, path).value_or(path);
  const std::string stored = TRY(disk.ReadFile(found, kMaxFileBytes));
  if (stored.empty()) return stored;
  const std::unique_ptr<archive, decltype(&archive_read_free)> reader(archive_read_new(), archive_read_free);
  CHECK(reader != nullptr);
  for (const auto support :
       {archive_read_support_filter_gzip, archive_read_support_filter_zstd, archive_read_support_filter_lz4,
        archive_read_support_filter_xz, archive_read_support_filter_bzip2, archive_read_support_format_raw})
    support(reader.get());
  archive_entry* entry = nullptr;
  std::string content(max_bytes, 0);
  const bool opened = archive_read_open_memory(reader.get(), stored.data(), stored.size()) == ARCHIVE_OK &&
                      archive_read_next_header(reader.get(), &entry) == ARCHIVE_OK;
  const la_ssize_t size = opened ? archive_read_data(reader.get(), content.data(), content.size()) : -1;
  if (size < 0) return Fail(found.string() + " cannot be decompressed", "put a sound copy in its place");
  content.resize(size);
  return content;
}

}  // namespace pgdiode
