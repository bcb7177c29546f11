#include "primary/inventory/server_files.h"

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

FileDigests::Stamp FileDigests::StampOf(const Walk::Entry& entry, const RootDirectory& root, bool& regular) {
  struct stat file {};
  if (stat(entry.link ? root.Locate(entry.path).c_str() : entry.path.c_str(), &file) != 0) file = {};
  regular = S_ISREG(file.st_mode);
  return {static_cast<int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
}

Digests FileDigests::Take(const Path& directory, const RootDirectory& root) {
  Walk walk{root.Locate(directory)};
  bool regular = false;
  // This takes a fifth of the time of a walk.
  const auto unchanged = [&](const Walk::Entry& entry) {
    return StampOf(entry, root, regular) == entry.stamp;
  };
  if (last_ && last_->top == walk.top && std::ranges::all_of(last_->entries, unchanged))
    return last_->digests;

  // A file system's clock may be so coarse that a second change leaves a stamp as it was.
  const int64_t settled = (WallNow() - 2s).time_since_epoch() / 1s;
  bool reliable = true;
  const auto note = [&](Walk::Entry entry) {
    entry.stamp = StampOf(entry, root, regular);
    reliable &= entry.stamp[2] < settled;
    return walk.entries.emplace_back(std::move(entry)).stamp;
  };
  note({walk.top});
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator at(walk.top, error), end; !error && at != end;
       at.increment(error)) {
    const std::string name = at->path().native().substr((walk.top / "").native().size());
    // Time zones are there twice more: as they are, and with leap seconds, which PostgreSQL refuses.
    if (name == "posix" || name == "right") at.disable_recursion_pending();
    std::error_code gone;
    const bool link = at->is_symlink(gone);
    const Stamp stamp = note({link ? directory / name : at->path(), link});
    if (!regular) continue;
    Known& known = known_[name];
    if (known.stamp != stamp) {
      const Result<std::string> content =
          RealDisk().ReadFile(link ? root.Locate(directory / name) : at->path());
      reliable &= content.has_value();
      if (!content) continue;
      const std::optional<std::string> essence = essence_(*content);
      known = {stamp, essence ? std::optional(DigestOf(name, *essence)) : std::nullopt};
    }
    if (known.digest) walk.digests[name] = *known.digest;
  }
  last_ = reliable && !error ? std::optional(walk) : std::nullopt;
  return walk.digests;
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
      Digests taken = reading.files.Take(directory);
      if (!reading.digests || taken != *reading.digests)
        reading.digests = std::make_shared<Digests>(std::move(taken));
    }
    return reading.digests;
  });
}

}  // namespace pgdiode
