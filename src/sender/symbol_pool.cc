#include "sender/symbol_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/result.h"

namespace pgdiode {
namespace {

constexpr uint64_t kAllFree = UINT64_MAX;

// Up to `count` of the set bits.
uint64_t LowestBits(uint64_t bits, size_t count) {
  uint64_t rest = bits;
  for (; count > 0 && rest != 0; --count) rest &= rest - 1;
  return bits ^ rest;
}

}  // namespace

SymbolPool::~SymbolPool() {
  for (size_t i = 0; i < end_; ++i) {
    if (uint8_t* memory = groups_[i].memory) munmap(memory, kGroupBytes);
  }
}

std::vector<SymbolPool::Slab> SymbolPool::Take(size_t count) {
  std::vector<Slab> slabs;
  slabs.reserve(count);
  lent_ += count;
  while (true) {
    for (size_t i = 0, end = end_; i < end && slabs.size() < count; ++i) {
      Group& group = groups_[i];
      const uint64_t wanted = LowestBits(group.free.load(std::memory_order_relaxed), count - slabs.size());
      if (wanted == 0) continue;
      group.used.store(true, std::memory_order_relaxed);
      for (uint64_t won = group.free.fetch_and(~wanted) & wanted; won != 0; won &= won - 1)
        slabs.push_back(i * kSlabsInGroup + std::countr_zero(won));
    }
    if (slabs.size() == count) return slabs;
    for (size_t more = 0; more < count - slabs.size(); more += kSlabsInGroup) MapGroup();
  }
}

void SymbolPool::MapGroup() {
  void* const memory = mmap(nullptr, kGroupBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  for (size_t i = 0;; ++i) {
    CHECK(i < kMostGroups);
    uint8_t* held = groups_[i].memory;
    if (held || !groups_[i].memory.compare_exchange_strong(held, static_cast<uint8_t*>(memory))) continue;
    for (size_t end = end_; end <= i && !end_.compare_exchange_weak(end, i + 1);) {
    }
    groups_[i].free = kAllFree;
    return;
  }
}

void SymbolPool::Give(Slab slab) {
  groups_[slab / kSlabsInGroup].free |= uint64_t{1} << slab % kSlabsInGroup;
  --lent_;
}

size_t SymbolPool::mapped_bytes() const {
  return kGroupBytes * std::ranges::count_if(std::span(groups_).first(end_),
                                             [](const Group& group) { return group.memory != nullptr; });
}

void SymbolPool::Shrink(Instant now) {
  if (Instant due = shrink_at_; now < due || !shrink_at_.compare_exchange_strong(due, now + kKept)) return;
  for (Group& group : std::span(groups_).first(end_)) {
    uint64_t all = kAllFree;
    if (!group.used.exchange(false) && group.free.compare_exchange_strong(all, 0))
      munmap(group.memory.exchange(nullptr), kGroupBytes);
  }
}

Symbols::Symbols(SymbolPool& pool, uint32_t symbol_size, uint32_t first, uint32_t end)
    : pool_(&pool),
      symbol_size_(symbol_size),
      in_slab_(SymbolPool::kSlabBytes / symbol_size),
      origin_(first),
      first_(first),
      end_(end) {
  slabs_ = pool.Take(EndSlab());
}

Symbols& Symbols::operator=(Symbols&& other) noexcept {
  std::swap(pool_, other.pool_);
  std::swap(slabs_, other.slabs_);
  std::swap(symbol_size_, other.symbol_size_);
  std::swap(in_slab_, other.in_slab_);
  std::swap(origin_, other.origin_);
  std::swap(first_, other.first_);
  std::swap(end_, other.end_);
  return *this;
}

std::vector<uint8_t*> Symbols::Each(uint32_t from, uint32_t to) const {
  std::vector<uint8_t*> each;
  each.reserve(to - from);
  for (; from < to; ++from) each.push_back((*this)[from].data());
  return each;
}

void Symbols::Write(uint32_t from, ByteView bytes) {
  for (; !bytes.empty(); ++from) {
    CHECK(from >= first_ && from < end_);
    const MutableBytes symbol = (*this)[from];
    const size_t size = std::min(bytes.size(), symbol.size());
    std::memcpy(symbol.data(), bytes.data(), size);
    std::memset(symbol.data() + size, 0, symbol.size() - size);
    bytes = bytes.subspan(size);
  }
}

Bytes Symbols::Read(uint32_t from, uint32_t to) const {
  Bytes bytes;
  bytes.reserve(size_t{to - from} * symbol_size_);
  for (; from < to; ++from) ByteWriter(bytes).Raw((*this)[from]);
  return bytes;
}

void Symbols::ReleaseBefore(uint32_t number) { Keep(std::clamp(number, first_, end_), end_); }

void Symbols::ReleaseFrom(uint32_t number) { Keep(first_, std::clamp(number, first_, end_)); }

void Symbols::Keep(uint32_t first, uint32_t end) {
  const size_t first_slab = FirstSlab();
  const size_t end_slab = EndSlab();
  first_ = first;
  end_ = end;
  for (size_t i = first_slab; i < std::min(FirstSlab(), end_slab); ++i) pool_->Give(slabs_[i]);
  for (size_t i = EndSlab(); i < end_slab; ++i) pool_->Give(slabs_[i]);
}

}  // namespace pgdiode
