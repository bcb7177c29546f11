#include "pagestore/piece_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "pagestore/control_file.h"
#include "pagestore/waypoint.h"
#include "primary/backup/backup_archive.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxOpenFiles = 256;
constexpr const char* kDiskHint = "check the disk and its free space";

// Of the entries in one directory. It follows no link.
Result<> RemoveUnlisted(const Path& pgdata, const Path& relative, const CopyListing& listing,
                        const std::set<Path>& directories) {
  for (const std::string& name : TRY(RealDisk().List(pgdata / relative))) {
    const Path entry = relative / name;
    std::error_code error;
    const auto status = std::filesystem::symlink_status(pgdata / entry, error);
    if (error)
      return Fail(fmt::format("cannot examine {}: {}", (pgdata / entry).string(), error.message()),
                  kDiskHint);
    const bool wanted = is_directory(status) ? directories.contains(entry)
                                             : is_regular_file(status) && listing.files.contains(entry);
    if (!wanted) TRY(RealDisk().Remove(pgdata / entry));
  }
  return {};
}

}  // namespace

Result<Bytes> ReadPlaceOf(const CopyPiece& piece, const Path& pgdata) {
  if (!RealDisk().Exists(pgdata / piece.path)) return Bytes();
  const auto file = TRY(RealDisk().Open(pgdata / piece.path, Disk::Mode::kRead));
  Bytes own(std::min<uint64_t>(piece.size(), std::max(TRY(file->Size()), piece.offset()) - piece.offset()));
  TRY(file->Read(piece.offset(), own));
  return own;
}

Result<Bytes> SettlePiece(CopyPiece& piece, const Path& pgdata,
                          const std::function<bool(ByteView)>& trusts_hints, CopyPiece::Flags flags) {
  Bytes own = piece.left_out.any() ? TRY(ReadPlaceOf(piece, pgdata)) : Bytes();
  TRY(piece.Settle(own, trusts_hints, flags));
  return own;
}

// Whatever made a directory may have crashed before it synced its name.
Result<> PieceWriter::MakeDirectory(const Path& relative) {
  Path path = pgdata_;
  const auto make = [&]() -> Result<> {
    if (unsynced_directories_.insert(path).second && mkdir(path.c_str(), 0700) != 0 && errno != EEXIST)
      return FailErrno("cannot create " + path.string(), kDiskHint);
    return {};
  };
  TRY(make());
  for (const Path& name : relative) {
    path /= name;
    TRY(make());
  }
  return {};
}

// Even a file with nothing to write is synced: the pages that were checked may be in the kernel's cache
// alone.
Result<> PieceWriter::Put(const CopyPiece& piece) {
  if (may_have_waypoint_) TRY(Waypoint::Remove(RealDisk(), pgdata_));
  may_have_waypoint_ = false;
  const Path path = pgdata_ / piece.path;
  if (!unsynced_files_.contains(piece.path)) {
    if (unsynced_files_.size() >= kMaxOpenFiles) TRY(Sync());
    TRY(MakeDirectory(Path(piece.path).parent_path()));
    Fd opened(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    if (!opened) return FailErrno("cannot create " + path.string(), kDiskHint);
    unsynced_files_.emplace(piece.path, std::move(opened));
  }
  const int fd = unsynced_files_.at(piece.path).get();
  TRY(piece.ForEachStretch([&](size_t at, ByteView bytes) -> Result<> {
    for (auto offset = static_cast<off_t>(piece.offset() + at); !bytes.empty();) {
      const ssize_t put = TEMP_FAILURE_RETRY(pwrite(fd, bytes.data(), bytes.size(), offset));
      if (put < 0) return FailErrno("cannot write " + path.string(), kDiskHint);
      offset += put;
      bytes = bytes.subspan(put);
    }
    return {};
  }));
  // This only hastens the sync, which reports any failure.
  sync_file_range(fd, static_cast<off_t>(piece.offset()), CopyPiece::kBytes, SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<> PieceWriter::Sync() {
  for (const auto& [path, fd] : std::exchange(unsynced_files_, {})) {
    if (fsync(fd.get()) != 0) return FailErrno("cannot sync " + (pgdata_ / path).string(), kDiskHint);
  }
  for (const Path& directory : std::exchange(unsynced_directories_, {}))
    TRY(RealDisk().SyncDirectory(directory));
  return {};
}

Result<> PieceWriter::Finish(const CopyListing& listing) {
  TRY(Sync());
  std::set<Path> directories;
  const auto want = [&](Path directory) {
    while (!directory.empty() && directories.insert(directory).second) directory = directory.parent_path();
  };
  for (const char* directory : StandardDirectories()) want(directory);
  for (const std::string& directory : listing.directories) want(directory);
  for (const auto& [path, size] : listing.files) want(Path(path).parent_path());
  // Parents come first, so a link is removed before anything is looked for beyond it.
  TRY(RemoveUnlisted(pgdata_, {}, listing, directories));
  for (const Path& directory : directories) {
    TRY(MakeDirectory(directory));
    TRY(RemoveUnlisted(pgdata_, directory, listing, directories));
  }

  for (const auto& [path, size] : listing.files) {
    const Path file = pgdata_ / path;
    std::error_code error;
    const uint64_t found = std::filesystem::file_size(file, error);
    if (error || found < size)
      return FailDamaged(fmt::format("{} lacks part of the base copy", file.string()));
    if (found == size) continue;
    const Fd fd(open(file.c_str(), O_WRONLY | O_CLOEXEC));
    if (!fd || ftruncate(fd.get(), static_cast<off_t>(size)) != 0 || fsync(fd.get()) != 0)
      return FailErrno("cannot shorten " + file.string(), kDiskHint);
  }
  return Sync();
}

}  // namespace pgdiode
