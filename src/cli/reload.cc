#include "base/text/toml_file.h"
#include "cli/commands.h"
#include "cli/config_files.h"
#include "ops/node/control.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

// Any node of a process takes the command for all of them.
Result<> Reload(const std::vector<Path>& files) {
  Result<> unreached = Fail("no node of that configuration is running", "start it, and run this as its user");
  for (const Path& path : files) {
    Result<TomlFile> file = TomlFile::Load(path);
    if (!file) {
      unreached = Fail(file.error());
      continue;
    }
    const Path data_dir = file->FilePath("data_dir");
    if (!file->FirstProblem() || !DataDirInUse(data_dir)) continue;
    TRY(SendCommand(data_dir, kReloadCommand, kReloadPatience));
    fmt::print("The process has taken up its configuration.\n");
    return {};
  }
  return unreached;
}

}  // namespace

Action DeclareReload(CLI::App& app) {
  app.footer("Give it the --config that the process was started with. A mistake changes nothing.");
  return [paths = AddConfigsOption(app, "node's")]() -> Result<> {
    return Reload(TRY(ListConfigFiles(ConfigPaths(paths))));
  };
}

}  // namespace pgdiode
