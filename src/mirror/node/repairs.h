// Replacing the damaged pages of a table or an index with a sibling's.
#pragma once

#include "link/channel/channel.h"
#include "mirror/proof/prover.h"

namespace pgdiode {

// As Machine::Repair().
std::unique_ptr<Transfer> StartRepair(const MirrorConfig& config, Replica& replica);

// Answers that encoded PagesRequest, and each that follows it on the channel.
Result<> ServeRepair(Bytes request, Replica& replica, Prover& prover, Channel& channel,
                     const std::stop_token& stop);

}  // namespace pgdiode
