// Tells the extension of each allocation that fails. See reader_memory.h.
#include "pgext/shared/allocations.h"

#include <dlfcn.h>

#include <cerrno>
#include <cstddef>

void (*pgdiode::before_failed_allocation)(const void*, size_t) = [](const void*, size_t) {};

namespace {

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

// Null is no failure if no bytes were `wanted`.
template <auto kOurs>
void* Forward(const char* name, const void* caller, size_t wanted, auto... arguments) {
  const auto next = Next<kOurs>(name);
  if (next == nullptr) return nullptr;
  void* const memory = next(arguments...);
  if (memory == nullptr && wanted > 0 && errno == ENOMEM) pgdiode::before_failed_allocation(caller, wanted);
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

void* Allocate(size_t bytes) {
  return Forward<Allocate>("malloc", __builtin_return_address(0), bytes, bytes);
}

void* AllocateZeros(size_t count, size_t bytes) {
  return Forward<AllocateZeros>("calloc", __builtin_return_address(0), count * bytes, count, bytes);
}

void* Reallocate(void* memory, size_t bytes) {
  return Forward<Reallocate>("realloc", __builtin_return_address(0), bytes, memory, bytes);
}

void* AllocateAligned(size_t alignment, size_t bytes) {
  return Forward<AllocateAligned>("aligned_alloc", __builtin_return_address(0), bytes, alignment, bytes);
}

void* Memalign(size_t alignment, size_t bytes) {
  return Forward<Memalign>("memalign", __builtin_return_address(0), bytes, alignment, bytes);
}

int PosixMemalign(void** memory, size_t alignment, size_t bytes) {
  const auto next = Next<PosixMemalign>("posix_memalign");
  const int error = next != nullptr ? next(memory, alignment, bytes) : ENOMEM;
  if (error == ENOMEM) pgdiode::before_failed_allocation(__builtin_return_address(0), bytes);
  return error;
}
}
