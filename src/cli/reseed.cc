#include "cli/commands.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"

namespace pgdiode {

Action DeclareReseed(CLI::App& app) {
  return [config = AddConfigOption(app, "mirror's")]() -> Result<> {
    TRY(SendCommand(TRY(LoadMirrorConfig(Value(config))).data_dir, kReseedCommand));
    fmt::print(
        "The mirror will build a new database, and answer from the old one until the new one is live. "
        "`pgdiode status` shows its progress.\n");
    return {};
  };
}

}  // namespace pgdiode
