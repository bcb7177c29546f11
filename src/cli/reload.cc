#include "base/text/toml_file.h"
#include "cli/commands.h"
#include "cli/config_files.h"
#include "ops/node/control.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

// Any node of a process takes the command for all of them.
Result<Path> RunningDataDir(const std::vector<Path>& files) {
  Result<Path> unreached =
      Fail("no node of that configuration is running", "start it, and run this as its user");
  for (const Path& path : files) {
    Result<TomlFile> file = TomlFile::Load(path);
    if (!file) {
      unreached = Fail(file.error());
      continue;
    }
    Path data_dir = file->FilePath("data_dir");
    if (file->FirstProblem() && DataDirInUse(data_dir)) return data_dir;
  }
  return unreached;
}

// A reload passes over files that have not changed, and reads no keys for them.
Result<> Confirm(const std::vector<Path>& files) {
  const Result<Path> data_dir = RunningDataDir(files);
  Result<> confirmed = data_dir ? SendCommand(*data_dir, kConfirmCommand, kReloadPatience) : Result<>();
  // A mirror whose turn to restart has come does not answer. It has read its keys for that.
  if (confirmed || confirmed.error().code == SentCommand::kUnanswered || !DataDirInUse(*data_dir)) return {};
  confirmed.error().message += ". All else has been taken up";
  return confirmed;
}

Result<> Reload(const std::vector<Path>& files) {
  TRY(SendCommand(TRY(RunningDataDir(files)), kReloadCommand, kReloadPatience));
  TRY(Confirm(files));
  fmt::print("The process has taken up its configuration.\n");
  return {};
}

}  // namespace

Action DeclareReload(CLI::App& app) {
  app.footer("Give it the --config that the process was started with. A mistake changes nothing.");
  return [paths = AddConfigsOption(app, "node's")]() -> Result<> {
    return Reload(TRY(ListConfigFiles(ConfigPaths(paths))));
  };
}

}  // namespace pgdiode
