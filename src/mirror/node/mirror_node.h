// `pgdiode mirror`: threads, sockets and clocks around a mirror's logic and its standby.
#pragma once

#include "ops/node/node.h"

namespace pgdiode {

Result<std::unique_ptr<Node>> StartMirror(const MirrorConfig& config);

}  // namespace pgdiode
