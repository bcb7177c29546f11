// Of a hub's files, only the temporary ones hold the plants' rows. See shim/temporary_files.h.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "pgext/shim/page_reads.h"
#include "pgext/shim/temporary_files.h"

// A hub has no replay to give way to.
ssize_t pgdiode::ReadPages(int fd, const iovec* parts, int count, off_t offset) {
  return syscall(SYS_preadv, fd, parts, count, offset, 0L);
}

using pgdiode::IsTemporary;

// The C library's headers have declared the real names in their own way.
extern "C" {

int Open(const char* path, int flags, unsigned mode) asm("open");
int Open64(const char* path, int flags, unsigned mode) asm("open64") __attribute__((alias("open")));
ssize_t Read(int fd, void* data, size_t size, off_t offset) asm("pread");
ssize_t Read64(int fd, void* data, size_t size, off_t offset) asm("pread64") __attribute__((alias("pread")));
ssize_t ReadParts(int fd, const iovec* parts, int count, off_t offset) asm("preadv");
ssize_t ReadParts64(int fd, const iovec* parts, int count, off_t offset) asm("preadv64")
    __attribute__((alias("preadv")));
ssize_t Write(int fd, const void* data, size_t size, off_t offset) asm("pwrite");
ssize_t Write64(int fd, const void* data, size_t size, off_t offset) asm("pwrite64")
    __attribute__((alias("pwrite")));
ssize_t WriteParts(int fd, const iovec* parts, int count, off_t offset) asm("pwritev");
ssize_t WriteParts64(int fd, const iovec* parts, int count, off_t offset) asm("pwritev64")
    __attribute__((alias("pwritev")));
off_t Seek(int fd, off_t offset, int from) asm("lseek");
off_t Seek64(int fd, off_t offset, int from) asm("lseek64") __attribute__((alias("lseek")));
int Close(int fd) asm("close");
int Remove(const char* path) asm("unlink");

int Open(const char* path, int flags, unsigned mode) {
  if (path != nullptr && IsTemporary(path)) return pgdiode::OpenTemporary(path, flags, mode);
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

ssize_t Read(int fd, void* data, size_t size, off_t offset) {
  const iovec part{data, size};
  return ReadParts(fd, &part, 1, offset);
}

ssize_t ReadParts(int fd, const iovec* parts, int count, off_t offset) {
  if (IsTemporary(fd)) return pgdiode::ReadTemporary(fd, std::span(parts, count), offset);
  return pgdiode::ReadPages(fd, parts, count, offset);
}

ssize_t Write(int fd, const void* data, size_t size, off_t offset) {
  const iovec part{const_cast<void*>(data), size};
  return WriteParts(fd, &part, 1, offset);
}

ssize_t WriteParts(int fd, const iovec* parts, int count, off_t offset) {
  if (IsTemporary(fd)) return pgdiode::WriteTemporary(fd, std::span(parts, count), offset);
  return syscall(SYS_pwritev, fd, parts, count, offset, 0L);
}

off_t Seek(int fd, off_t offset, int from) {
  if (IsTemporary(fd) && offset == 0 && from == SEEK_END) return pgdiode::EndOfTemporary(fd);
  return syscall(SYS_lseek, fd, offset, from);
}

int Close(int fd) {
  if (IsTemporary(fd)) pgdiode::NoteTemporaryClosed(fd);
  return static_cast<int>(syscall(SYS_close, fd));
}

int Remove(const char* path) {
  if (path != nullptr && IsTemporary(path)) pgdiode::ForgetTemporary(path);
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}
}
