// Counts allocations for the extension, and tells it of each that fails. See reader_memory.h.
#include "pgext/shared/allocations.h"

#include <dlfcn.h>
#include <sys/types.h>

#include <cerrno>
#include <cstddef>

void (*pgdiode::before_failed_allocation)(const void*, size_t) = [](const void*, size_t) {};
constinit pgdiode::MemoryMeter pgdiode::memory_meter;

extern "C" size_t UsableSize(void* memory) asm("malloc_usable_size");

namespace {

using pgdiode::memory_meter;

[[gnu::tls_model("initial-exec")]] thread_local volatile bool looking_up = false;

// The allocator's own function, which need not be the C library's. Null within dlsym(), which up to glibc
// 2.33 asks for memory that it can do without.
template <auto kOurs>
decltype(kOurs) Next(const char* name) {
  static decltype(kOurs) next = nullptr;
  if (next == nullptr && !looking_up) {
    looking_up = true;
    next = reinterpret_cast<decltype(kOurs)>(dlsym(RTLD_NEXT, name));
    looking_up = false;
  }
  return next;
}

int64_t SizeOf(void* memory) { return memory != nullptr ? static_cast<int64_t>(UsableSize(memory)) : 0; }

bool MayGrow(size_t wanted, int64_t replaced) {
  constexpr size_t kImpossible = size_t{1} << 48;  // The allocator refuses these itself.
  const int64_t held = memory_meter.held + static_cast<int64_t>(wanted % kImpossible) - replaced;
  if (held <= memory_meter.most || memory_meter.may_hold(held)) return true;
  errno = ENOMEM;
  return false;
}

void Count(int64_t bytes) {
  const int64_t held = memory_meter.held += bytes;
  if (held < memory_meter.least) memory_meter.may_hold(held);
}

// Null is no failure if no bytes were `wanted`. The memory takes the place of `replaced` bytes.
template <auto kOurs>
void* Forward(const char* name, const void* caller, size_t wanted, int64_t replaced, auto... arguments) {
  const auto next = Next<kOurs>(name);
  if (next == nullptr) return nullptr;
  void* const memory = MayGrow(wanted, replaced) ? next(arguments...) : nullptr;
  const bool failed = memory == nullptr && wanted > 0;
  Count(failed ? 0 : SizeOf(memory) - replaced);
  if (failed && errno == ENOMEM) pgdiode::before_failed_allocation(caller, wanted);
  return memory;
}

}  // namespace

// The C library's headers have declared the real names in their own way.
extern "C" {

void* Allocate(size_t bytes) asm("malloc");
void* AllocateZeros(size_t count, size_t bytes) asm("calloc");
void* Reallocate(void* memory, size_t bytes) asm("realloc");
void* AllocateAligned(size_t alignment, size_t bytes) asm("aligned_alloc");
void* Memalign(size_t alignment, size_t bytes) asm("memalign");
int PosixMemalign(void** memory, size_t alignment, size_t bytes) asm("posix_memalign");
void Free(void* memory) asm("free");
int FillFile(int fd, off_t offset, off_t bytes) asm("posix_fallocate");
int FillFile64(int fd, off_t offset, off_t bytes) asm("posix_fallocate64")
    __attribute__((alias("posix_fallocate")));

void* Allocate(size_t bytes) {
  return Forward<Allocate>("malloc", __builtin_return_address(0), bytes, 0, bytes);
}

void* AllocateZeros(size_t count, size_t bytes) {
  return Forward<AllocateZeros>("calloc", __builtin_return_address(0), count * bytes, 0, count, bytes);
}

void* Reallocate(void* memory, size_t bytes) {
  return Forward<Reallocate>("realloc", __builtin_return_address(0), bytes, SizeOf(memory), memory, bytes);
}

void* AllocateAligned(size_t alignment, size_t bytes) {
  return Forward<AllocateAligned>("aligned_alloc", __builtin_return_address(0), bytes, 0, alignment, bytes);
}

void* Memalign(size_t alignment, size_t bytes) {
  return Forward<Memalign>("memalign", __builtin_return_address(0), bytes, 0, alignment, bytes);
}

int PosixMemalign(void** memory, size_t alignment, size_t bytes) {
  const auto next = Next<PosixMemalign>("posix_memalign");
  const int error = next != nullptr && MayGrow(bytes, 0) ? next(memory, alignment, bytes) : ENOMEM;
  Count(error == 0 ? SizeOf(*memory) : 0);
  if (error == ENOMEM) pgdiode::before_failed_allocation(__builtin_return_address(0), bytes);
  return error;
}

void Free(void* memory) {
  const auto next = Next<Free>("free");
  if (memory == nullptr || next == nullptr) return;
  Count(-SizeOf(memory));
  next(memory);
}

// PostgreSQL fills each new segment of shared memory in this way. It extends a table by less at a time.
int FillFile(int fd, off_t offset, off_t bytes) {
  constexpr off_t kLargeSegment = 4 << 20;
  if (offset == 0 && bytes >= kLargeSegment && !memory_meter.may_share(bytes)) return ENOMEM;
  return Next<FillFile>("posix_fallocate")(fd, offset, bytes);
}
}
