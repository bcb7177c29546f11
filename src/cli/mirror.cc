#include <unistd.h>

#include "cli/commands.h"
#include "mirror/node/mirror_node.h"
#include "ops/node/past_settings.h"

namespace pgdiode {

Action DeclareMirror(CLI::App& app) {
  return [path = AddConfigOption(app, "mirror's")]() -> Result<> {
    TRY(LoadMirrorConfig(Value(path)));
    if (geteuid() == 0)
      return Fail("PostgreSQL does not run as root", "run the mirror as the user that owns its data_dir");
    return RunNodes({Value(path)}, [](const Path& file) -> Result<Launch> {
      const MirrorConfig config = TRY(LoadMirrorConfig(file));
      const std::optional<PastConfig> past = TRY(LoadPastConfig(file));
      return Launch{config, [config, past] { return StartMirror(config, past); }};
    });
  };
}

}  // namespace pgdiode
