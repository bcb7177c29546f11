#include "base/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/fd.h"

namespace pgdiode {
namespace {

Result<> Outcome(const std::error_code& error, std::string_view action, const Path& path) {
  if (error) return Fail(fmt::format("cannot {} {}: {}", action, path.string(), error.message()));
  return {};
}

class RealFile final : public File {
 public:
  RealFile(Fd fd, Path path) : fd_(std::move(fd)), path_(std::move(path)) {}

  Result<> Read(uint64_t offset, MutableBytes out) override {
    while (!out.empty()) {
      const ssize_t got =
          TEMP_FAILURE_RETRY(pread(fd_.get(), out.data(), out.size(), static_cast<off_t>(offset)));
      if (got < 0) return FailErrno("cannot read " + path_.string());
      if (got == 0) break;
      out = out.subspan(got);
      offset += got;
    }
    std::fill(out.begin(), out.end(), 0);
    return {};
  }

  Result<> Write(uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t put =
          TEMP_FAILURE_RETRY(pwrite(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (put < 0) return FailErrno("cannot write " + path_.string(), "check the disk and its free space");
      bytes = bytes.subspan(put);
      offset += put;
    }
    return {};
  }

  Result<uint64_t> Size() override {
    struct stat info {};
    if (fstat(fd_.get(), &info) != 0) return FailErrno("cannot examine " + path_.string());
    return static_cast<uint64_t>(info.st_size);
  }

  Result<> Sync() override {
    if (fdatasync(fd_.get()) == 0) return {};
    auto failure = FailErrno("cannot sync " + path_.string(), "check the disk");
    // The kernel has marked the unwritten pages clean. Left in its cache, they would pass for durable.
    posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return failure;
  }

  // A failure is left for the next sync to report.
  void StartWriting(uint64_t offset, uint64_t bytes) override {
    sync_file_range(fd_.get(), static_cast<off_t>(offset), static_cast<off_t>(bytes), SYNC_FILE_RANGE_WRITE);
  }

  Result<bool> TryLock(Lock lock) override {
    if (flock(fd_.get(), LOCK_NB | (lock == Lock::kShared ? LOCK_SH : LOCK_EX)) == 0) return true;
    if (errno == EWOULDBLOCK) return false;
    return FailErrno("cannot lock " + path_.string());
  }

 private:
  Fd fd_;
  Path path_;
};

class PosixDisk final : public Disk {
 public:
  Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override {
    Fd fd(open(path.c_str(), O_CLOEXEC | (mode == Mode::kRead ? O_RDONLY : O_RDWR | O_CREAT), 0600));
    if (!fd) return FailErrno("cannot open " + path.string());
    return std::make_shared<RealFile>(std::move(fd), path);
  }

  bool Exists(const Path& path) override { return access(path.c_str(), F_OK) == 0 || errno != ENOENT; }

  Result<std::vector<std::string>> List(const Path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator it(directory, error), end; !error && it != end;
         it.increment(error)) {
      names.push_back(it->path().filename());
    }
    TRY(Outcome(error, "list", directory));
    std::sort(names.begin(), names.end());
    return names;
  }

  Result<> MakeDirectories(const Path& directory) override {
    Path level;
    for (const Path& name : directory) {
      level /= name;
      std::error_code error;
      if (is_directory(level, error)) continue;
      std::filesystem::create_directory(level, error);
      TRY(Outcome(error, "create", level));
      TRY(SyncDirectory(level / ".."));
    }
    return {};
  }

  Result<> Remove(const Path& path) override {
    if (struct statx info{}; statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, 0, &info) == 0 &&
                             (info.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
      return Fail("cannot remove " + path.string() + ": a disk is mounted there", "mount it elsewhere");
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return Outcome(error, "remove", path);
  }

  Result<> Rename(const Path& from, const Path& to) override {
    std::error_code error;
    std::filesystem::rename(from, to, error);
    return Outcome(error, "rename", from);
  }

  Result<> SyncDirectory(const Path& directory) override {
    const Fd fd(open(directory.c_str(), O_CLOEXEC | O_RDONLY | O_DIRECTORY));
    if (!fd || fsync(fd.get()) != 0) return FailErrno("cannot sync " + directory.string(), "check the disk");
    return {};
  }
};

}  // namespace

Result<std::string> Disk::ReadFile(const Path& path, uint64_t max_bytes) {
  const auto file = TRY(Open(path, Mode::kRead));
  const uint64_t size = TRY(file->Size());
  if (size > max_bytes)
    return Fail(
        fmt::format("{} is too large: {} bytes, and the limit is {}", path.string(), size, max_bytes));
  Bytes content(size);
  TRY(file->Read(0, content));
  return std::string(AsText(content));
}

Result<> Disk::ReplaceFile(const Path& path, std::string_view content) {
  const Path draft = path.string() + ".new";
  TRY(Remove(draft));
  const auto file = TRY(Open(draft, Mode::kWrite));
  TRY(file->Write(0, AsBytes(content)));
  TRY(file->Sync());
  TRY(Rename(draft, path));
  return SyncDirectory(path.has_parent_path() ? path.parent_path() : ".");
}

Disk& RealDisk() {
  static PosixDisk disk;
  return disk;
}

}  // namespace pgdiode
