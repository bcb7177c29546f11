// The files of a snapshot, whole.
#pragma once

#include "past/vault/vault.h"

namespace pgdiode {

// Makes the snapshot's directories in `pgdata`, and returns the files that belong there, with their sizes.
Result<std::map<std::string, uint64_t>> MakeSnapshotDirectories(const RestoreSource& source,
                                                                const Path& pgdata);
// Calls `visit(offset, bytes)` for each part of one file.
Result<> ReadSnapshotFile(RestoreSource& source, const std::string& name, uint64_t size,
                          const std::function<Result<>(uint64_t, ByteView)>& visit);
// Writes one file in full. `on_bytes` is told of each part, and can end the work by failing.
Result<> WriteSnapshotFile(RestoreSource& source, const std::string& name, uint64_t size, const Path& pgdata,
                           const std::function<Result<>(uint64_t)>& on_bytes = {});

}  // namespace pgdiode
