#pragma once

#include <functional>
#include <set>

#include "link/spool/run_writer.h"

namespace pgdiode {

// After `link.max_payload_bytes` has been lowered, no packet can carry a symbol of the runs from before. This
// signs their WAL again, into runs with smaller symbols, and drops each segment once that is durable.
//
// Returns the runs that are still too large, and cannot be repaired: base copies, and WAL in a segment with a
// frame that would take too many symbols. They are kept, since they can be exported.
Result<std::set<RunId>> Refit(Spool& spool, const FrameLimits& limits, const Signer& signer,
                              const std::function<uint64_t()>& random);

}  // namespace pgdiode
