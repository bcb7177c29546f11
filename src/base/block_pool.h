// Memory for a thread that must never wait. malloc() and free() take an arena's lock, and among hundreds of
// busy threads its holder is often one that has lost its core, for up to 200 ms.
//
// So a block that is given back waits on a shelf for the next taker of its size. Nobody waits for a shelf.
// Only a block that is very large, or whose shelf is empty, full or in use, goes through malloc().
// Thread-safe.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/clock.h"

namespace pgdiode {

inline constexpr size_t kMostIdleBlockBytes = 32 << 20;  // In all.

// Aligned as by malloc(). It is less than a quarter larger than `bytes`, or than 64.
void* TakeBlock(size_t bytes);
// `bytes` is what it was taken for.
void GiveBlock(void* block, size_t bytes);
// Once a second, frees half of the blocks that nobody has needed meanwhile, and stocks up on small ones. Call
// it at least as often, from a thread that may wait.
void TendBlocks(Instant now);
size_t IdleBlockBytes();

// For containers.
template <typename T>
struct Pooled {
  static_assert(alignof(T) <= alignof(std::max_align_t));
  using value_type = T;

  Pooled() = default;
  template <typename Other>
  Pooled(const Pooled<Other>& /*other*/) {}  // NOLINT(google-explicit-constructor): containers convert them

  // NOLINTBEGIN(bugprone-sizeof-expression): a deque also holds pointers
  T* allocate(size_t count) { return static_cast<T*>(TakeBlock(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { GiveBlock(block, count * sizeof(T)); }
  // NOLINTEND(bugprone-sizeof-expression)
  bool operator==(const Pooled&) const = default;
};

template <typename T>
using PooledVector = std::vector<T, Pooled<T>>;
template <typename T>
using PooledDeque = std::deque<T, Pooled<T>>;
template <typename T>
using PooledSet = std::set<T, std::less<T>, Pooled<T>>;
template <typename Key, typename T>
using PooledMap = std::map<Key, T, std::less<Key>, Pooled<std::pair<const Key, T>>>;

}  // namespace pgdiode
