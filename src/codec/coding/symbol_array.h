// Working memory for symbols.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace pgdiode {

constexpr size_t kCacheLine = 64;

constexpr size_t RoundUpToCacheLines(size_t size) {
  return (size + kCacheLine - 1) / kCacheLine * kCacheLine;
}

inline void Prefetch(const uint8_t* bytes, size_t size) {
  for (size_t at = 0; at < size; at += kCacheLine) __builtin_prefetch(bytes + at);
}

// Uninitialised symbols, each starting on a cache line.
class SymbolArray {
 public:
  SymbolArray(size_t count, size_t symbol_size);

  uint8_t* operator[](size_t index) { return first_ + index * stride_; }
  const uint8_t* operator[](size_t index) const { return first_ + index * stride_; }
  size_t stride() const { return stride_; }

 private:
  struct Release {
    void operator()(void* memory) const { ::operator delete(memory); }
  };

  size_t stride_;
  std::unique_ptr<void, Release> memory_;
  uint8_t* first_;
};

}  // namespace pgdiode
