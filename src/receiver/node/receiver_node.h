// `pgdiode receive`: threads, sockets and clocks around a Receiver.
#pragma once

#include "ops/node/node.h"

namespace pgdiode {

// Those with the same link.listen share one socket.
Result<> RunReceivers(const std::vector<Path>& files);

}  // namespace pgdiode
