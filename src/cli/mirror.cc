#include <unistd.h>

#include "cli/commands.h"
#include "mirror/node/mirror_launch.h"

namespace pgdiode {

Action DeclareMirror(CLI::App& app) {
  return [path = AddConfigOption(app, "mirror's")]() -> Result<> {
    TRY(LoadMirrorConfig(Value(path)));
    if (geteuid() == 0)
      return Fail("PostgreSQL does not run as root", "run the mirror as the user that owns its data_dir");
    return RunNodes({Value(path)}, LoadMirror);
  };
}

}  // namespace pgdiode
