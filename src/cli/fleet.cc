#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include "base/signals.h"
#include "base/thread.h"
#include "cli/commands.h"
#include "ops/fleet/monitor.h"

namespace pgdiode {
namespace {

Result<> ServeFleet(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  if (!IsFleetFile(file))
    return Fail(path.string() + " is a node's configuration", "give a fleet file, which lists the nodes");
  const Fleet fleet = TRY(ReadFleet(file));
  if (!fleet.listen)
    return Fail(path.string() + ": listen is missing", "add listen = \"127.0.0.1:6170\" at the top");

  const sigset_t ending = BlockEndingSignals();
  Guarded<Monitor> monitor{Monitor(fleet)};
  const auto server = TRY(HttpServer::Start(*fleet.listen, [&](std::string_view request) {
    return monitor.With([&](Monitor& m) { return m.Answer(request, Now()); });
  }));
  const auto heard = [&](size_t member, Json report) {
    monitor.With([&](Monitor& m) { m.Note(member, std::move(report), Now()); });
  };
  Threads threads;
  threads.Start("poll", [&](const std::stop_token& stop) {
    PollReports(fleet, kStatusPatience, Monitor::kPollInterval, heard, stop);
  });
  threads.Every("snapshot", Monitor::kTick, [&] { monitor.With([](Monitor& m) { m.Tick(Now()); }); });
  spdlog::info("the fleet page of {} nodes is at http://{}/", fleet.members.size(), fleet.listen->Text());
  sd_notify(0, "READY=1");
  while (sigwaitinfo(&ending, nullptr) < 0) {
  }
  return {};
}

}  // namespace

Action DeclareFleet(CLI::App& app) {
  return [config = AddConfigOption(app, "fleet's")] { return ServeFleet(Value(config)); };
}

}  // namespace pgdiode
