// PostgreSQL opens only a time zone that it finds in a directory's listing. So this adds those that have only
// a shadow, and the directories that lead to them.
#include <dirent.h>
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <initializer_list>
#include <optional>

#include "pgext/shared/shim.h"

namespace {

struct {
  DIR* directory = nullptr;
  bool exists = false;  // If not, another is open in its place.
  std::string_view yet_to_add;
} listing;

// Where `path` is beneath the directory of zones, such as "America/Argentina". Empty for that one itself.
std::optional<std::string_view> AreaOf(std::string_view path) {
  if (!path.starts_with('/')) return std::nullopt;
  if (path.ends_with("/zoneinfo") || path.ends_with("/timezone")) return "";
  // Only pg_timezone_names has two listings open at once, and it is refused while a zone is lacking.
  if (pgdiode::ReadList("incomplete").empty()) return std::nullopt;
  if (path.ends_with("/zoneinfo/posix")) return "";
  for (const std::string_view zones : {"/zoneinfo/posix/", "/zoneinfo/", "/timezone/"}) {
    if (const size_t at = path.find(zones); at != std::string_view::npos)
      return path.substr(at + zones.size());
  }
  return std::nullopt;
}

std::string_view CutLine(std::string_view& lines) {
  const std::string_view line = lines.substr(0, lines.find('\n'));
  lines.remove_prefix(std::min(lines.size(), line.size() + 1));
  return line;
}

// One a line, until the next call.
std::string_view EntriesToAdd(std::string_view area) {
  static std::array<char, 64 << 10> entries;  // More than IANA's names and a whole inventory.
  size_t size = 0;
  for (std::string_view absent = pgdiode::ReadList("absent"); !absent.empty();) {
    std::string_view name = CutLine(absent);
    if (!area.empty()) {
      if (!name.starts_with(area) || !name.substr(area.size()).starts_with('/')) continue;
      name.remove_prefix(area.size() + 1);
    }
    name = name.substr(0, name.find('/'));
    if (name.empty() || size + name.size() >= entries.size()) continue;
    size += name.copy(&entries[size], name.size());
    entries[size++] = '\n';
  }
  return {entries.data(), size};
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

DIR* opendir(const char* name) {
  pgdiode::server_calls.before_opendir(name);
  const auto next = reinterpret_cast<decltype(&opendir)>(dlsym(RTLD_NEXT, "opendir"));
  const std::optional<std::string_view> area = AreaOf(name);
  const std::string_view entries = area ? EntriesToAdd(*area) : "";
  DIR* const directory = next(name);
  if (directory == listing.directory) listing.directory = nullptr;
  if (entries.empty()) return directory;
  listing = {directory != nullptr ? directory : next("."), directory != nullptr, entries};
  return listing.directory;
}

dirent* readdir(DIR* dirp) {
  static decltype(&readdir) next = nullptr;
  if (next == nullptr) next = reinterpret_cast<decltype(&readdir)>(dlsym(RTLD_NEXT, "readdir"));
  if (dirp != listing.directory) return next(dirp);
  dirent* const entry = listing.exists ? next(dirp) : nullptr;
  if (entry != nullptr || listing.yet_to_add.empty()) return entry;
  static dirent added;
  added = {.d_ino = 1, .d_type = DT_UNKNOWN};
  CutLine(listing.yet_to_add).copy(&added.d_name[0], sizeof added.d_name - 1);
  return &added;
}

dirent* Readdir64(DIR* directory) asm("readdir64") __attribute__((alias("readdir"), nonnull));
}
// NOLINTEND(readability-identifier-naming)
