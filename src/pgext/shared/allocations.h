// What shim/allocations.cc offers. A hub preloads that file alone, as a library of its own.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace pgdiode {

// Called before malloc() or one of its kin fails, with the address that it would return to. It is weak, since
// a server that no node has started may lack the library.
[[gnu::weak, gnu::visibility("default")]] extern void (*before_failed_allocation)(const void* caller,
                                                                                  size_t bytes);

struct MemoryMeter {
  std::atomic<int64_t> held = 0;  // The bytes that were allocated, less those that were freed.
  // `may_hold` is called as `held` leaves this range. If it is about to grow, false fails the allocation.
  int64_t least = INT64_MIN, most = INT64_MAX;
  bool (*may_hold)(int64_t bytes) = nullptr;
  // False fails a large segment of shared memory.
  bool (*may_share)(int64_t bytes) = [](int64_t) { return true; };
};
[[gnu::weak, gnu::visibility("default")]] extern MemoryMeter memory_meter;

}  // namespace pgdiode
