// Codes the sorted tuples of a B-tree page, in an image or in the new half of a split.
#pragma once

#include <optional>

#include "codec/packing/entropy.h"
#include "codec/packing/index_tuple.h"
#include "codec/packing/record_parts.h"

namespace pgdiode::packing {

// Bytes of a record that hold nothing but line pointers, if any, and then the tuples.
struct Leaf {
  ByteView bytes;
  size_t pointers = 0;
  size_t upper = 0;  // Where the first tuple lies in its page. With no pointers, 0.
};

// These take any bytes, and find a leaf only if a LeafModel can rebuild it exactly.
std::optional<Leaf> FindLeafInImage(ByteView image);
std::optional<Leaf> FindLeafInData(ByteView data);

// Each tuple is coded against the one before it in key order. What it learns lasts from leaf to leaf.
class LeafModel {
 public:
  void Encode(Encoder& coder, const Leaf& leaf);
  // Writes a leaf's bytes to the front of `room`, and says how many. Nothing if the input is malformed.
  std::optional<size_t> Decode(Decoder& coder, MutableBytes room);

 private:
  struct Outline;
  struct Item;

  template <typename Coder>
  void Code(Coder& coder, Outline& outline);
  template <typename Coder>
  bool Code(Coder& coder, const Outline& outline, const uint8_t* tuple, uint32_t pointer, Item& item);

  Number bytes_, pointers_, upper_, rows_per_block_, slope_;
  std::array<Number, 2> changes_;      // After a jump, or not.
  std::array<Flag, 2> other_changes_;  // After a tuple that changed as the one before it did, or not.
  Number info_, jump_, block_;
  Flag whole_tuples_, offset_in_range_, same_offset_step_;
  std::array<Step, IndexTuple::kMaxWords> key_, key_after_break_;
  Step offset_;
};

}  // namespace pgdiode::packing
