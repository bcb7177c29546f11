#include "primary/backup/backup_archive.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>
#include <set>

#include "base/fd.h"
#include "base/text/quote.h"
#include "primary/backup/backup_files.h"
#include "primary/backup/tar.h"

namespace pgdiode {
namespace {

constexpr std::array kDirectories = {"base",
                                     "global",
                                     "pg_commit_ts",
                                     "pg_dynshmem",
                                     "pg_logical/mappings",
                                     "pg_logical/snapshots",
                                     "pg_multixact/members",
                                     "pg_multixact/offsets",
                                     "pg_notify",
                                     "pg_replslot",
                                     "pg_serial",
                                     "pg_snapshots",
                                     "pg_stat",
                                     "pg_stat_tmp",
                                     "pg_subtrans",
                                     "pg_tblspc",
                                     "pg_twophase",
                                     "pg_wal/archive_status",
                                     "pg_wal/summaries",
                                     "pg_xact"};

// At most 32 pieces of 4 MiB, so 128 MiB, are on their way to the disk.
constexpr int64_t kPieceBytes = 4 << 20;
constexpr size_t kPiecesInFlight = 32;

// Writes a tree of files. The kernel starts on each piece as soon as it is whole, and we wait for it only
// when later ones are under way, so the disk stays busy and dirty pages stay few.
class TreeWriter {
 public:
  explicit TreeWriter(Path root) : root_(std::move(root)) {}

  Result<> MakeDirectory(const Path& relative) {
    Path path = root_;
    for (const Path& name : relative) {
      path /= name;
      if (directories_.insert(path).second && mkdir(path.c_str(), 0700) != 0) {
        return FailErrno("cannot create " + path.string());
      }
    }
    return {};
  }

  Result<> CopyFile(const Path& relative, TarReader& tar) {
    TRY(MakeDirectory(relative.parent_path()));
    const Path path = root_ / relative;
    Piece piece{path,
                std::make_shared<Fd>(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))};
    if (!*piece.fd) return FailErrno("cannot create " + path.string());
    for (ByteView bytes = TRY(tar.Read()); !bytes.empty();) {
      const ssize_t put = TEMP_FAILURE_RETRY(write(piece.fd->get(), bytes.data(), bytes.size()));
      if (put < 0) return FailErrno("cannot write " + path.string(), "check the disk and its free space");
      piece.size += put;
      if (piece.size >= kPieceBytes) {
        TRY(Launch(piece));
        piece.offset += std::exchange(piece.size, 0);
      }
      bytes = bytes.subspan(put);
      if (bytes.empty()) bytes = TRY(tar.Read());
    }
    piece.is_last = true;
    return Launch(piece);
  }

  Result<> Finish() {
    while (!in_flight_.empty()) TRY(Land());
    for (const Path& directory : directories_) TRY(RealDisk().SyncDirectory(directory));
    return RealDisk().SyncDirectory(root_);
  }

 private:
  struct Piece {
    Path path;
    std::shared_ptr<Fd> fd;
    int64_t offset = 0;
    int64_t size = 0;
    bool is_last = false;
  };

  static Result<> WriteBack(const Piece& piece, unsigned flags) {
    // Without this call the final fsync still does the job, so a system that lacks it is no error.
    if (sync_file_range(piece.fd->get(), piece.offset, piece.size, flags) == 0 || errno == ENOSYS) return {};
    return FailErrno("cannot write " + piece.path.string(), "check the disk and its free space");
  }

  Result<> Launch(const Piece& piece) {
    TRY(WriteBack(piece, SYNC_FILE_RANGE_WRITE));
    in_flight_.push_back(piece);
    return in_flight_.size() > kPiecesInFlight ? Land() : Result<>();
  }

  Result<> Land() {
    const Piece piece = std::move(in_flight_.front());
    in_flight_.pop_front();
    if (!piece.is_last) return WriteBack(piece, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    if (fsync(piece.fd->get()) != 0) return FailErrno("cannot sync " + piece.path.string(), "check the disk");
    return {};
  }

  Path root_;
  std::set<Path> directories_;
  std::deque<Piece> in_flight_;
};

}  // namespace

std::span<const char* const> StandardDirectories() { return kDirectories; }

Result<> UnpackBackup(const Path& pgdata, const std::function<Result<Bytes>()>& next) {
  Disk& disk = RealDisk();
  TRY(disk.MakeDirectories(pgdata));
  if (!TRY(disk.List(pgdata)).empty()) {
    return Fail(fmt::format("cannot unpack a base copy into {}, which is not empty", pgdata.string()));
  }
  if (chmod(pgdata.c_str(), 0700) != 0) return FailErrno("cannot change the mode of " + pgdata.string());
  TreeWriter tree(pgdata);
  for (const char* directory : kDirectories) TRY(tree.MakeDirectory(directory));

  Bytes piece;
  TarReader tar([&]() -> Result<ByteView> {
    piece = TRY(next());
    return piece;
  });
  std::string last_path;
  while (const std::optional<TarEntry> entry = TRY(tar.Next())) {
    if (entry->kind == TarEntry::Kind::kFile && IsBackupFile(entry->path)) {
      TRY(tree.CopyFile(entry->path, tar));
    } else if (entry->kind == TarEntry::Kind::kDirectory && IsBackupDirectory(entry->path)) {
      TRY(tree.MakeDirectory(entry->path));
    } else {
      return Fail(fmt::format("the base copy holds {}, which does not belong in one",
                              Quoted(entry->path.substr(0, 200))));
    }
    last_path = entry->path;
  }
  // A tar archive that is cut between two files looks whole, but PostgreSQL always sends this file last.
  if (last_path != "global/pg_control" || !disk.Exists(pgdata / "backup_label")) {
    return Fail("the base copy is incomplete: it must hold backup_label and end with global/pg_control");
  }
  return tree.Finish();
}

}  // namespace pgdiode
