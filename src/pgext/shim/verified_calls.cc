// The standby's side of files/shared_page_map.h. A read that the shared page map contradicts fails with EIO,
// and so does a look at a file that has become shorter. The server works in its data directory, and names
// files from there.
#include "pgext/shim/verified_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <span>

#include "pagestore/page_checksum.h"
#include "pgext/shim/catalog_caches.h"
#include "pgext/shim/inherited.h"
#include "pgext/shim/page_reads.h"
#include "pgext/shim/snapshot_reads.h"
#include "pgext/shim/temporary_files.h"
#include "pgext/shim/write_barrier.h"

namespace pgdiode {
namespace {

constexpr off_t kPageSize = kPageBytes;

PageLedger* shared = nullptr;
std::array<PageLedger::File, 1 << 16> open_files;  // By descriptor.

constinit BlockReader blocks;
int seal_log = -1;

[[gnu::constructor]] void MapLedger() {
  shared = MapInherited<PageLedger>();
  if (shared == nullptr) return;
  blocks.Open(static_cast<int>(syscall(SYS_openat, AT_FDCWD, kPageMapName, O_RDONLY | O_CLOEXEC)));
  seal_log = static_cast<int>(
      syscall(SYS_openat, AT_FDCWD, kSealLogName, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
}

bool IsReplay() { return server_calls.is_replay(); }
bool HasPlace(int fd) { return fd >= 0 && fd < std::ssize(open_files); }
PageLedger::File FileOf(int fd) { return HasPlace(fd) ? open_files[fd] : PageLedger::File{}; }
uint32_t PageAt(off_t offset) {
  return static_cast<uint32_t>(std::min<off_t>(offset / kPageSize, UINT32_MAX));
}

int Refuse(PageLedger::File file, uint32_t page, PageLedger::Mark expected = 0) {
  shared->Refuse(file, page, expected);
  errno = EIO;
  return -1;
}

// Calls `visit(offset, bytes)` for each whole page in the first `size` bytes, until one returns false.
bool ForEachPage(std::span<const iovec> parts, off_t offset, ssize_t size, auto visit) {
  const off_t end = offset + size;
  for (const iovec& part : parts) {
    const off_t part_end = offset + static_cast<off_t>(part.iov_len);
    for (off_t at = (offset + kPageSize - 1) / kPageSize * kPageSize;
         at + kPageSize <= std::min(part_end, end); at += kPageSize) {
      if (!visit(at, static_cast<char*>(part.iov_base) + (at - offset))) return false;
    }
    offset = part_end;
  }
  return true;
}

bool Passes(int fd, PageLedger::File file, off_t offset, char* bytes) {
  const uint32_t page = PageAt(offset);
  if (PageLedger::Withheld* piece = shared->FindWithheld(file, page)) {
    if (shared->IsMap(file) || !IsReplay()) {
      memset(bytes, 0, kPageSize);
      errno = EIO;
      return shared->IsMap(file);
    }
    shared->Expose(*piece);
  }
  for (; shared->MustAwaitTag(file, page, blocks); usleep(5000)) {
    if (MirrorHasDied()) return errno = EIO, false;
  }
  if (shared->Fits(file, shared->Expected(file, page, blocks), bytes)) return true;
  // pg_prewarm can read a page while it is being written.
  const PageLedger::Mark expected = shared->Expected(file, page, blocks);
  const bool whole = syscall(SYS_pread64, fd, bytes, kPageSize, offset) == kPageSize;
  const PageLedger::Mark later = shared->Expected(file, page, blocks);
  const bool written =
      later != expected && later != PageLedger::kUnreadable && expected != PageLedger::kUnreadable;
  if (whole && (written || shared->Fits(file, expected, bytes))) return true;
  Refuse(file, page, expected);
  memset(bytes, 0, kPageSize);
  return shared->IsMap(file);  // A clear bit is always safe.
}

ssize_t CheckRead(int fd, std::span<const iovec> parts, off_t offset, ssize_t size) {
  const PageLedger::File file = FileOf(fd);
  if (!file || size < 0) return size;
  // Replay would take that for zeros.
  if (size < kPageSize && lseek(fd, 0, SEEK_END) < 0) return -1;
  const auto passes = [&](off_t at, char* bytes) { return Passes(fd, file, at, bytes); };
  return ForEachPage(parts, offset, size, passes) ? size : -1;
}

// For a read into the server's buffers. The server rejects a page with a wrong checksum by itself, but a
// function can keep that from its log. The mirror decides whether it is damage, or the plant's own.
ssize_t CheckPageRead(int fd, std::span<const iovec> parts, off_t offset, ssize_t size) {
  size = CheckRead(fd, parts, offset, size);
  const PageLedger::File file = FileOf(fd);
  if (!file || PageLedger::IsSlru(file) || shared->IsMap(file)) return size;
  ForEachPage(parts, offset, size, [&](off_t at, const char* bytes) {
    if (FailsChecksum(bytes, shared->FirstBlock(file) + PageAt(at))) shared->NoteBadPage(file, PageAt(at));
    return true;
  });
  return size;
}

// The server would leave out the rows that it lacks.
off_t CheckedEnd(int fd, PageLedger::File file) {
  // Replay may cut it and fill it again at any time.
  for (int looks = 3;;) {
    const uint32_t before = shared->LeastPages(file);
    const off_t end = syscall(SYS_lseek, fd, off_t{0}, SEEK_END);
    if (end < 0 || PageAt(end) >= std::min(before, shared->LeastPages(file))) return end;
    if (--looks == 0) return Refuse(file, PageAt(end));
  }
}

// For a file that has pages, and that open() has just failed on.
int FailToOpen(PageLedger::File file, const char* path) {
  if (errno == ENOENT) Refuse(file, 0);  // Replay would take a missing log for zeros.
  // The server would take a relation to end before this segment, whatever errno says.
  if (!PageLedger::IsSlru(file) && shared->FirstBlock(file) > 0) server_calls.on_unopened_segment(path);
  return -1;
}

// As DigestOfLog() in files/expectation.h.
uint32_t DigestOfSegment(std::string_view bytes) {
  bytes.remove_suffix(bytes.size() - (bytes.find_last_not_of('\0') + 1));
  return InlineCrc32c(bytes);
}

// An old SLRU segment is verified whole at its first open, and its pages are then held to what was read.
// A missing one counts as empty. False, with errno set, if it must not be opened.
bool VerifySegment(PageLedger::File file, const char* path) {
  const std::optional<uint32_t> digest = shared->PendingDigest(file);
  if (!digest) return true;
  static std::array<char, PageLedger::kSlruPages * kPageSize> bytes;
  const auto fd = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  if (fd < 0 && errno != ENOENT) return false;
  const ssize_t size = fd < 0 ? 0 : syscall(SYS_pread64, fd, bytes.data(), bytes.size(), off_t{0});
  if (fd >= 0) syscall(SYS_close, fd);
  if (size < 0 || DigestOfSegment({bytes.data(), static_cast<size_t>(size)}) != *digest) {
    // Another process may have verified it meanwhile, and begun to write or remove it.
    if (!shared->PendingDigest(file)) return true;
    Refuse(file, 0);
    return false;
  }
  for (uint32_t page = 0; page < size / kPageSize; ++page)
    shared->PublishSlru(file, page, &bytes[page * kPageSize]);
  return true;
}

// Replay copies a database's files with calls that take no offset. Negative for any other file.
off_t OffsetInCopy(int fd) {
  const PageLedger::File file = FileOf(fd);
  return file && !PageLedger::IsSlru(file) && IsReplay() ? syscall(SYS_lseek, fd, off_t{0}, SEEK_CUR) : -1;
}

ssize_t WriteAtPosition(int fd, const iovec* part, int /*count*/, off_t /*offset*/) {
  return syscall(SYS_write, fd, part->iov_base, part->iov_len);
}

// A full disk must not stop a write that needs no room. The page is then sealed when it is first checked.
void LogSeal(PageLedger::File file, uint32_t page, const char* bytes, bool copied) {
  if (PageLedger::IsSlru(file) || shared->IsMap(file) || !NeedsSeal(bytes)) return;
  SealRecord record{shared->PathOf(file), page_layout::LsnOf(bytes), PageSeal::Of(bytes), page, copied};
  record.crc = record.Crc();
  const int errno_before = errno;
  syscall(SYS_write, seal_log, &record, sizeof record);
  errno = errno_before;
  ++shared->seals_logged();
}

// The server holds a lock that keeps its reads of this file apart from replay's writes.
ssize_t ReadFilenodeMap(int fd, void* data, size_t size) {
  const bool first = syscall(SYS_lseek, fd, off_t{0}, SEEK_CUR) == 0;
  const ssize_t got = syscall(SYS_read, fd, data, size);
  if (!first || got < 0 || shared->FitsFilenodeMap(FileOf(fd), {static_cast<char*>(data), size_t(got)}))
    return got;
  return Refuse(FileOf(fd), 0);
}

ssize_t WriteFilenodeMap(int fd, const void* data, size_t size) {
  server_calls.before_unlink(shared->PathOf(FileOf(fd)).data());  // The old version is gone for good.
  shared->NoteFilenodeMap(FileOf(fd), {static_cast<const char*>(data), size});
  return syscall(SYS_write, fd, data, size);
}

bool IsFilenodeMap(int fd) { return FileOf(fd) && shared->IsFilenodeMap(FileOf(fd)); }

// From PostgreSQL 16 on, replay writes a pg_filenode.map under a longer name, and then renames it. Without
// O_TRUNC, it is copying one that a crash has left behind.
std::string_view FinalName(std::string_view path, int flags) {
  if ((flags & O_TRUNC) && path.ends_with("/pg_filenode.map.tmp")) path.remove_suffix(strlen(".tmp"));
  return path;
}

}  // namespace

PageLedger* LedgerOfMirror() { return shared; }

int OpenVerified(const char* path, int flags, unsigned mode) {
  const auto open = [&] { return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode)); };
  if (IsTemporary(path)) return OpenTemporary(path, flags, mode);
  if (shared == nullptr) return open();
  const std::string_view name = FinalName(path, flags);
  if ((flags & O_CREAT) && IsReplay() && !shared->Find(name) && access(path, F_OK) != 0 && errno == ENOENT &&
      !shared->Add(name) && shared->IsFull()) {
    errno = EDQUOT;
    return -1;
  }
  for (;;) {
    const PageLedger::File file = shared->Find(name);
    if (flags & O_TRUNC) shared->Cut(file, 0);
    if (!VerifySegment(file, path)) return -1;
    const uint32_t pages_before = shared->LeastPages(file);
    const int fd = open();
    // Replay has made or removed it meanwhile, so this may be another file.
    if (shared->Find(name) != file) {
      if (fd >= 0) close(fd);
      continue;
    }
    // Whoever only reads a relation's file is copying it, and only replay has any regard for its writers.
    const bool is_relation = !PageLedger::IsSlru(file) && !shared->IsFilenodeMap(file);
    if (!file || (is_relation && (flags & O_ACCMODE) == O_RDONLY && !IsReplay())) return fd;
    if (fd < 0) return std::min(pages_before, shared->LeastPages(file)) > 0 ? FailToOpen(file, path) : fd;
    if (!HasPlace(fd)) {
      close(fd);
      errno = EMFILE;  // The server closes others, and tries again.
      return -1;
    }
    open_files[fd] = file;
    return fd;
  }
}

ssize_t WriteAndMark(WriteCall write, int fd, const iovec* parts, int count, off_t offset) {
  const PageLedger::File file = FileOf(fd);
  if (!file || count <= 0 || offset < 0) return write(fd, parts, count, offset);
  off_t end = offset;
  for (const iovec& part : std::span(parts, count)) end += static_cast<off_t>(part.iov_len);
  const auto has_image = [](off_t /*at*/, const char* bytes) {
    return AwaitImageBeforeWrite(shared->waypoints(), page_layout::LsnOf(bytes));
  };
  if (!PageLedger::IsSlru(file) && !ForEachPage(std::span(parts, count), offset, end - offset, has_image))
    return -1;
  for (off_t at = offset - offset % kPageSize; at < end; at += kPageSize) {
    if (shared->BeginWrite(file, PageAt(at))) continue;
    errno = ENOMEM;
    return -1;
  }
  // Others go on changing an SLRU's page while it is written.
  std::array<char, kPageSize> copy;
  const iovec copied{copy.data(), copy.size()};
  if (PageLedger::IsSlru(file)) {
    if (count != 1 || parts->iov_len != copy.size()) return write(fd, parts, count, offset);
    memcpy(copy.data(), parts->iov_base, copy.size());
    parts = &copied;
  }
  ForEachPage(std::span(parts, count), offset, end - offset, [&](off_t at, const char* bytes) {
    LogSeal(file, PageAt(at), bytes, /*copied=*/write == WriteAtPosition);
    return true;
  });
  const ssize_t size = write(fd, parts, count, offset);
  ForEachPage(std::span(parts, count), offset, size, [&](off_t at, const char* bytes) {
    shared->EndWrite(file, PageAt(at), bytes);
    return true;
  });
  return size;
}

void SyncSealsBefore(int fd) {
  if (!FileOf(fd)) return;
  const uint64_t logged = shared->seals_logged();
  // A failure costs no more than the seals, and only if the power fails too.
  if (shared->seals_synced() < logged && syscall(SYS_fdatasync, seal_log) == 0)
    shared->seals_synced() = logged;
}

void PrefetchPageMap(int fd, off_t offset) {
  if (const PageLedger::File file = FileOf(fd)) shared->Prefetch(file, PageAt(offset), blocks);
}

void NoteCut(const char* path, off_t length) {
  CutSnapshotFile(path, length);
  if (shared != nullptr) shared->Cut(shared->Find(path), PageAt(length));
}

void NoteRemoval(const char* path) {
  if (IsTemporary(path)) return ForgetTemporary(path);
  NoteCacheRemoval(path);
  if (shared != nullptr && IsReplay()) return shared->Remove(shared->Find(path));
  NoteCut(path, 0);
}

}  // namespace pgdiode

