#include <unistd.h>

#include "cli/commands.h"
#include "mirror/node/mirror_node.h"

namespace pgdiode {

Action DeclareMirror(CLI::App& app) {
  return [path = AddConfigOption(app, "mirror's")]() -> Result<> {
    TRY(LoadMirrorConfig(Value(path)));
    if (geteuid() == 0)
      return Fail("PostgreSQL does not run as root", "run the mirror as the user that owns its data_dir");
    return RunNodes({Value(path)}, [](const Path& file) -> Result<Launch> {
      const MirrorConfig config = TRY(LoadMirrorConfig(file));
      return Launch{config, [config] { return StartMirror(config); }};
    });
  };
}

}  // namespace pgdiode
