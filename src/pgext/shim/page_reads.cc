// The shim's part in putting replay first at the disk. journal/replay-first-at-the-disk.md has the figures.
#include "pgext/shim/page_reads.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "pgext/shared/read_runs.h"
#include "pgext/shared/shim.h"
#include "pgext/shim/snapshot_reads.h"
#include "pgext/shim/verified_calls.h"

namespace pgdiode {
namespace {

constexpr int64_t kSlowReadNs = 40'000;  // A page from the kernel's cache takes about 2,000.

constinit ReadRuns runs;

}  // namespace

ssize_t ReadPages(int fd, const iovec* parts, int count, off_t offset) {
  if (IsSnapshotFile(fd)) return ReadThroughSnapshot(fd, parts, count, offset);
  PrefetchPageMap(fd, offset);
  const int64_t began = UptimeNs();
  const ssize_t size = count == 1 ? syscall(SYS_pread64, fd, parts->iov_base, parts->iov_len, offset)
                                  : syscall(SYS_preadv, fd, parts, count, offset, 0L);
  if (size > 0 && UptimeNs() - began > kSlowReadNs) server_calls.after_slow_read();
  return size;
}

}  // namespace pgdiode

// The C library's headers have declared the real names in their own way.
extern "C" {

int Advise(int fd, off_t offset, off_t size, int advice) asm("posix_fadvise");
int Advise64(int fd, off_t offset, off_t size, int advice) asm("posix_fadvise64")
    __attribute__((alias("posix_fadvise")));

int Advise(int fd, off_t offset, off_t size, int advice) {
  if (advice == POSIX_FADV_WILLNEED && pgdiode::server_calls.is_needless_prefetch()) return 0;
  if (advice == POSIX_FADV_WILLNEED) pgdiode::PrefetchPageMap(fd, offset);
  int error = 0;
  const auto advise = [&](off_t from, off_t bytes) {
    if (syscall(SYS_fadvise64, fd, from, bytes, advice) != 0) error = errno;
  };
  if (advice == POSIX_FADV_WILLNEED && size == pgdiode::ReadRuns::kPageBytes &&
      pgdiode::server_calls.is_replay()) {
    pgdiode::runs.Expect(fd, offset, advise);
  } else {
    advise(offset, size);
  }
  return error;
}
}
