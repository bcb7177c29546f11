#pragma once

#include <utility>

#include "base/block_pool.h"
#include "base/bytes.h"
#include "base/result.h"

namespace pgdiode {

// Symbols that the link's thread makes or frees. They lie in the pool, since that thread must not wait for
// malloc(). A vector with the pool's allocator would fill and copy them a byte at a time.
class Symbols {
 public:
  Symbols() = default;
  // `bytes`, and then zeros up to `size`.
  Symbols(ByteView bytes, size_t size) : bytes_(static_cast<uint8_t*>(TakeBlock(size)), size) {
    CHECK(bytes.size() <= size);
    std::fill(std::ranges::copy(bytes, begin()).out, end(), 0);
  }
  explicit Symbols(ByteView bytes) : Symbols(bytes, bytes.size()) {}
  explicit Symbols(size_t size) : Symbols({}, size) {}
  Symbols(Symbols&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Symbols& operator=(Symbols&& other) noexcept {
    Symbols taken(std::move(other));
    std::swap(bytes_, taken.bytes_);
    return *this;
  }
  ~Symbols() {
    if (bytes_.data()) GiveBlock(bytes_.data(), size());
  }

  uint8_t* begin() { return bytes_.data(); }
  uint8_t* end() { return begin() + size(); }
  const uint8_t* begin() const { return bytes_.data(); }
  const uint8_t* end() const { return begin() + size(); }
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }

 private:
  MutableBytes bytes_;
};

}  // namespace pgdiode
