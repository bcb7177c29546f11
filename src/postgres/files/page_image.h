// The images of pages in WAL records.
#pragma once

#include "base/bytes.h"

namespace pgdiode {

enum class ImageCompression { kNone, kPglz, kLz4, kZstd };

// Whether an image without a hole is of a page that was never used. Replay gives such a page no LSN.
bool IsBlankImage(ByteView image, ImageCompression compression);

}  // namespace pgdiode
