// A library for LD_PRELOAD that logs each write, sync and cut of a mirror's files, so that tools/lab/power.py
// can take back what a power cut might. It passes itself on to the mirror's standby.
//
// PGDIODE_VOLATILE_DISK names the mirror's data directory, and PGDIODE_VOLATILE_LOG a file in /dev/shm.
// The standby's shim makes its calls through syscall(), so that is where all of them are logged.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string_view>
#include <vector>

// The labels give these the C library's names.
int64_t Call(int64_t number, int64_t a, int64_t b, int64_t c, int64_t d, int64_t e,
             int64_t f) __asm__("syscall");
ssize_t WriteAt(int fd, const void* bytes, size_t size, off_t offset) __asm__("pwrite");
int Sync(int fd) __asm__("fsync");
int SyncData(int fd) __asm__("fdatasync");
int SyncAll(int fd) __asm__("syncfs");

namespace {

// As in power.py. The file's path follows, and then the bytes that a write replaces.
struct Event {
  enum Kind : int64_t { kWrite, kWritten, kSync, kSynced, kCut, kSyncAll };
  int64_t kind, thread, inode, offset, size, file_bytes, path_bytes, old_bytes;
  std::array<uint8_t, 8> mark = {0xF0, 'E', 'v',  'e',
                                 'n',  't', 0x0F, 0xA5};  // A kill can cut an event short.
};

constexpr int kLowestLogFd = 900;  // The standby inherits others under fixed numbers.
// A sync takes a moment, in which the power can fail.
constexpr useconds_t kSyncMicroseconds = 1000;

int64_t Real(int64_t number, auto... arguments) {
  static const auto real = reinterpret_cast<int64_t (*)(int64_t, ...)>(dlsym(RTLD_NEXT, "syscall"));
  return real(number, arguments...);
}

int log_fd = -1;
std::array<char, 1024> disk, own_path;  // PostgreSQL overwrites its environment.

[[gnu::constructor]] void Begin() {
  const char* const log = secure_getenv("PGDIODE_VOLATILE_LOG");
  const char* const directory = secure_getenv("PGDIODE_VOLATILE_DISK");
  Dl_info library{};
  if (log == nullptr || directory == nullptr || dladdr(&log_fd, &library) == 0) return;
  snprintf(own_path.data(), own_path.size(), "%s", library.dli_fname);
  snprintf(disk.data(), disk.size(), "%s", directory);
  const auto file = static_cast<int>(Real(SYS_openat, AT_FDCWD, log, O_WRONLY | O_APPEND));
  log_fd = fcntl(file, F_DUPFD_CLOEXEC, kLowestLogFd);
  Real(SYS_close, file);
}

// False unless it is a file on that disk. An offset of -1 is the descriptor's own.
bool Note(Event::Kind kind, int fd, int64_t offset = 0, int64_t size = 0) {
  struct stat file {};
  std::array<char, 1024> path{};
  std::array<char, 32> link{};
  if (log_fd < 0 || fstat(fd, &file) != 0 || (!S_ISREG(file.st_mode) && kind != Event::kSyncAll))
    return false;
  snprintf(link.data(), link.size(), "/proc/self/fd/%d", fd);
  const std::string_view name(path.data(),
                              std::max<ssize_t>(readlink(link.data(), path.data(), path.size()), 0));
  if (!name.starts_with(disk.data())) return false;
  if (offset < 0) offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : Real(SYS_lseek, fd, 0, SEEK_CUR);
  std::vector<char> old(kind == Event::kWrite ? std::clamp<int64_t>(file.st_size - offset, 0, size) : 0);
  if (!old.empty()) {
    const int64_t readable =
        Real(SYS_openat, AT_FDCWD, path.data(), O_RDONLY);  // `fd` may be only for writing.
    Real(SYS_pread64, readable, old.data(), old.size(), offset);
    Real(SYS_close, readable);
  }
  Event event{kind,
              gettid(),
              static_cast<int64_t>(file.st_ino),
              offset,
              size,
              file.st_size,
              std::ssize(name),
              std::ssize(old)};
  const std::array parts{iovec{&event, sizeof event}, iovec{path.data(), name.size()},
                         iovec{old.data(), old.size()}};
  Real(SYS_writev, log_fd, parts.data(), parts.size());
  return true;
}

void NoteEnd(Event::Kind kind) {
  const Event event{kind, gettid()};
  Real(SYS_write, log_fd, &event, sizeof event);
}

void NoteCut(const char* path, int64_t length) {
  const auto fd = static_cast<int>(Real(SYS_openat, AT_FDCWD, path, O_RDONLY));
  Note(Event::kCut, fd, length);
  Real(SYS_close, fd);
}

// The mirror gives its standby an environment of its own. This runs between fork and exec.
char** WithThisLibrary(char** given) {
  static std::array<std::array<char, 2048>, 3> added;
  static std::array<char*, 256> variables;
  size_t count = 0;
  for (char** variable = given; *variable != nullptr; ++variable) {
    variables.at(count++) = *variable;
    if (!std::string_view(*variable).starts_with("LD_PRELOAD=")) continue;
    snprintf(added[0].data(), added[0].size(), "%s %s", *variable, own_path.data());
    snprintf(added[1].data(), added[1].size(), "PGDIODE_VOLATILE_LOG=%s",
             secure_getenv("PGDIODE_VOLATILE_LOG"));
    snprintf(added[2].data(), added[2].size(), "PGDIODE_VOLATILE_DISK=%s", disk.data());
    --count;
    for (auto& text : added) variables.at(count++) = text.data();
  }
  variables.at(count) = nullptr;
  return variables.data();
}

// Returns whether the call's end must be noted.
bool NoteStart(int64_t number, int64_t a, int64_t b, int64_t c, int64_t d) {
  const auto fd = static_cast<int>(a);
  // NOLINTBEGIN(performance-no-int-to-ptr)
  if (number == SYS_truncate) NoteCut(reinterpret_cast<const char*>(a), b);
  if (number == SYS_unlinkat) NoteCut(reinterpret_cast<const char*>(b), 0);
  if (number == SYS_ftruncate) Note(Event::kCut, fd, b);
  if (number == SYS_write || number == SYS_pwrite64)
    return Note(Event::kWrite, fd, number == SYS_write ? -1 : d, c);
  if (number == SYS_pwritev) {
    int64_t size = 0;
    for (const iovec& part : std::span(reinterpret_cast<const iovec*>(b), static_cast<int>(c)))
      size += static_cast<int64_t>(part.iov_len);
    return Note(Event::kWrite, fd, d, size);
  }
  // NOLINTEND(performance-no-int-to-ptr)
  const bool syncs = (number == SYS_syncfs && Note(Event::kSyncAll, fd)) ||
                     ((number == SYS_fsync || number == SYS_fdatasync) && Note(Event::kSync, fd));
  if (syncs) usleep(kSyncMicroseconds);
  return syncs;
}

}  // namespace

