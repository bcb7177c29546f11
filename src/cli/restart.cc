#include "cli/commands.h"
#include "ops/node/control.h"
#include "ops/node/node.h"

namespace pgdiode {

Action DeclareRestart(CLI::App& app) {
  return [config = AddConfigOption(app, "mirror's")]() -> Result<> {
    TRY(SendCommand(TRY(LoadMirrorConfig(Value(config))).data_dir, kRestartCommand));
    fmt::print("The mirror will exit in its turn, for its service to start it again.\n");
    return {};
  };
}

}  // namespace pgdiode
