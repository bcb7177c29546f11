#include "postgres/files/page_image.h"

#include <zstd.h>

#include <algorithm>

#include "postgres/files/page.h"

namespace pgdiode {
namespace {

// No method needs as much for a page of zeros, so nearly every image is told by its size.
constexpr size_t kMostBlankBytes = 256;

bool AreZeros(ByteView bytes) { return std::ranges::none_of(bytes, std::identity()); }

// Both of these formats are literal bytes and references to earlier ones. So all is zeros if the literals
// are.

// From common/pg_lzcompress.c. Each bit of a control byte says whether a reference or a literal follows.
bool IsBlankPglz(ByteReader in) {
  for (unsigned control = 1; !in.rest().empty(); control >>= 1) {
    if (control == 1) control = in.U8() | 0x100;
    const uint8_t first = in.U8();
    if (control & 1) {
      in.Raw((first & 0x0F) == 0x0F ? 2 : 1);
    } else if (first != 0) {
      return false;
    }
  }
  return true;
}

// A token has the lengths of its literals and of its match. The greatest go on in further bytes.
bool IsBlankLz4(ByteReader in) {
  const auto length = [&](size_t sum) {
    for (uint8_t more = sum == 15 ? 255 : 0; more == 255; sum += more) more = in.U8();
    return sum;
  };
  while (!in.rest().empty()) {
    const uint8_t token = in.U8();
    if (!AreZeros(in.Raw(length(token >> 4)))) return false;
    in.Raw(2);
    length(token & 0x0F);
  }
  return true;
}

bool IsBlankZstd(ByteView image) {
  std::array<uint8_t, kPageBytes> page{};
  return ZSTD_decompress(page.data(), page.size(), image.data(), image.size()) == page.size() &&
         AreZeros(page);
}

}  // namespace

bool IsBlankImage(ByteView image, ImageCompression compression) {
  if (compression == ImageCompression::kNone)
    return image.size() == kPageBytes && StateOfPage(image, 0) == PageState::kZero;
  if (image.size() > kMostBlankBytes) return false;
  if (compression == ImageCompression::kZstd) return IsBlankZstd(image);
  return compression == ImageCompression::kLz4 ? IsBlankLz4(ByteReader(image))
                                               : IsBlankPglz(ByteReader(image));
}

}  // namespace pgdiode
