// The memory through which a server of the past reads a snapshot on demand. docs/internals/restore.md has the
// design. The shim links with nothing but the C library, so all of this is inline.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>

namespace pgdiode {

// The server's data files begin as sparse files of the right size. A page is read from the snapshot until the
// server writes it, cuts it off or removes its file. It begins as zeros, and takes memory only where written.
struct SnapshotOverlay {
  // A server of the past has no shared page map, and inherits this under that descriptor.
  static constexpr int kFd = 6;
  static constexpr const char* kName = "pgdiode-snapshot";

  static constexpr size_t kPageBytes = 8192;
  static constexpr size_t kMaxFiles = 1 << 22;
  static constexpr uint64_t kMaxPages = uint64_t{1} << 33;  // 64 TiB.
  static constexpr uint32_t kMaxPagesPerRequest = 64;

  struct File {
    uint64_t inode;
    uint64_t first_bit;           // In `written`.
    std::atomic<uint32_t> pages;  // No later page comes from the snapshot. It only ever falls.
  };

  // One request at a time, from any of the server's processes to a thread of pgdiode's.
  struct Slot {
    enum State : uint32_t { kFree, kTaken, kAsked, kAnswered, kFailed };

    std::atomic<uint32_t> state;  // A futex.
    uint32_t file;                // An index of `files`.
    uint32_t first_page;
    uint32_t pages;
    alignas(64) std::array<uint8_t, kMaxPagesPerRequest * kPageBytes> bytes;
  };

  // Null for a file that is not in the snapshot.
  File* Find(uint64_t file_device, uint64_t inode) {
    const std::span<File> all(files.data(), file_count);
    const auto found = std::lower_bound(
        all.begin(), all.end(), inode, [](const File& file, uint64_t wanted) { return file.inode < wanted; });
    return file_device == device && found != all.end() && found->inode == inode ? &*found : nullptr;
  }
  bool IsInSnapshot(const File& file, uint64_t page) const {
    const uint64_t bit = file.first_bit + page;
    return page < file.pages && (written[bit / 64] >> bit % 64 & 1) == 0;
  }
  void NoteWritten(const File& file, uint64_t page) {
    const uint64_t bit = file.first_bit + page;
    if (page < file.pages) written[bit / 64] |= uint64_t{1} << bit % 64;
  }
  static void Cut(File& file, uint64_t pages) {
    for (uint32_t now = file.pages;
         pages < now && !file.pages.compare_exchange_weak(now, static_cast<uint32_t>(pages));) {
    }
  }

  uint64_t stop;  // The end of the last record that the server will ever get.
  uint64_t device;
  size_t file_count;
  std::array<Slot, 16> slots;
  std::array<File, kMaxFiles> files;  // By inode.
  std::array<std::atomic<uint64_t>, kMaxPages / 64> written;
};

}  // namespace pgdiode
