// RaptorQ, the systematic fountain code of RFC 6330, over one source block with no sub-blocks.
//
// Ids are the RFC's encoding symbol IDs: 0..K-1 are the source symbols and K..kMaxRaptorQId the repair
// symbols. K symbols rebuild a block about 199 times in 200, and each further one cuts the chance of failure
// about a hundredfold. Symbols may have any size and alignment. Everything here may be called concurrently.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "codec/coding/symbol.h"

namespace pgdiode {

constexpr uint32_t kMaxRaptorQSymbols = 56403;
constexpr uint32_t kMaxRaptorQId = (1 << 24) - 1;

// Makes repair symbols for one block. Holds slightly more memory than the block, which copies share.
class RaptorQEncoder {
 public:
  // Requires 1 to kMaxRaptorQSymbols whole symbols. Does not keep `block`.
  RaptorQEncoder(ByteView block, size_t symbol_size);

  // Writes out.size() / symbol_size symbols with consecutive ids. Ids below K give the source symbols back.
  // Requires whole symbols, and ids up to kMaxRaptorQId.
  void Encode(uint32_t first_id, MutableBytes out) const;
  // The same for symbols that lie apart.
  void Encode(uint32_t first_id, std::span<uint8_t* const> out) const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

// Same contract as ReedSolomonDecode, except that as many repair symbols as are missing do not always
// suffice. After a failure, keep them and try again with more.
[[nodiscard]] bool RaptorQDecode(MutableBytes block, size_t symbol_size, std::span<const uint32_t> missing,
                                 std::span<const RepairSymbol> repair);

}  // namespace pgdiode
