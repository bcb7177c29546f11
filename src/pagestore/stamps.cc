#include "pagestore/stamps.h"

#include <sys/stat.h>

#include "link/spool/state_file.h"
#include "pagestore/file_name.h"

namespace pgdiode {
namespace {

constexpr const char* kName = "pgdiode.stamps";
constexpr std::array kDataDirectories = {"base",         "global",    "pg_commit_ts",
                                         "pg_multixact", "pg_tblspc", "pg_xact"};
constexpr int kMaxDepth = 4;  // pg_tblspc/OID/VERSION/DATABASE.

FileStamp StampOf(const struct stat& info) {
  return {info.st_ino, static_cast<uint64_t>(info.st_ctim.tv_sec * 1'000'000'000 + info.st_ctim.tv_nsec),
          static_cast<uint64_t>(info.st_size)};
}

// Replay makes and removes files and directories meanwhile.
Result<> Walk(const Path& pgdata, FileStamps& stamps, std::vector<std::pair<std::string, int>>& directories) {
  const auto [directory, depth] = std::move(directories.back());
  directories.pop_back();
  const auto names = RealDisk().List(pgdata / directory);
  if (!names) return RealDisk().Exists(pgdata / directory) ? Result<>(Fail(names.error())) : Result<>();
  for (const std::string& name : *names) {
    const std::string path = directory + name;
    const bool data = FileName::Of(path).kind != FileName::kOther;
    if (!data && (name == "lost+found" || (depth == 0 && std::ranges::count(kDataDirectories, name) == 0)))
      continue;
    struct stat info {};
    if (stat((pgdata / path).c_str(), &info) != 0) {
      if (errno == ENOENT || !data) continue;
      return FailErrno("cannot examine " + (pgdata / path).string());
    }
    if (S_ISDIR(info.st_mode) && depth < kMaxDepth) directories.emplace_back(path + "/", depth + 1);
    if (S_ISREG(info.st_mode) && data) stamps[path] = StampOf(info);
  }
  return {};
}

}  // namespace

Result<std::optional<FileStamp>> ReadStamp(const Path& file) {
  struct stat info {};
  if (stat(file.c_str(), &info) != 0 && errno != ENOENT) return FailErrno("cannot examine " + file.string());
  return S_ISREG(info.st_mode) ? std::optional(StampOf(info)) : std::nullopt;
}

Result<FileStamps> ReadStamps(const Path& pgdata) {
  FileStamps stamps;
  std::vector<std::pair<std::string, int>> directories = {{"", 0}};
  while (!directories.empty()) TRY(Walk(pgdata, stamps, directories));
  return stamps;
}

Result<CheckNotes> CheckNotes::Load(Disk& disk, const Path& pgdata) {
  const auto saved = TRY(LoadState(disk, pgdata / kName));
  return (saved ? Parse(*saved) : std::nullopt).value_or(CheckNotes());
}

Result<> CheckNotes::Save(Disk& disk, const Path& pgdata) const {
  return SaveState(disk, pgdata / kName, Encode());
}

Result<> CheckNotes::Discard(Disk& disk, const Path& pgdata) { return disk.Remove(pgdata / kName); }

Bytes CheckNotes::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(settled);
  out.U64(open_from);
  out.Text(damage);
  out.Text(scrub_after);
  out.Time(scrub_began.value_or(WallTime()));
  out.Time(scrub_ended.value_or(WallTime()));
  for (const auto& [path, stamp] : stamps) {
    out.Text(path);
    for (const uint64_t field : {stamp.inode, stamp.changed_ns, stamp.bytes}) out.U64(field);
  }
  return bytes;
}

std::optional<CheckNotes> CheckNotes::Parse(ByteView bytes) {
  ByteReader in(bytes);
  const auto time = [&]() -> std::optional<WallTime> {
    const WallTime read = in.Time();
    return read == WallTime() ? std::nullopt : std::optional(read);
  };
  CheckNotes notes{{}, in.U64(), in.U64(), in.Text(), in.Text(), time(), time()};
  while (!in.rest().empty()) {
    std::string path = in.Text();
    notes.stamps.emplace(std::move(path), FileStamp{in.U64(), in.U64(), in.U64()});
  }
  return in.ok() ? std::optional(std::move(notes)) : std::nullopt;
}

}  // namespace pgdiode
