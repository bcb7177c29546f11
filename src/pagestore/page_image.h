// The images of pages in WAL records.
#pragma once

#include "pgformat/decoded_record.h"

namespace pgdiode {

// Whether an image without a hole is of a page that was never used. Replay gives such a page no LSN.
bool IsBlankImage(ByteView image, ImageCompression compression);

// The whole page. Empty if the block has no image, or a malformed one.
Bytes RestoreBlockImage(const DecodedRecord& record, const BlockReference& block);

}  // namespace pgdiode
