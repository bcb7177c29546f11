#include "primary/server_files.h"

#include <sys/stat.h>

#include "base/thread.h"

namespace pgdiode {
namespace {

constexpr size_t kPackedSize = 8;

std::string Packed(uint32_t digest) { return fmt::format("{:08x}", digest); }

// A plant in a container is read through /proc/PID/root, and its absolute links lead from there.
std::pair<RootDirectory, Path> SplitAtRoot(const Path& path) {
  const std::string& text = path.native();
  const size_t at = text.starts_with("/proc/") ? text.find("/root/") : std::string::npos;
  if (at == std::string::npos) return {{}, path};
  const size_t end = text.find('/', at + 1);
  return {RootDirectory(text.substr(0, end)), text.substr(end)};
}

}  // namespace

uint32_t DigestOf(std::string_view name, std::string_view content) {
  return Crc32c(AsBytes(content), Crc32c(AsBytes(name)));
}

std::string PackDigests(const Digests& digests) {
  std::string packed;
  for (const auto& [name, digest] : digests) packed += Packed(digest);
  return packed;
}

size_t CountDigests(std::string_view packed) { return packed.size() / kPackedSize; }

std::set<std::string> Unmatched(const Digests& own, std::string_view packed) {
  std::set<std::string_view> theirs;
  for (size_t at = 0; at < packed.size(); at += kPackedSize) theirs.insert(packed.substr(at, kPackedSize));
  std::set<std::string> names;
  for (const auto& [name, digest] : own) {
    if (!packed.empty() && !theirs.contains(Packed(digest))) names.insert(name);
  }
  return names;
}

Path DictionaryDirectory(const Path& bin_dir, const RootDirectory& root) {
  const Path prefix = bin_dir.parent_path();
  const Path debian = "../../../share/postgresql" / prefix.filename();
  for (const Path& share : {Path("share"), Path("share/postgresql"), Path("share/pgsql"), debian}) {
    if (Path place = (prefix / share / "tsearch_data").lexically_normal();
        RealDisk().Exists(root.Locate(place)))
      return place;
  }
  return {};
}

Digests FileDigests::Take(const Path& directory) {
  const auto [root, inside] = SplitAtRoot(directory);
  return Take(inside, root);
}

Digests FileDigests::Take(const Path& directory, const RootDirectory& root) {
  const Path top = root.Locate(directory);
  Digests digests;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator at(top, error), end; !error && at != end;
       at.increment(error)) {
    const std::string name = at->path().native().substr((top / "").native().size());
    // Time zones are there twice more: as they are, and with leap seconds, which PostgreSQL refuses.
    if (name == "posix" || name == "right") at.disable_recursion_pending();
    struct stat file {};
    std::error_code gone;
    const Path path = at->is_symlink(gone) ? root.Locate(directory / name) : at->path();
    if (stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) continue;
    const std::array<int64_t, 4> stamp = {static_cast<int64_t>(file.st_ino), file.st_size,
                                          file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
    Known& known = known_[name];
    if (known.stamp != stamp) {
      const Result<std::string> content = RealDisk().ReadFile(path);
      if (!content) continue;
      const std::optional<std::string> essence = essence_(*content);
      known = {stamp, essence ? std::optional(DigestOf(name, *essence)) : std::nullopt};
    }
    if (known.digest) digests[name] = *known.digest;
  }
  return digests;
}

std::shared_ptr<const Digests> RecentDigests(const Path& directory, Duration age) {
  struct Reading {
    FileDigests files = FileDigests();
    Instant began;
    std::shared_ptr<const Digests> digests;
  };
  static auto* const kReadings =
      new Guarded<std::map<Path, Guarded<Reading>>>;  // Threads may outlive main().
  return kReadings->With([&](auto& readings) { return &readings[directory]; })->With([&](Reading& reading) {
    if (!reading.digests || Now() - reading.began >= age) {
      reading.began = Now();
      reading.digests = std::make_shared<Digests>(reading.files.Take(directory));
    }
    return reading.digests;
  });
}

}  // namespace pgdiode
