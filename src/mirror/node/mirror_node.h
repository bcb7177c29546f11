// `pgdiode mirror`: threads, sockets and clocks around a mirror's logic and its standby.
#pragma once

#include "ops/node/child_process.h"
#include "ops/node/node.h"
#include "past/history/config.h"
#include "past/moments/config.h"
#include "past/vault/past_config.h"

namespace pgdiode {

// What a mirror keeps of the past.
struct MirrorArchives {
  std::optional<PastConfig> past;
  std::optional<history::Config> history;  // Only with a vault.
  ConfigInForce config_file;               // For the commands that pack history and serve moments.
  moments::Config moments;
};

Result<std::unique_ptr<Node>> StartMirror(const MirrorConfig& config, const MirrorArchives& archives);

}  // namespace pgdiode
