#include "codec/packing/aside.h"

#include <zstd.h>

#include <boost/endian/conversion.hpp>

namespace pgdiode {

using boost::endian::endian_reverse;  // zstd's numbers are little-endian, and ours are not.

void AppendAside(Bytes& packed, ByteView aside) {
  ByteWriter out(packed);
  out.U32(endian_reverse(uint32_t{ZSTD_MAGIC_SKIPPABLE_START}));
  out.U32(endian_reverse(static_cast<uint32_t>(aside.size())));
  out.Raw(aside);
}

ByteView FindAside(ByteView packed) {
  ByteReader in(packed);
  in.U8();  // The method.
  const size_t size = ZSTD_findFrameCompressedSize(in.rest().data(), in.rest().size());
  if (ZSTD_isError(size)) return {};
  in.Raw(size);
  if (endian_reverse(in.U32()) != ZSTD_MAGIC_SKIPPABLE_START) return {};
  return in.Raw(endian_reverse(in.U32()));
}

}  // namespace pgdiode
