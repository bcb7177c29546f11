#include "pagestore/page_mask.h"
#include "pgformat/native.h"

using namespace pgdiode;

// The input gives a page's first and last bytes, which hold all of its structure.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, std::min(size, kPageBytes));
  Bytes page(kPageBytes);
  std::ranges::copy(input.first(input.size() / 2), page.begin());
  std::ranges::copy_backward(input.subspan(input.size() / 2), page.end());
  StoreNative<uint16_t>(page, 18, kPageBytes | 4);
  CHECK(DigestPage(page, 7).has_value() == DigestPiece(page, 7, PieceMap(1)).has_value());
  return 0;
}