int64_t Call(int64_t number, int64_t a, int64_t b, int64_t c, int64_t d, int64_t e, int64_t f) {
  if (number == SYS_execveat && log_fd >= 0)
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return Real(number, a, b, c, WithThisLibrary(reinterpret_cast<char**>(d)), e);
  const int errno_before = errno;
  const bool noted = NoteStart(number, a, b, c, d);
  errno = errno_before;
  const int64_t result = Real(number, a, b, c, d, e, f);
  const bool wrote = number == SYS_write || number == SYS_pwrite64 || number == SYS_pwritev;
  if (noted && result >= 0) NoteEnd(wrote ? Event::kWritten : Event::kSynced);
  return result;
}

ssize_t WriteAt(int fd, const void* bytes, size_t size, off_t offset) {
  return Call(SYS_pwrite64, fd, reinterpret_cast<int64_t>(bytes), static_cast<int64_t>(size), offset, 0, 0);
}
int Sync(int fd) { return static_cast<int>(Call(SYS_fsync, fd, 0, 0, 0, 0, 0)); }
int SyncData(int fd) { return static_cast<int>(Call(SYS_fdatasync, fd, 0, 0, 0, 0, 0)); }
int SyncAll(int fd) { return static_cast<int>(Call(SYS_syncfs, fd, 0, 0, 0, 0, 0)); }
