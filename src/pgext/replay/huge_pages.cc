#include "postgres/replay/library/huge_pages.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace pgdiode::replay {
namespace {

constexpr int kMadviseCollapse = 25;  // Debian 12's C library lacks the name.

uintptr_t PieceOf(const void* address) { return reinterpret_cast<uintptr_t>(address) / kHugePageBytes; }

// NOLINTBEGIN(performance-no-int-to-ptr)
char* AddressOf(uintptr_t piece) { return reinterpret_cast<char*>(piece * kHugePageBytes); }

char* Map(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  return reinterpret_cast<char*>(syscall(SYS_mmap, address, bytes, protection, flags, fd, offset));
}
// NOLINTEND(performance-no-int-to-ptr)

}  // namespace

void HugePages::Start() {
  first_piece_ = PieceOf(PageOf(1));
  covered_ = static_cast<bool*>(palloc0(PieceOf(PageOf(NBuffers)) - first_piece_ + 1));
  for (uintptr_t piece = PieceOf(HeaderOf(1)); piece <= PieceOf(HeaderOf(NBuffers)); ++piece) Collapse(piece);
}

void HugePages::Cover(Buffer buffer) {
  const uintptr_t piece = PieceOf(PageOf(buffer));
  bool& covered = covered_[piece - first_piece_];
  if (!covered) covered = Collapse(piece);
}

bool HugePages::Collapse(uintptr_t piece) {
  if (failures_left_ == 0) return false;
  if (madvise(AddressOf(piece), kHugePageBytes, kMadviseCollapse) == 0) return true;
  --failures_left_;
  return false;
}

// Takes the place of the C library's mmap(). Shared memory can be on huge pages only if it begins at a
// multiple of their size, and the kernel sees to that only on a machine that was tuned.
extern "C" [[gnu::visibility("default")]] void* MapAligned(void* address, size_t bytes, int protection,
                                                           int flags, int fd, off_t offset) asm("mmap");

void* MapAligned(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (address == nullptr && flags == (MAP_SHARED | MAP_ANONYMOUS) && bytes > kHugePageBytes) {
    // Finds a free range. The address is then only a wish, so nothing can be mapped over.
    char* const room = Map(nullptr, bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room != MAP_FAILED && munmap(room, bytes + kHugePageBytes) == 0)
      address = AddressOf(PieceOf(room) + 1);
  }
  return Map(address, bytes, protection, flags, fd, offset);
}

}  // namespace pgdiode::replay
