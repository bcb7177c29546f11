// `pgdiode mirror`: threads, sockets and clocks around a mirror's logic and its standby.
#pragma once

#include "ops/node/node.h"
#include "past/vault/past_config.h"

namespace pgdiode {

Result<std::unique_ptr<Node>> StartMirror(const MirrorConfig& config, const std::optional<PastConfig>& past);

}  // namespace pgdiode
