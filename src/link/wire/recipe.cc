#include "link/wire/recipe.h"

#include "base/result.h"

namespace pgdiode {

Bytes Recipe::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(parts.size());
  for (const auto& [range, offset] : parts) {
    out.U64(range.segment.run);
    out.U32(range.segment.number);
    out.U16(range.first);
    out.U16(range.count);
    out.U16(offset);
  }
  return bytes;
}

std::optional<Recipe> Recipe::Parse(ByteView bytes, const SymbolRange& name) {
  ByteReader in(bytes);
  const size_t count = in.U8();
  if (count == 0 || count > MaxParts(name.symbol_size)) return std::nullopt;
  Recipe recipe;
  while (recipe.parts.size() < count) {
    const Part part{{{in.U64(), in.U32()}, in.U16(), in.U16(), name.symbol_size}, in.U16()};
    if (!in.ok() || !part.range.Valid() || part.offset + part.range.count > name.count) return std::nullopt;
    recipe.parts.push_back(part);
  }
  return recipe;
}

void XorInto(MutableBytes sum, ByteView bytes) {
  CHECK(bytes.size() <= sum.size());
  using Block = uint8_t __attribute__((vector_size(64), aligned(1), may_alias));
  size_t at = 0;
  for (; at + sizeof(Block) <= bytes.size(); at += sizeof(Block))
    *reinterpret_cast<Block*>(&sum[at]) ^= *reinterpret_cast<const Block*>(&bytes[at]);
  for (; at < bytes.size(); ++at) sum[at] ^= bytes[at];
}

}  // namespace pgdiode
