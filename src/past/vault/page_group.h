// Rearranges pages so that zstd packs them smaller. Where a page's rows have one length, each byte of a row
// is stored beside the same byte of the other rows, as its difference from the one before.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace pgdiode::vault {

inline constexpr size_t kPagesPerGroup = 16;

// Takes any bytes, up to that many pages. The last page may be short.
Bytes EncodePageGroup(ByteView pages);
std::optional<Bytes> ParsePageGroup(ByteView encoded);

}  // namespace pgdiode::vault
