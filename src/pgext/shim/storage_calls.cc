// The standby's side of storage/storage.h. The server works in its data directory, and names files from
// there.
#include "pgext/shim/storage_calls.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <string_view>

#include "pagestore/stand_in_header.h"
#include "pgext/shared/shim.h"
#include "pgext/shim/inherited.h"
#include "pgext/shim/verified_calls.h"

namespace pgdiode {
namespace {

constexpr std::string_view kWal = "pg_wal/";
constexpr size_t kNameLength = 24;
constexpr size_t kTimelineLength = 8;
constexpr off_t kLeastHandedOver = 1 << 20;
constexpr uint64_t kLeastForCaches = 32 << 20;  // For 200 logins at once.

StandbyBoard* board = nullptr;

[[gnu::constructor]] void MapBoard() { board = MapInherited<StandbyBoard>(); }

int Open(const char* path, int flags, unsigned mode = 0) {
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}

// A frozen mirror must not hold up its readers. Its spool is on this file system, so we can do without it.
bool SyncedWithoutMirror() {
  if (board->failing || !(MirrorIsSilent() || MirrorHasDied())) return false;
  const int here = Open(".", O_RDONLY | O_CLOEXEC);
  const bool synced = syncfs(here) == 0;
  close(here);
  return synced;
}

void Ask(bool only_to_sync) {
  const uint32_t ticket = ++board->asked;
  AnnounceChange(board->asked);
  for (int round = 0;; ++round) {
    const uint32_t answered = board->answered;
    if (static_cast<int32_t>(answered - ticket) >= 0) return;
    if (only_to_sync ? (round > 2 || MirrorHasDied()) && SyncedWithoutMirror() : MirrorHasDied()) return;
    AwaitChange(board->answered, answered, 100);
  }
}

// The shared lock keeps the slot from being used for another segment until the file is closed.
int OpenSlot(size_t slot, int flags) {
  std::array<char, 32> path{};
  snprintf(path.data(), path.size(), "/proc/self/fd/%zu", StandbyBoard::kFirstSlotFd + slot);
  const int file = Open(path.data(), flags);
  while (file >= 0 && flock(file, LOCK_SH) != 0 && errno == EINTR) {
  }
  return file;
}

// A restartpoint makes the next segment on the disk, all zeros, and that segment may then get a slot. So a
// blank file says nothing of a segment that has left memory.
int OpenSpent(const char* path, int flags, unsigned mode) {
  const int file = Open(path, flags, mode);
  uint16_t magic = 1;
  if (file < 0 || (flags & O_ACCMODE) != O_RDONLY || pread(file, &magic, sizeof magic, 0) < 0 || magic != 0)
    return file;
  close(file);
  errno = ENOENT;
  return -1;
}

int OpenSegment(const char* path, int flags, unsigned mode) {
  const char* name = path + kWal.size();
  std::array<char, kTimelineLength + 1> digits{};
  memcpy(digits.data(), name, kTimelineLength);
  const auto timeline = static_cast<uint32_t>(strtoul(digits.data(), nullptr, 16));
  const uint64_t number = StandbyBoard::NumberIn(name);

  for (size_t slot = 0; slot < StandbyBoard::kMaxSlots; ++slot) {
    const auto holds = [&held = board->slots[slot], timeline, number] {
      return held.timeline == timeline && held.number == number;
    };
    if (!holds()) continue;
    const int file = OpenSlot(slot, flags);
    if (file < 0 || holds()) return file;
    close(file);
  }
  if (number >= board->spent_before) return Open(path, flags, mode);
  // Another process may overwrite our wish with its own.
  for (int tries = 3;; --tries) {
    const int file = OpenSpent(path, flags, mode);
    if (file >= 0 || errno != ENOENT || tries == 0) return file;
    board->wanted.number = number;
    board->wanted.timeline = timeline;
    Ask(/*only_to_sync=*/false);
  }
}

// Swaps it for an empty file, in one step. The server cancels a file's fsync only after this, and a
// restartpoint that found none there meanwhile would panic. The mirror removes whichever is left aside.
bool HandOver(const char* path) {
  struct stat file {};
  if (board == nullptr || stat(path, &file) != 0 || file.st_size < kLeastHandedOver) return false;
  std::array<char, 64> aside{};
  snprintf(aside.data(), aside.size(), "pg_wal/%s%ju", StandbyBoard::kDropped,
           static_cast<uintmax_t>(file.st_ino));
  const int empty = Open(aside.data(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, file.st_mode);
  if (empty < 0) return false;
  close(empty);
  return renameat2(AT_FDCWD, path, AT_FDCWD, aside.data(), RENAME_EXCHANGE) == 0;
}

}  // namespace

StandbyBoard* BoardOfMirror() { return board; }

// The mirror is the only reader of the server's log.
bool MirrorHasDied() {
  pollfd log{STDOUT_FILENO, 0, 0};
  return poll(&log, 1, 0) > 0 && (log.revents & POLLERR);
}

int OpenInStorage(const char* path, int flags, unsigned mode) {
  const std::string_view name = path;
  if (board == nullptr) return OpenVerified(path, flags, mode);
  if (name.starts_with(kWal) && name.size() == kWal.size() + kNameLength &&
      strspn(path + kWal.size(), "0123456789ABCDEF") == kNameLength) {
    return OpenSegment(path, flags, mode);
  }
  if ((flags & O_ACCMODE) != O_RDONLY &&
      (name.ends_with("global/pg_control") || name == kStandInPath || name == kWaypointDraftPath))
    Ask(/*only_to_sync=*/true);
  return OpenVerified(path, flags, mode);
}

void CountPageWrite() {
  if (board != nullptr) ++board->page_writes;
}

bool IsNeedless(const char* path) {
  const std::string_view name = path;
  // A relcache init file may have been made from a catalog page that has been withheld since.
  if (PageLedger* page_map = LedgerOfMirror(); page_map != nullptr &&
                                               name.find("/pg_internal.init") != std::string_view::npos &&
                                               page_map->HasWithheldPages())
    return true;
  // A login saves its cache of the catalogs under such a name, and fails if there is no room for it.
  if (struct statvfs disk{}; name.find("/pg_internal.init.") != std::string_view::npos)
    return statvfs(".", &disk) == 0 && disk.f_bavail * disk.f_frsize < kLeastForCaches;
  // The walreceiver makes one for each segment, for an archiver that a mirror never has.
  return name.starts_with("pg_wal/archive_status/") && name.ends_with(".done");
}

}  // namespace pgdiode

// PostgreSQL calls this only to drop a relation. Freeing a partition's pages and blocks would hold replay up
// for a second or more.
extern "C" int truncate(const char* file, off_t length) {
  pgdiode::NoteCut(file, length);
  return length == 0 && pgdiode::HandOver(file) ? 0 : static_cast<int>(syscall(SYS_truncate, file, length));
}
extern "C" int truncate64(const char* file, off_t length) __attribute__((alias("truncate")));
