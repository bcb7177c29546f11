// A systematic Reed-Solomon code over GF(256): any K symbols of a block rebuild it.
//
// Labels 0..K-1 are the source symbols and K..254 the parity. Parity symbol p is the sum, over the source
// symbols s, of s's bytes times 1/(p + s), with the field polynomial 0x11D. Symbols may have any size and
// alignment. Calls share no state.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "codec/coding/symbol.h"

namespace pgdiode {

constexpr int kMaxReedSolomonSymbols = 255;

// Writes out.size() / symbol_size parity symbols, labelled first_id onwards.
// Requires whole symbols, K >= 1, and labels within K..254.
void ReedSolomonEncode(ByteView block, size_t symbol_size, uint32_t first_id, MutableBytes out);
// The same for symbols that lie apart. It allocates nothing.
void ReedSolomonEncode(std::span<const uint8_t* const> block, size_t symbol_size, uint32_t first_id,
                       std::span<uint8_t* const> out);

// Rebuilds, in place, the source symbols of `block` listed in `missing` (sorted and distinct; their bytes do
// not matter on entry). Returns false, with the block untouched, if `repair` does not suffice or the other
// arguments describe no valid block. Repair symbols with a repeated or out-of-range id, or of the wrong size,
// are ignored. Their bytes are trusted: authenticate them first. They must not overlap the block.
[[nodiscard]] bool ReedSolomonDecode(MutableBytes block, size_t symbol_size,
                                     std::span<const uint32_t> missing, std::span<const RepairSymbol> repair);

}  // namespace pgdiode
