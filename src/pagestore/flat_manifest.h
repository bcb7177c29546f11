// A Manifest with the content of its arrays in place, so that it needs no page map. Siblings send it so, and
// 0.2.0 to 0.4.0 stored it so. It has 256 MB for each TB, and so is never in memory whole.
#pragma once

#include <functional>

#include "pagestore/manifest.h"

namespace pgdiode {

// Gives the next bytes, and none at the end.
using ByteSource = std::function<Result<Bytes>()>;

// The manifest as it is now, from a scratch file in that directory. Any thread may read it.
Result<ByteSource> ExportFlat(const Manifest& manifest, Disk& disk, const Path& directory);
// Reads `source` to its end. Fails with kDamaged if that is malformed.
Result<> ImportFlat(const ByteSource& source, Manifest& manifest);

// Reads a pgdiode.manifest: one record with the whole, and then a record for each batch of changes. Any
// prefix of those is a true, older manifest. Fails with kDamaged if not even the first is whole.
Result<> ReadManifestFile(Disk& disk, const Path& path, Manifest& manifest);

}  // namespace pgdiode
