// Copies of B-tree leaves, which both sides keep by redoing the log. A leaf in an image or a split is then
// coded as a list of the copy's tuples. A copy that is wrong on both sides costs only space.
#pragma once

#include <map>
#include <memory>

#include "codec/packing/inserts.h"
#include "codec/packing/leaves.h"

namespace pgdiode::packing {

class Shadows {
 public:
  // Learns from a whole record.
  void Redo(ByteView record);

  // Both return nothing, having coded only that, if the copy of that block is of no use.
  bool Encode(Encoder& coder, const RecordParts& parts, const Leaf& leaf);
  std::optional<size_t> Decode(Decoder& coder, MutableBytes room);

  size_t bytes() const { return pages_.size() * sizeof(Page); }

 private:
  struct Page {
    static constexpr size_t kSpecial = 8176;

    ByteView Tuple(size_t item) const;
    void Add(ByteView tuple, size_t item);

    std::vector<uint32_t> pointers;
    size_t upper = kSpecial;
    std::array<uint8_t, 8192> bytes;
  };

  Page* Find(const RecordParts::Block& block, bool make = false);
  void Split(const RecordParts& parts, bool new_on_left);

  std::map<std::pair<Relation, uint32_t>, size_t> numbers_;
  std::vector<std::unique_ptr<Page>> pages_;
  Flag used_, follows_, copied_;
  Number page_, bytes_, pointers_, upper_, item_, size_;
};

}  // namespace pgdiode::packing
