#pragma once

#include "base/bytes.h"

namespace pgdiode {

// Datagrams, one after another.
struct Datagrams {
  Bytes bytes;
  std::vector<uint16_t> sizes;

  void Add(ByteView datagram) {
    ByteWriter(bytes).Raw(datagram);
    sizes.push_back(datagram.size());
  }
  void Clear() {
    bytes.clear();
    sizes.clear();
  }
  std::vector<ByteView> Views() const {
    std::vector<ByteView> views;
    ListIn(views);
    return views;
  }
  // The same, in a list that keeps its memory.
  void ListIn(std::vector<ByteView>& views) const {
    views.clear();
    views.reserve(sizes.size());
    ByteReader in(bytes);
    for (const uint16_t size : sizes) views.push_back(in.Raw(size));
  }
};

}  // namespace pgdiode
