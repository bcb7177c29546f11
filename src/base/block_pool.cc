#include "base/block_pool.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <new>
#include <utility>

namespace pgdiode {
namespace {

constexpr size_t kLargest = 512 << 10;  // The waves of a full frame take 360 kB.
// A container that grows gives nothing back, so the shelves for nodes are stocked for a second ahead.
constexpr size_t kLargestStocked = 1 << 10;
constexpr size_t kMostStock = 256 << 10;

struct Size {
  size_t shelf;
  size_t bytes;
};

// Sizes are multiples of 64, and four to each doubling.
constexpr Size RoundedUp(size_t bytes) {
  const size_t last = std::max<size_t>(bytes, 1) - 1;
  const size_t shift = std::max<size_t>(std::bit_width(last), 9) - 3;
  return {4 * (shift - 6) + (last >> shift), ((last >> shift) + 1) << shift};
}

struct Idle {
  Idle* next;
};

constinit std::atomic<size_t> idle_bytes = 0;

struct alignas(64) Shelf {
  // Does nothing if another thread stays at the shelf, since that one may have lost its core.
  void Try(const auto& use) {
    constexpr int kLooks = 1000;
    for (int look = 0; look < kLooks; ++look) {
      if (in_use.load(std::memory_order_relaxed) || in_use.exchange(true, std::memory_order_acquire))
        continue;
      use();
      return in_use.store(false, std::memory_order_release);
    }
  }
  // Null if it has none to give.
  void* Pop(size_t size, size_t takers = 0) {
    Idle* block = nullptr;
    Try([&] {
      bytes = size;
      taken += takers;
      if (!top) return;
      unneeded = std::min(unneeded, --count);
      block = std::exchange(top, top->next);
      idle_bytes -= size;
    });
    return block;
  }

  std::atomic<bool> in_use = false;
  Idle* top = nullptr;
  size_t bytes = 0;  // Of each block, once one has been asked for.
  size_t count = 0;
  size_t unneeded = 0;  // The lowest count since it was last tended,
  size_t taken = 0;     // and how many blocks were asked for.
};

constinit std::array<Shelf, RoundedUp(kLargest).shelf + 1> shelves;
constinit std::atomic<Instant> tending_due;

}  // namespace

void* TakeBlock(size_t bytes) {
  if (bytes > kLargest) return operator new(bytes);
  const Size size = RoundedUp(bytes);
  void* const block = shelves[size.shelf].Pop(size.bytes, 1);
  return block ? block : operator new(size.bytes);
}

void GiveBlock(void* block, size_t bytes) {
  if (const Size size = RoundedUp(bytes);
      bytes <= kLargest && idle_bytes + size.bytes <= kMostIdleBlockBytes) {
    Shelf& shelf = shelves[size.shelf];
    shelf.Try([&] {
      shelf.top = new (std::exchange(block, nullptr)) Idle{shelf.top};
      ++shelf.count;
      idle_bytes += size.bytes;
    });
  }
  operator delete(block);
}

void TendBlocks(Instant now) {
  if (Instant due = tending_due; now < due || !tending_due.compare_exchange_strong(due, now + 1s)) return;
  for (Shelf& shelf : shelves) {
    size_t bytes = 0;
    size_t count = 0;
    size_t wanted = 0;
    shelf.Try([&] {
      bytes = shelf.bytes;
      count = shelf.count;
      const size_t stock =
          bytes > 0 && bytes <= kLargestStocked ? std::min(shelf.taken, kMostStock / bytes) : 0;
      wanted = std::max(count - (std::min(shelf.unneeded, count) + 1) / 2, stock);
      shelf.unneeded = wanted;
      shelf.taken = 0;
    });
    for (; count < wanted; ++count) GiveBlock(operator new(bytes), bytes);
    for (; count > wanted; --count) operator delete(shelf.Pop(bytes));
  }
}

size_t IdleBlockBytes() { return idle_bytes; }

}  // namespace pgdiode
