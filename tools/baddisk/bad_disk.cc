// A library for LD_PRELOAD that makes a process's disk fail on request. docs/internals/lab.md describes its
// use.
//
// PGDIODE_BAD_DISK names a directory. A fault lasts while a file of its name is there, and that file grows by
// a byte for each call that the fault hits. It hits only files that lie under that directory's parent.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

// The labels give these the C library's names.
ssize_t ReadAt(int fd, void* out, size_t size, off_t offset) __asm__("pread");
ssize_t WriteAt(int fd, const void* bytes, size_t size, off_t offset) __asm__("pwrite");
int Sync(int fd) __asm__("fsync");
int SyncData(int fd) __asm__("fdatasync");
int Measure(const char* path, struct statvfs* out) __asm__("statvfs");

namespace {

const char* Orders() {
  const char* path = secure_getenv("PGDIODE_BAD_DISK");
  return path ? path : "";
}

bool OnTheDisk(int fd) {
  std::error_code ignored;
  const auto file = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored);
  return file.string().starts_with(std::filesystem::path(Orders()).parent_path().string() + "/");
}

bool Hits(const char* fault, int fd) {
  static const int directory = open(Orders(), O_PATH | O_CLOEXEC);
  const int order = openat(directory, fault, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (order < 0) return false;
  const bool hit = OnTheDisk(fd);
  if (hit) syscall(SYS_write, order, ".", 1);
  close(order);
  return hit;
}

void Stall(int fd) {
  while (Hits("stall", fd)) usleep(10'000);
}

int FailWith(int error) {
  errno = error;
  return -1;
}

int SyncBy(long call, int fd) {
  Stall(fd);
  return Hits("failed_sync", fd) ? FailWith(EIO) : static_cast<int>(syscall(call, fd));
}

}  // namespace

ssize_t ReadAt(int fd, void* out, size_t size, off_t offset) {
  Stall(fd);
  return syscall(SYS_pread64, fd, out, size, offset);
}

ssize_t WriteAt(int fd, const void* bytes, size_t size, off_t offset) {
  Stall(fd);
  if (Hits("wrong_write", fd)) return syscall(SYS_pwrite64, fd, std::string(size, 'x').data(), size, offset);
  struct stat file {};
  const bool grows = fstat(fd, &file) == 0 && offset + static_cast<off_t>(size) > file.st_size;
  return grows && Hits("full", fd) ? FailWith(ENOSPC) : syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int Sync(int fd) { return SyncBy(SYS_fsync, fd); }

int SyncData(int fd) { return SyncBy(SYS_fdatasync, fd); }

int Measure(const char* path, struct statvfs* out) {
  const int fd = open(path, O_PATH | O_CLOEXEC);
  if (fd < 0) return -1;
  const int outcome = fstatvfs(fd, out);
  if (Hits("full", fd) || Hits("small", fd)) out->f_bavail = out->f_bfree = 0;
  close(fd);
  return outcome;
}
