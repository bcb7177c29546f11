#include "cli/commands.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"

namespace pgdiode {

Action DeclareReseed(CLI::App& app) {
  const auto* config = AddConfigOption(app, "mirror's");
  const auto* cancel = app.add_flag("--cancel")->description("Keep the old database, and remove the new one");
  return [=]() -> Result<> {
    TRY(SendCommand(TRY(LoadMirrorConfig(Value(config))).data_dir,
                    *cancel ? kCancelReseedCommand : kReseedCommand));
    fmt::print("{} `pgdiode status` shows its progress.\n",
               *cancel ? "The mirror will keep its database, unless it has replaced that already."
                       : "The mirror will patch its database or build a new one, and answer from the old one "
                         "meanwhile.");
    return {};
  };
}

}  // namespace pgdiode
