// Where the records of reader_log.h go. It needs nothing but the C library.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace pgdiode {

// Has the descriptor of a file that outlives the server, for the lines that the log refuses.
inline constexpr const char* kLogBacklogVariable = "PGDIODE_LOG_BACKLOG";

// The postmaster makes it, and all its children share it. Each line has at most PIPE_BUF bytes with its end.
class LogSink {
 public:
  LogSink() = default;
  explicit LogSink(int log) : log_(log) {
    const char* const given = secure_getenv(kLogBacklogVariable);
    backlog_ = given != nullptr ? static_cast<int>(strtol(given, nullptr, 10)) : -1;
    Reserve();
  }

  // Waits for the log to take the line. False, with errno set, if that refuses.
  bool Write(std::string_view line) const {
    WriteBacklog();
    return BacklogBytes() == 0 && WriteAll(line);
  }

  // Keeps a line on disk until the log takes lines again. False if there is no room, or no such file.
  bool Defer(std::string_view line) const {
    if (backlog_ < 0) return false;
    Lock(F_WRLCK);
    const off_t size = BacklogBytes();
    const bool kept =
        size < kMostBacklogBytes &&
        pwrite(backlog_, line.data(), line.size(), std::max(size, kFirstLine)) == std::ssize(line) &&
        fdatasync(backlog_) == 0;
    if (!kept) CutBacklog(size);
    Lock(F_UNLCK);
    return kept;
  }

  // Writes as many of those lines as the log takes.
  void WriteBacklog() const {
    if (BacklogBytes() == 0) return;
    Lock(F_WRLCK);
    off_t next = 0;
    if (pread(backlog_, &next, sizeof next, 0) != sizeof next || next < kFirstLine || next > BacklogBytes())
      next = kFirstLine;
    // The log may end in a part of the line that it refused.
    for (bool taken = WriteAll("\n"); taken;) {
      std::array<char, PIPE_BUF> bytes{};
      const ssize_t size = pread(backlog_, bytes.data(), bytes.size(), next);
      if (size == 0) CutBacklog(0);
      if (size <= 0) break;
      // A power cut can leave a line without its end.
      const size_t whole = std::string_view(bytes.data(), size).find('\n') + 1;
      const std::string_view line(bytes.data(), whole > 0 ? whole : size);
      next += std::ssize(line);
      taken = WriteAll(line) && (whole > 0 || WriteAll("\n")) && pwrite(backlog_, &next, sizeof next, 0) > 0;
    }
    Lock(F_UNLCK);
  }

 private:
  static constexpr off_t kFirstLine =
      sizeof(off_t);  // Before it is the offset of the next line to write, or 0.
  static constexpr off_t kMostBacklogBytes = 16 << 20;  // About 70,000 logins.
  static constexpr off_t kReservedBytes = 1 << 20;      // The file may be on the log's own disk.

  void Reserve() const { fallocate(backlog_, FALLOC_FL_KEEP_SIZE, 0, kReservedBytes); }

  void CutBacklog(off_t size) const {
    if (ftruncate(backlog_, size) == 0) Reserve();
  }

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
