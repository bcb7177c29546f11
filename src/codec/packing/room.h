#pragma once

#include "base/bytes.h"
#include "base/scratch.h"

namespace pgdiode::packing {

// Working space of `size` bytes, which hold anything at first. They stay in place when the Room is moved.
class Room {
 public:
  explicit Room(size_t size) : size_(size) {
    if (memory_->size() < size) *memory_ = Bytes(size);  // resize() would double it.
  }

  MutableBytes bytes() const { return {memory_->data(), size_}; }

 private:
  Scratch<Bytes> memory_;
  size_t size_;
};

}  // namespace pgdiode::packing
