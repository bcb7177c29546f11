#include "cli/commands.h"
#include "cli/config_files.h"
#include "receiver/node/receiver_node.h"

namespace pgdiode {

Action DeclareReceive(CLI::App& app) {
  return [paths = AddConfigsOption(app, "receiver's")]() -> Result<> {
    return RunReceivers(ConfigPaths(paths));
  };
}

}  // namespace pgdiode
