// Shared memory can be on huge pages only if it begins at a multiple of their size, and the kernel sees to
// that only on a machine that was tuned. See replay/huge_pages.h.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace {

constexpr size_t kHugePageBytes = 2 << 20;

char* Map(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<char*>(syscall(SYS_mmap, address, bytes, protection, flags, fd, offset));
}

}  // namespace

// The C library's headers have declared the real names in their own way.
extern "C" {

void* MapAligned(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) asm("mmap");
void* MapAligned64(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) asm("mmap64")
    __attribute__((alias("mmap")));

void* MapAligned(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (address == nullptr && flags == (MAP_SHARED | MAP_ANONYMOUS) && bytes > kHugePageBytes) {
    // Finds a free range. The address is then only a wish, so nothing can be mapped over.
    char* const room = Map(nullptr, bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room != MAP_FAILED && munmap(room, bytes + kHugePageBytes) == 0)
      address = room + (kHugePageBytes - reinterpret_cast<uintptr_t>(room) % kHugePageBytes);
  }
  return Map(address, bytes, protection, flags, fd, offset);
}
}