// The C library's headers have declared the real names in their own way. A server that was built with Meson
// calls those that end in 64.
extern "C" {

ssize_t Read(int fd, void* data, size_t size, off_t offset) asm("pread");
ssize_t Read64(int fd, void* data, size_t size, off_t offset) asm("pread64") __attribute__((alias("pread")));
ssize_t ReadParts(int fd, const iovec* parts, int count, off_t offset) asm("preadv");
ssize_t ReadParts64(int fd, const iovec* parts, int count, off_t offset) asm("preadv64")
    __attribute__((alias("preadv")));
ssize_t ReadOn(int fd, void* data, size_t size) asm("read");
ssize_t WriteOn(int fd, const void* data, size_t size) asm("write");
off_t Seek(int fd, off_t offset, int from) asm("lseek");
off_t Seek64(int fd, off_t offset, int from) asm("lseek64") __attribute__((alias("lseek")));
int Cut(int fd, off_t length) asm("ftruncate");
int Cut64(int fd, off_t length) asm("ftruncate64") __attribute__((alias("ftruncate")));
int Close(int fd) asm("close");

ssize_t Read(int fd, void* data, size_t size, off_t offset) {
  const iovec part{data, size};
  return ReadParts(fd, &part, 1, offset);
}

ssize_t ReadParts(int fd, const iovec* parts, int count, off_t offset) {
  if (pgdiode::IsTemporary(fd)) return pgdiode::ReadTemporary(fd, std::span(parts, count), offset);
  const ssize_t size = pgdiode::ReadPages(fd, parts, count, offset);
  return size < 0 ? size : pgdiode::CheckPageRead(fd, std::span(parts, count), offset, size);
}

ssize_t ReadOn(int fd, void* data, size_t size) {
  const iovec part{data, size};
  if (pgdiode::IsSnapshotFile(fd)) return pgdiode::ReadOnThroughSnapshot(fd, part);
  if (pgdiode::IsFilenodeMap(fd)) return pgdiode::ReadFilenodeMap(fd, data, size);
  const off_t offset = pgdiode::OffsetInCopy(fd);
  const ssize_t got = syscall(SYS_read, fd, data, size);
  return offset < 0 ? got : pgdiode::CheckRead(fd, {&part, 1}, offset, got);
}

ssize_t WriteOn(int fd, const void* data, size_t size) {
  if (pgdiode::IsFilenodeMap(fd)) return pgdiode::WriteFilenodeMap(fd, data, size);
  const iovec part{const_cast<void*>(data), size};
  return pgdiode::WriteAndMark(pgdiode::WriteAtPosition, fd, &part, 1, pgdiode::OffsetInCopy(fd));
}

off_t Seek(int fd, off_t offset, int from) {
  if (pgdiode::IsTemporary(fd) && offset == 0 && from == SEEK_END) return pgdiode::EndOfTemporary(fd);
  const pgdiode::PageLedger::File file = pgdiode::FileOf(fd);
  return file && offset == 0 && from == SEEK_END ? pgdiode::CheckedEnd(fd, file)
                                                 : syscall(SYS_lseek, fd, offset, from);
}

int Cut(int fd, off_t length) {
  pgdiode::CutSnapshotFile(fd, length);
  if (const pgdiode::PageLedger::File file = pgdiode::FileOf(fd))
    pgdiode::shared->Cut(file, pgdiode::PageAt(length));
  return static_cast<int>(syscall(SYS_ftruncate, fd, length));
}

int Close(int fd) {
  pgdiode::NoteClosedInSnapshot(fd);
  if (pgdiode::IsTemporary(fd)) pgdiode::NoteTemporaryClosed(fd);
  if (pgdiode::FileOf(fd)) pgdiode::open_files[fd] = {};
  return static_cast<int>(syscall(SYS_close, fd));
}
}
