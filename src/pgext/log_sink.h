// Where the records of reader_log.h go. It needs nothing but the C library.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <string_view>

namespace pgdiode {

// The postmaster makes it, and all its children share it. Each line has at most PIPE_BUF bytes with its end.
class LogSink {
 public:
  LogSink() = default;
  explicit LogSink(int log) : log_(log), backlog_(memfd_create("pgdiode-log-backlog", MFD_CLOEXEC)) {}

  // Waits for the log to take the line. False, with errno set, if that refuses.
  bool Write(std::string_view line) const {
    WriteBacklog();
    return BacklogBytes() == 0 && WriteAll(line);
  }

  // Holds a line in memory until the log takes lines again. False if there is no room.
  bool Defer(std::string_view line) const {
    Lock(F_WRLCK);
    const off_t end = BacklogBytes();
    const bool kept =
        end < kMostBacklogBytes && pwrite(backlog_, line.data(), line.size(), end) == std::ssize(line);
    Lock(F_UNLCK);
    return kept;
  }

  // Writes as many of those lines as the log takes.
  void WriteBacklog() const {
    if (BacklogBytes() == 0) return;
    Lock(F_WRLCK);
    // The log may end in a part of the line that it refused. The backlog's file offset is at that line.
    for (bool taken = WriteAll("\n"); taken;) {
      std::array<char, PIPE_BUF> bytes{};
      const ssize_t size = pread(backlog_, bytes.data(), bytes.size(), lseek(backlog_, 0, SEEK_CUR));
      if (size == 0 && ftruncate(backlog_, 0) == 0) lseek(backlog_, 0, SEEK_SET);
      if (size <= 0) break;
      const size_t length = std::string_view(bytes.data(), size).find('\n') + 1;
      taken = length > 0 && WriteAll({bytes.data(), length});
      if (taken) lseek(backlog_, static_cast<off_t>(length), SEEK_CUR);
    }
    Lock(F_UNLCK);
  }

 private:
  static constexpr off_t kMostBacklogBytes = 16 << 20;  // About 70,000 logins.

  bool WriteAll(std::string_view text) const {
    while (!text.empty()) {
      const ssize_t written = write(log_, text.data(), text.size());
      if (written >= 0) {
        text.remove_prefix(written);
      } else if (errno == EAGAIN) {
        pollfd room{log_, POLLOUT, 0};
        poll(&room, 1, -1);
      } else if (errno != EINTR) {
        return false;
      }
    }
    return true;
  }

  off_t BacklogBytes() const {
    struct stat facts {};
    return fstat(backlog_, &facts) == 0 ? facts.st_size : 0;
  }

  void Lock(int16_t type) const {
    struct flock whole {};
    whole.l_type = type;
    while (fcntl(backlog_, F_SETLKW, &whole) != 0 && errno == EINTR) continue;
  }

  int log_ = -1;
  int backlog_ = -1;
};

}  // namespace pgdiode
