#include "pgext/shim/temporary_files.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "pagestore/block_reader.h"
#include "pgext/shim/page_reads.h"

namespace pgdiode {
namespace {

constexpr off_t kBlockBytes = 2048;
constexpr off_t kStepBytes = 8192;  // The server reads and writes at most this much, at any offset.
constexpr off_t kChunkBlocks = 126, kChunkBytes = kChunkBlocks * kBlockBytes;

// Only one process writes a file, and others read it only once that is done.
struct Chunk {
  off_t file_bytes;                         // In a file's first chunk.
  std::array<uint32_t, kChunkBlocks> sums;  // The last block's covers only what the file has of it.
};

uint64_t Mix(uint64_t hash, uint64_t word) {
  hash = (hash ^ word) * 0x9E3779B97F4A7C15;
  return hash ^ hash >> 29;
}

uint64_t IdOf(std::string_view path) {
  uint64_t hash = 0;
  for (const char byte : path) hash = Mix(hash, static_cast<uint8_t>(byte));
  return hash | 1;
}

// The chunks of all files, in memory that the postmaster's children share, since parallel workers read each
// other's files. Nobody waits for anybody. It is a series of hash tables, each twice as large as the last. A
// chunk goes into the first that has room, so memory is taken only as it is needed.
class Chunks {
 public:
  // It makes do with less if the address space or the size of files is limited.
  void Map() {
    rlimit most{};
    getrlimit(RLIMIT_FSIZE, &most);
    const auto file = static_cast<int>(syscall(SYS_memfd_create, "pgdiode-temporary-sums", MFD_CLOEXEC));
    for (int levels = kMostLevels; levels > 0 && levels_ == 0; --levels) {
      const size_t bytes = (kFirstBuckets << levels) * sizeof(Bucket);
      if (bytes > most.rlim_cur || syscall(SYS_ftruncate, file, bytes) != 0) continue;
      void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      if (memory == MAP_FAILED) continue;
      madvise(memory, bytes, MADV_DONTDUMP);
      levels_ = levels;
      buckets_ = static_cast<Bucket*>(memory);
      levels_used_ = static_cast<std::atomic<int>*>(memory);
    }
    syscall(SYS_close, file);
  }

  // The one that covers this offset, or null.
  Chunk* Find(uint64_t file, off_t offset) const {
    const uint64_t key = KeyOf(file, offset);
    return Exchange(key, key, key);
  }
  // It must not be there yet. Null if there is no room.
  Chunk* Add(uint64_t file, off_t offset) const {
    const uint64_t key = KeyOf(file, offset);
    return Exchange(key, 0, key);
  }
  void Remove(uint64_t file) const {
    for (off_t at = 0; Exchange(KeyOf(file, at), KeyOf(file, at), 0) != nullptr;) at += kChunkBytes;
  }

 private:
  static constexpr int kMostLevels = 15;  // For 16 million files, or 4 TB.
  static constexpr size_t kFirstBuckets = 64, kPlaces = 8;
  struct Bucket {
    std::array<std::atomic<uint64_t>, kPlaces> keys;  // 0 where it is free.
    std::array<Chunk, kPlaces> chunks;
  };

  static uint64_t KeyOf(uint64_t file, off_t offset) { return Mix(Mix(0, file), offset / kChunkBytes) | 1; }

  // Puts `to` in the first of that key's places that holds `from`.
  Chunk* Exchange(uint64_t key, uint64_t from, uint64_t to) const {
    for (int level = 0; level < levels_ && (from == 0 || level < *levels_used_); ++level) {
      if (int used = level; from == 0) levels_used_->compare_exchange_strong(used, level + 1);
      const size_t count = kFirstBuckets << level;
      Bucket& bucket = buckets_[count + (key >> 32) % count];
      for (size_t place = 0; place < kPlaces; ++place) {
        if (uint64_t held = bucket.keys[place];
            held == from && (from == to || bucket.keys[place].compare_exchange_strong(held, to)))
          return &bucket.chunks[place];
      }
    }
    return nullptr;
  }

