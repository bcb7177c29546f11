#include "cli/commands.h"
#include "ops/node/control.h"
#include "ops/node/node.h"

namespace pgdiode {

Action DeclareOpen(CLI::App& app) {
  return [config = AddConfigOption(app, "mirror's")]() -> Result<> {
    TRY(SendCommand(TRY(LoadMirrorConfig(Value(config))).data_dir, kOpenCommand));
    fmt::print("The mirror will open, though its data may be older than what it has shown before.\n");
    return {};
  };
}

}  // namespace pgdiode
