#include "pagestore/page_image.h"

#include <zstd.h>

#include <algorithm>

#include "pagestore/page.h"

namespace pgdiode {
namespace {

// No method needs as much for a page of zeros, so nearly every image is told by its size.
constexpr size_t kMostBlankBytes = 256;

// These two formats are literal bytes and references to earlier ones. Malformed input gives nothing.

bool AppendMatch(Bytes& out, size_t distance, size_t length) {
  if (distance == 0 || distance > out.size() || out.size() + length > kPageBytes) return false;
  for (; length > 0; --length) out.push_back(out[out.size() - distance]);
  return true;
}

// From common/pg_lzcompress.c. Each bit of a control byte says whether a reference or a literal follows.
Bytes DecompressPglz(ByteReader in) {
  Bytes out;
  for (unsigned control = 1; !in.rest().empty(); control >>= 1) {
    if (control == 1) control = in.U8() | 0x100;
    const uint8_t first = in.U8();
    if (control & 1) {
      const size_t distance = (first & 0xF0) << 4 | in.U8();
      const size_t length = 3 + (first & 0x0F);
      if (!AppendMatch(out, distance, length == 18 ? length + in.U8() : length)) return {};
    } else {
      out.push_back(first);
    }
  }
  return in.ok() ? out : Bytes();
}

// A token has the lengths of its literals and of its match. The greatest go on in further bytes.
Bytes DecompressLz4(ByteReader in) {
  const auto length = [&](size_t sum) {
    for (uint8_t more = sum == 15 ? 255 : 0; more == 255; sum += more) more = in.U8();
    return sum;
  };
  Bytes out;
  while (!in.rest().empty()) {
    const uint8_t token = in.U8();
    ByteWriter(out).Raw(in.Raw(length(token >> 4)));
    if (in.rest().empty()) break;
    const size_t low = in.U8();
    const size_t distance = in.U8() << 8 | low;
    if (!AppendMatch(out, distance, 4 + length(token & 0x0F))) return {};
  }
  return in.ok() ? out : Bytes();
}

Bytes Decompress(ByteView image, ImageCompression compression) {
  if (compression == ImageCompression::kNone) return {image.begin(), image.end()};
  if (compression == ImageCompression::kPglz) return DecompressPglz(ByteReader(image));
  if (compression == ImageCompression::kLz4) return DecompressLz4(ByteReader(image));
  Bytes out(kPageBytes);
  const size_t size = ZSTD_decompress(out.data(), out.size(), image.data(), image.size());
  out.resize(ZSTD_isError(size) ? 0 : size);
  return out;
}

}  // namespace

bool IsBlankImage(ByteView image, ImageCompression compression) {
  if (compression == ImageCompression::kNone)
    return image.size() == kPageBytes && StateOfPage(image, 0) == PageState::kZero;
  return image.size() <= kMostBlankBytes && Decompress(image, compression) == Bytes(kPageBytes);
}

Bytes RestoreBlockImage(const DecodedRecord& record, const BlockReference& block) {
  Bytes page = Decompress(record.ImageOf(block), block.compression);
  if (page.empty() || page.size() > kPageBytes || block.hole_offset > page.size()) return {};
  page.insert(page.begin() + block.hole_offset, kPageBytes - page.size(), 0);
  return page;
}

}  // namespace pgdiode
