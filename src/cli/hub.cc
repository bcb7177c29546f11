#include <systemd/sd-daemon.h>

#include "base/signals.h"
#include "cli/commands.h"
#include "hub/node/hub_node.h"
#include "ops/node/control.h"
#include "ops/node/node.h"

namespace pgdiode {
namespace {

// Runs until SIGINT or SIGTERM.
Result<> RunHub(const Path& file) {
  const sigset_t signals = BlockEndingSignalsAndHangup();
  const std::jthread site_watch = WatchSiteTrouble();
  const HubConfig config = TRY(LoadHubConfig(file));
  const std::unique_ptr<HubNode> hub = TRY(StartHub(config));
  ControlSocket control(config.data_dir);
  const auto act = [&](const std::string& command) -> Result<> {
    if (command == kConfirmCommand) return {};  // It takes up its keys in a reload.
    if (command == kCheckSqlCommand) return hub->CheckNothingLeftOut();
    if (command != kReloadCommand) return Fail("a hub takes no command but `pgdiode reload`");
    return hub->Reload(file);
  };
  for (bool ready = false;;) {
    if (const std::optional<Error> fatal = hub->Fatal()) {
      control.Serve([&](const std::string&) { return Fail(*fatal); });
      return Fail(*fatal);
    }
    if (!ready && TextAt(hub->Status(), "state") != StateName(State::kStarting)) {
      ready = true;
      sd_notify(0, "READY=1");
    }
    if (ready) control.Serve(act);  // Until then, nothing says that it can start.
    const int signal = WaitForSignal(signals, 100ms);
    if (signal == SIGINT || signal == SIGTERM) return {};
    if (signal == SIGHUP) std::ignore = hub->Reload(file);  // The log and the status tell of a failure.
  }
}

}  // namespace

Action DeclareHub(CLI::App& app) {
  return [path = AddConfigOption(app, "hub's")] { return RunHub(Value(path)); };
}

}  // namespace pgdiode
