#include "cli/restore_options.h"
#include "cli/vault_options.h"
#include "ops/node/control.h"
#include "ops/node/data_dir.h"
#include "past/keeper/vault_keeper.h"

namespace pgdiode {
namespace {

// A snapshot can take an hour, and other commands must not wait for it. So its outcome comes in a file.
Result<> TakeSnapshot(const Path& data_dir) {
  TRY(SendCommand(data_dir, VaultKeeper::kSnapshotCommand));
  for (; DataDirInUse(data_dir); Sleep(50ms, {})) {
    const auto text = RealDisk().ReadFile(data_dir / VaultKeeper::kOutcomeName);
    if (!text) break;
    if (text->empty()) continue;
    const Json outcome = Json::parse(*text, nullptr, false);
    if (TextAt(outcome, "done").empty()) return Fail(TextAt(outcome, "error"), TextAt(outcome, "hint"));
    fmt::print("{}\n", TextAt(outcome, "done"));
    return {};
  }
  return Fail("the mirror did not finish the snapshot", "see `pgdiode status`");
}

}  // namespace

Action DeclarePast(CLI::App& app) {
  CLI::Option* config = AddConfigOption(app, "mirror's");
  const VaultOptions vault(app, config);
  CLI::Option* json = app.add_flag("--json")->description("Print JSON");
  const auto* snapshot = app.add_flag("--snapshot")
                             ->description("Have the mirror take a snapshot now, and wait for it")
                             ->needs(config)
                             ->excludes(json);
  const auto* serve = app.add_flag("--serve")->group("")->needs(config);  // Only a mirror gives it.
  return [=]() -> Result<> {
    if (*serve) RunSharedServer([&] { return LoadRestoreSetup(Value(config)); });
    const vault::Store store = TRY(vault.Open());
    if (*snapshot) return TakeSnapshot(TRY(LoadMirrorConfig(Value(config))).data_dir);
    const Json description = TRY(DescribeVault(store));
    if (*json) {
      fmt::print("{}", Dump(description, 2));
    } else {
      PrintPeriods(description);
    }
    return {};
  };
}

}  // namespace pgdiode
