#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "link/wire/place.h"

namespace pgdiode {

// The memory of all frames and waves that a sender's historians hold. What it has lent is what counts against
// the MemoryBudget. Nobody ever waits for another thread here, whereas the holder of a lock of malloc() may
// have lost its core for 200 ms. Thread-safe.
//
// It lends slabs, all of one size, so none is ever too small to be used again. The lowest go first, which
// leaves whole groups free to be given back to the kernel.
class SymbolPool {
 public:
  // The smallest frame fills one, with its parity. Few sizes of symbol leave much of it unused.
  static constexpr size_t kSlabBytes = size_t{9} * kMinSymbolSize;
  static_assert(kSlabBytes >= size_t{4} * kMaxSymbolSize);
  using Slab = uint32_t;

  SymbolPool() = default;
  SymbolPool(const SymbolPool&) = delete;
  SymbolPool& operator=(const SymbolPool&) = delete;
  ~SymbolPool();

  // Their bytes are undefined. It maps more memory if too few are free.
  std::vector<Slab> Take(size_t count);
  // It makes no system call, and frees nothing.
  void Give(Slab slab);
  uint8_t* BytesOf(Slab slab) const {
    return groups_[slab / kSlabsInGroup].memory.load(std::memory_order_relaxed) +
           slab % kSlabsInGroup * kSlabBytes;
  }

  size_t lent_bytes() const { return lent_ * kSlabBytes; }
  size_t mapped_bytes() const;
  // Once in each kKept, unmaps the groups of which nobody has taken any meanwhile. Call it more often.
  void Shrink(Instant now);
  static constexpr Duration kKept = 3s;

 private:
  static constexpr size_t kSlabsInGroup = 64;
  static constexpr size_t kGroupBytes = kSlabsInGroup * kSlabBytes;
  static constexpr size_t kMostGroups = 16'384;  // Over fifteen times the budget.

  // Whoever clears a bit of `free` owns that slab, and whoever sets `memory` owns them all.
  struct Group {
    std::atomic<uint64_t> free = 0;
    std::atomic<uint8_t*> memory = nullptr;
    std::atomic<bool> used = false;
  };

  void MapGroup();

  std::array<Group, kMostGroups> groups_;
  std::atomic<size_t> end_ = 0;  // No group from here on has been mapped.
  std::atomic<size_t> lent_ = 0;
  std::atomic<Instant> shrink_at_;
};

// The symbols with the numbers from first() up to end(), in a pool that must outlive them.
class Symbols {
 public:
  Symbols() = default;
  Symbols(SymbolPool& pool, uint32_t symbol_size, uint32_t first, uint32_t end);
  Symbols(Symbols&& other) noexcept { *this = std::move(other); }
  Symbols& operator=(Symbols&& other) noexcept;
  ~Symbols() { ReleaseBefore(end_); }

  uint32_t first() const { return first_; }
  uint32_t end() const { return end_; }
  size_t bytes() const { return size_t{end_ - first_} * symbol_size_; }

  MutableBytes operator[](uint32_t number) const {
    const uint32_t index = number - origin_;
    return {pool_->BytesOf(slabs_[index / in_slab_]) + size_t{index % in_slab_} * symbol_size_, symbol_size_};
  }
  std::vector<uint8_t*> Each(uint32_t from, uint32_t to) const;
  // Fills whole symbols from `from` on. The last ends with zeros if the bytes fall short.
  void Write(uint32_t from, ByteView bytes);
  Bytes Read(uint32_t from, uint32_t to) const;

  // These give symbols back to the pool, and neither allocate nor free.
  void ReleaseBefore(uint32_t number);
  void ReleaseFrom(uint32_t number);

 private:
  size_t FirstSlab() const { return (first_ - origin_) / in_slab_; }
  size_t EndSlab() const { return first_ == end_ ? FirstSlab() : (end_ - origin_ + in_slab_ - 1) / in_slab_; }
  void Keep(uint32_t first, uint32_t end);

  SymbolPool* pool_ = nullptr;
  std::vector<SymbolPool::Slab> slabs_;
  uint32_t symbol_size_ = 0;
  uint32_t in_slab_ = 1;
  uint32_t origin_ = 0;  // The number of the first symbol in `slabs_`.
  uint32_t first_ = 0;
  uint32_t end_ = 0;
};

}  // namespace pgdiode
