#pragma once

#include "base/crypto/key_ring.h"
#include "ops/audit/findings.h"

namespace pgdiode {

// Each file is read twice, and these count both readings. One thread calls it at a time.
using OnProgress = std::function<void(uint64_t done, uint64_t total)>;

// Checks every frame in `paths`, taken together as one log. Each is an export, a spool, or a data directory
// with spools in it. It changes nothing, and trusts only `verifier`.
Result<Findings> Verify(Disk& disk, const std::vector<Path>& paths, const Verifier& verifier,
                        const KeyRing& export_keys, size_t threads, const OnProgress& on_progress);

}  // namespace pgdiode
