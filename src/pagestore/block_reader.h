// The standby's library includes this too, and links with nothing but the C library. So all of it is inline.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <optional>
#include <string_view>

#include "pagestore/block_ref.h"

namespace pgdiode {

#ifdef __x86_64__
[[gnu::target("sse4.2")]] inline uint32_t Crc32cOfWords(std::string_view& bytes, uint64_t crc) {
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    __builtin_memcpy(&word, bytes.data(), sizeof word);
    crc = __builtin_ia32_crc32di(crc, word);
  }
  return static_cast<uint32_t>(crc);
}
#endif

// As Crc32c(), whose library the standby does not have.
inline uint32_t InlineCrc32c(std::string_view bytes, uint32_t before = 0) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      uint32_t& crc = table[byte] = byte;
      for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1 ? 0x82F63B78 : 0);
    }
    return table;
  }();
  uint32_t crc = ~before;
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) crc = Crc32cOfWords(bytes, crc);
#endif
  for (const char byte : bytes) crc = crc >> 8 ^ kTable[static_cast<uint8_t>(crc ^ byte)];
  return ~crc;
}

// Reads and verifies blocks of the page map for one thread, and keeps the last few. The file is not mapped,
// so that a failing disk gives an error and not SIGBUS.
class BlockReader {
 public:
  enum class Wait : bool { kNo, kYes };

  // The descriptor stays the caller's.
  void Open(int fd) {
    fd_ = fd;
    syscall(SYS_fadvise64, fd, off_t{0}, off_t{0}, POSIX_FADV_RANDOM);
  }

  // Nothing if the block cannot be read or fails its checksum. With kNo, also if the disk has yet to give it,
  // which it is then asked to.
  template <typename T>
  std::optional<T> Get(BlockRef block, size_t index, Wait wait) {
    T value{};
    if (!block) return value;
    const size_t place = block.number % kKept;
    if (refs_[place] != block && !Read(block, place, wait)) return std::nullopt;
    __builtin_memcpy(&value, &blocks_[place][index * sizeof value], sizeof value);
    return value;
  }

 private:
  static constexpr size_t kKept = 31;  // The tags of 500 MB of pages.

  bool Read(BlockRef block, size_t place, Wait wait) {
    const int errno_before = errno;
    const iovec part{blocks_[place].data(), BlockRef::kBytes};
    const auto offset = static_cast<off_t>(block.number * BlockRef::kBytes);
    ssize_t size = -1;
    if (wait == Wait::kYes || can_poll_) {
      do {
        size = syscall(SYS_preadv2, fd_, &part, 1, offset, 0L, wait == Wait::kYes ? 0 : RWF_NOWAIT);
      } while (size < 0 && errno == EINTR);
      can_poll_ &= size >= 0 || errno != EOPNOTSUPP;
    }
    if (size < 0 && wait == Wait::kNo)
      syscall(SYS_fadvise64, fd_, offset, off_t{BlockRef::kBytes}, POSIX_FADV_WILLNEED);
    errno = errno_before;
    const bool sound = size == ssize_t{BlockRef::kBytes} &&
                       InlineCrc32c({blocks_[place].data(), BlockRef::kBytes}) == block.crc;
    refs_[place] = sound ? block : BlockRef();
    return sound;
  }

  int fd_ = -1;
  bool can_poll_ = true;  // The file system takes RWF_NOWAIT.
  std::array<BlockRef, kKept> refs_{};
  std::array<std::array<char, BlockRef::kBytes>, kKept> blocks_{};
};

}  // namespace pgdiode
