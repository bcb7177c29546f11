// Small durable records, replaced whole, with a format version and a checksum.
#pragma once

#include <optional>

#include "base/disk.h"

namespace pgdiode {

Bytes WrapRecord(ByteView content);
// The content of the record at the start of `bytes`, or nothing if it is damaged. Fails if a later release
// wrote it, so that a downgrade never takes good state for rot.
Result<std::optional<ByteView>> UnwrapRecord(ByteView bytes, const Path& path);
// Where the record at that offset ends, by its length alone. Nothing if the file ends sooner.
Result<std::optional<uint64_t>> FindRecordEnd(File& file, uint64_t offset);

Result<> SaveState(Disk& disk, const Path& path, ByteView content);
// Nothing if the file is missing or damaged. Damage is logged.
Result<std::optional<Bytes>> LoadState(Disk& disk, const Path& path);

}  // namespace pgdiode
