// A blend is the XOR of several ranges, sent as one fountain. A receiver that holds all of them but one gets
// that one, so one stream repairs many ages at once. docs/internals/wire-format.md has the layout.
#pragma once

#include <optional>
#include <vector>

#include "base/intervals.h"
#include "link/wire/place.h"

namespace pgdiode {

// What a blend is made of. Its packets name it by a range of their own: a random run, and the blend's size.
struct Recipe {
  struct Part {
    SymbolRange range;
    uint32_t offset = 0;  // Of its first symbol in the blend.

    Interval places() const { return {offset, offset + range.count}; }
    // Those of its symbols that lie in `places`.
    SymbolRange At(const Interval& places) const {
      return range.Part(places.lower() - offset + range.first, places.upper() - offset + range.first);
    }
  };
  // A recipe fits in one symbol: a count, then 18 bytes for each part.
  static size_t MaxParts(uint32_t symbol_size) { return (symbol_size - 1) / 18; }

  std::vector<Part> parts;

  Bytes Encode() const;
  // Nothing unless every part lies within the blend called `name`.
  static std::optional<Recipe> Parse(ByteView bytes, const SymbolRange& name);
};

// Adds `bytes` to the start of `sum`, which they must not overlap.
void XorInto(MutableBytes sum, ByteView bytes);

}  // namespace pgdiode
