#include "cli/commands.h"
#include "cli/config_files.h"
#include "sender/node/sender_node.h"

namespace pgdiode {

Action DeclareSend(CLI::App& app) {
  return [paths = AddConfigsOption(app, "sender's")]() -> Result<> { return RunSenders(ConfigPaths(paths)); };
}

}  // namespace pgdiode
