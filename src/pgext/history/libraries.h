// The extension links with nothing but the C library, so that it loads on any system. The decoder of Parquet
// needs zstd and zlib, which a session loads when it first reads history.
#pragma once

#include <zstd.h>

namespace pgdiode::kept {

// It lasts for the session.
ZSTD_DCtx* Decompressor();

}  // namespace pgdiode::kept
