#include "pgext/shim/snapshot_reads.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "pagestore/page_kind.h"
#include "pgext/shared/shim.h"
#include "pgext/shared/snapshot_overlay.h"
#include "pgext/shim/inherited.h"

namespace pgdiode {
namespace {

using File = SnapshotOverlay::File;
using Slot = SnapshotOverlay::Slot;
static_assert(kPageBytes == SnapshotOverlay::kPageBytes);
static_assert(SnapshotOverlay::kFd == PageLedger::kFd);

SnapshotOverlay* overlay = nullptr;
std::array<File*, 1 << 16> snapshot_files;  // By descriptor. PostgreSQL keeps to max_files_per_process.

// The snapshot's pages that this process has lately fetched. A query may read a table, its TOAST table and
// their indexes in turn.
struct Window {
  const File* file;
  uint32_t first_page;
  uint32_t pages;
  uint64_t last_use;
  decltype(Slot::bytes) bytes;
};
std::array<Window, 4> windows;
uint64_t uses = 0;

[[gnu::constructor]] void MapOverlay() { overlay = MapInherited<SnapshotOverlay>(); }

File* FileOf(int fd) {
  return overlay != nullptr && fd >= 0 && fd < std::ssize(snapshot_files) ? snapshot_files[fd] : nullptr;
}

Slot& TakeSlot() {
  for (;; usleep(200)) {
    for (Slot& slot : overlay->slots) {
      if (uint32_t free = Slot::kFree; slot.state.compare_exchange_strong(free, Slot::kTaken)) return slot;
    }
  }
}

bool Fetch(Window& window) {
  Slot& slot = TakeSlot();
  slot.file = static_cast<uint32_t>(window.file - overlay->files.data());
  slot.first_page = window.first_page;
  slot.pages = window.pages;
  slot.state = Slot::kAsked;
  AnnounceChange(slot.state);
  while (slot.state == Slot::kAsked) AwaitChange(slot.state, Slot::kAsked, 999);
  const bool answered = slot.state == Slot::kAnswered;
  if (answered) memcpy(window.bytes.data(), slot.bytes.data(), window.pages * kPageBytes);
  slot.state = Slot::kFree;
  return answered;
}

// A sequential scan fetches twice as much each time. Null if the page cannot be read.
const uint8_t* SnapshotPage(const File& file, uint32_t page) {
  Window* chosen = &*std::ranges::min_element(windows, {}, &Window::last_use);
  uint32_t pages = 1;
  for (Window& window : windows) {
    if (window.file != &file || page < window.first_page) continue;
    if (page < window.first_page + window.pages) {
      window.last_use = ++uses;
      return &window.bytes[(page - window.first_page) * kPageBytes];
    }
    if (page == window.first_page + window.pages) {
      chosen = &window;
      pages = std::min(2 * window.pages, SnapshotOverlay::kMaxPagesPerRequest);
    }
  }
  chosen->file = &file;
  chosen->first_page = page;
  chosen->pages = std::min(pages, std::max<uint32_t>(file.pages, page + 1) - page);
  chosen->last_use = ++uses;
  if (Fetch(*chosen)) return chosen->bytes.data();
  // The damage may be in a page that nobody has asked for.
  if (std::exchange(chosen->pages, 1) > 1 && Fetch(*chosen)) return chosen->bytes.data();
  chosen->file = nullptr;
  return nullptr;
}

ssize_t ReadWithinPage(int fd, void* data, size_t size, off_t offset) {
  const File& file = *FileOf(fd);
  if (!overlay->IsInSnapshot(file, offset / kPageBytes)) return syscall(SYS_pread64, fd, data, size, offset);
  const int errno_before = errno;
  const uint8_t* const page = SnapshotPage(file, static_cast<uint32_t>(offset / kPageBytes));
  errno = page != nullptr ? errno_before : EIO;
  if (page == nullptr) return -1;
  memcpy(data, page + offset % kPageBytes, size);
  return static_cast<ssize_t>(size);
}

}  // namespace

uint64_t StopOfThePast() { return overlay != nullptr ? overlay->stop : 0; }

void NoteOpenedInSnapshot(int fd, int flags) {
  if (overlay == nullptr || fd < 0) return;
  struct stat facts {};
  // Going on would read the file's holes as zeros.
  if (fd >= std::ssize(snapshot_files) || fstat(fd, &facts) != 0) abort();
  snapshot_files[fd] = overlay->Find(facts.st_dev, facts.st_ino);
  if (flags & O_TRUNC) CutSnapshotFile(fd, 0);
}

void NoteClosedInSnapshot(int fd) {
  if (IsSnapshotFile(fd)) snapshot_files[fd] = nullptr;
}

bool IsSnapshotFile(int fd) { return FileOf(fd) != nullptr; }

ssize_t ReadThroughSnapshot(int fd, const iovec* parts, int count, off_t offset) {
  ssize_t total = 0;
  for (const iovec& part : std::span(parts, count)) {
    for (size_t done = 0; done < part.iov_len;) {
      const size_t size = std::min(part.iov_len - done, kPageBytes - (offset + total) % kPageBytes);
      const ssize_t got = ReadWithinPage(fd, static_cast<char*>(part.iov_base) + done, size, offset + total);
      if (got <= 0) return total > 0 ? total : got;
      done += got;
      total += got;
    }
  }
  return total;
}

ssize_t ReadOnThroughSnapshot(int fd, const iovec& part) {
  const ssize_t size = ReadThroughSnapshot(fd, &part, 1, syscall(SYS_lseek, fd, off_t{0}, SEEK_CUR));
  if (size > 0) syscall(SYS_lseek, fd, off_t{size}, SEEK_CUR);
  return size;
}

// PostgreSQL writes whole pages. After a short write it may write the rest, which completes the page.
void NoteWrittenOverSnapshot(int fd, off_t offset, ssize_t size) {
  const File* const file = FileOf(fd);
  if (file == nullptr || size <= 0) return;
  for (uint64_t page = offset / kPageBytes; page < (offset + size) / kPageBytes; ++page)
    overlay->NoteWritten(*file, page);
}

void CutSnapshotFile(int fd, off_t length) {
  if (File* const file = FileOf(fd)) SnapshotOverlay::Cut(*file, length / kPageBytes);
}

void CutSnapshotFile(const char* path, off_t length) {
  struct stat facts {};
  if (overlay == nullptr || lstat(path, &facts) != 0) return;
  if (File* const file = overlay->Find(facts.st_dev, facts.st_ino))
    SnapshotOverlay::Cut(*file, length / kPageBytes);
}

}  // namespace pgdiode
