// A server that was built with _FORTIFY_SOURCE calls these in place of functions that this library replaces.
// The C library's versions would bypass the replacements.
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

extern "C" {

[[noreturn]] void ReportOverflow() asm("__chk_fail");

int CheckedOpen(const char* path, int flags) asm("__open_2");
int CheckedOpen64(const char* path, int flags) asm("__open64_2") __attribute__((alias("__open_2")));
ssize_t CheckedRead(int fd, void* data, size_t size, size_t room) asm("__read_chk");
ssize_t CheckedPread(int fd, void* data, size_t size, off_t offset, size_t room) asm("__pread_chk");
ssize_t CheckedPread64(int fd, void* data, size_t size, off_t offset, size_t room) asm("__pread64_chk")
    __attribute__((alias("__pread_chk")));
ssize_t CheckedRecv(int socket, void* data, size_t size, size_t room, int flags) asm("__recv_chk");

int CheckedOpen(const char* path, int flags) { return open(path, flags, 0); }

ssize_t CheckedRead(int fd, void* data, size_t size, size_t room) {
  if (size > room) ReportOverflow();
  return read(fd, data, size);
}

ssize_t CheckedPread(int fd, void* data, size_t size, off_t offset, size_t room) {
  if (size > room) ReportOverflow();
  return pread(fd, data, size, offset);
}

ssize_t CheckedRecv(int socket, void* data, size_t size, size_t room, int flags) {
  if (size > room) ReportOverflow();
  return recv(socket, data, size, flags);
}
}