  int levels_ = 0;
  Bucket* buckets_ = nullptr;
  std::atomic<int>* levels_used_ = nullptr;  // It lies before the first level.
};

constinit Chunks chunks;
std::array<uint64_t, 1 << 16> open_ids;  // By descriptor.
std::array<char, kStepBytes + kBlockBytes> buffer;

[[gnu::constructor]] void MapChunks() { chunks.Map(); }

int FailWith(int error) { return errno = error, -1; }
off_t BlockStart(off_t offset) { return offset - offset % kBlockBytes; }
off_t BlockEnd(off_t offset) { return BlockStart(offset + kBlockBytes - 1); }

uint32_t* SumAt(int fd, off_t offset) {
  Chunk* const chunk = chunks.Find(open_ids[fd], offset);
  return chunk != nullptr ? &chunk->sums[offset % kChunkBytes / kBlockBytes] : nullptr;
}

uint32_t SumOfBlock(const char* bytes, off_t left) {
  return InlineCrc32c({bytes, static_cast<size_t>(std::min(left, kBlockBytes))});
}

// Reads and verifies whole blocks.
bool Load(int fd, char* bytes, off_t from, off_t to) {
  const iovec part{bytes, static_cast<size_t>(to - from)};
  const ssize_t size = ReadPages(fd, &part, 1, from);
  if (size < 0) return false;
  for (off_t at = from; at < to; at += kBlockBytes) {
    const uint32_t* const sum = SumAt(fd, at);
    if (size != to - from || sum == nullptr || *sum != SumOfBlock(bytes + (at - from), to - at))
      return errno = EIO, false;
  }
  return true;
}

ssize_t ReadStep(int fd, const Chunk& first, char* data, off_t offset, off_t end) {
  end = std::min(end, first.file_bytes);
  if (end <= offset) return 0;
  const off_t from = BlockStart(offset);
  if (!Load(fd, buffer.data(), from, std::min(BlockEnd(end), first.file_bytes))) return -1;
  memcpy(data, &buffer[offset - from], end - offset);
  return end - offset;
}

// It must not begin past the file's end.
ssize_t WriteStep(int fd, Chunk& first, const char* data, off_t offset, off_t end) {
  if (SumAt(fd, end - 1) == nullptr && chunks.Add(open_ids[fd], end - 1) == nullptr) return FailWith(ENOSPC);
  const off_t from = BlockStart(offset);
  const off_t held_to = std::min(BlockEnd(end), first.file_bytes);
  // What stays of these blocks goes into their new sums.
  if ((from < offset || end < held_to) && !Load(fd, buffer.data(), from, held_to)) return -1;
  memcpy(&buffer[offset - from], data, end - offset);
  for (off_t at = offset; at < end;) {
    const ssize_t size = syscall(SYS_pwrite64, fd, data + (at - offset), end - at, at);
    if (size <= 0) return size < 0 ? -1 : FailWith(ENOSPC);
    at += size;
  }
  for (off_t at = from; at < end; at += kBlockBytes) {
    if (uint32_t* const sum = SumAt(fd, at))
      *sum = SumOfBlock(&buffer[at - from], std::max(end, held_to) - at);
  }
  first.file_bytes = std::max(first.file_bytes, end);
  return end - offset;
}

ssize_t InSteps(int fd, std::span<const iovec> parts, off_t offset, auto step) {
  Chunk* const first = chunks.Find(open_ids[fd], 0);
  if (first == nullptr || offset < 0) return FailWith(EIO);
  off_t at = offset;
  for (const iovec& part : parts) {
    char* data = static_cast<char*>(part.iov_base);
    for (const off_t end = at + static_cast<off_t>(part.iov_len); at < end;) {
      const ssize_t size = step(fd, *first, data, at, std::min(end, at + kStepBytes));
      if (size <= 0) return size < 0 ? -1 : at - offset;
      at += size;
      data += size;
    }
  }
  return at - offset;
}

}  // namespace

bool IsTemporary(const char* path) {
  return path[0] != '/' && strstr(path, "/pgsql_tmp/pgsql_tmp") != nullptr;
}

int OpenTemporary(const char* path, int flags, unsigned mode) {
  const uint64_t id = IdOf(path);
  const auto fd = static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
  const bool known = chunks.Find(id, 0) != nullptr;
  // The server would take a worker's rows to end before a missing file.
  if (fd < 0) return known && errno == ENOENT ? FailWith(EIO) : fd;
  if (!known && !(flags & O_TRUNC)) return fd;  // A start syncs what the last server has left.
  const auto give_up = [&](int error) { return syscall(SYS_close, fd), FailWith(error); };
  if (fd >= std::ssize(open_ids)) return give_up(EMFILE);  // The server closes others, and tries again.
  if (flags & O_TRUNC) {
    chunks.Remove(id);
    Chunk* const first = chunks.Add(id, 0);
    if (first == nullptr) return give_up(ENOSPC);
    first->file_bytes = 0;
  }
  open_ids[fd] = id;
  return fd;
}

void ForgetTemporary(const char* path) { chunks.Remove(IdOf(path)); }

bool IsTemporary(int fd) { return fd >= 0 && fd < std::ssize(open_ids) && open_ids[fd] != 0; }

ssize_t ReadTemporary(int fd, std::span<const iovec> parts, off_t offset) {
  return InSteps(fd, parts, offset, ReadStep);
}

ssize_t WriteTemporary(int fd, std::span<const iovec> parts, off_t offset) {
  static std::array<char, kStepBytes> zeros;
  for (off_t end = 0; (end = EndOfTemporary(fd)) < offset;) {
    const iovec hole{zeros.data(), static_cast<size_t>(std::min(offset - end, kStepBytes))};
    if (InSteps(fd, {&hole, 1}, end, WriteStep) < 0) return -1;
  }
  return InSteps(fd, parts, offset, WriteStep);
}

off_t EndOfTemporary(int fd) {
  const Chunk* const first = chunks.Find(open_ids[fd], 0);
  return first != nullptr ? first->file_bytes : FailWith(EIO);
}

void NoteTemporaryClosed(int fd) { open_ids[fd] = 0; }

}  // namespace pgdiode
