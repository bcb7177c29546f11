#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include "base/signals.h"
#include "base/thread.h"
#include "cli/commands.h"
#include "ops/fleet/monitor.h"
#include "site/site_plan.h"

namespace pgdiode {
namespace {

Result<Fleet> LoadFleet(const Path& path) {
  TomlFile file = TRY(TomlFile::Load(path));
  if (!IsFleetFile(file))
    return Fail(path.string() + " is a node's configuration", "give a fleet file, which lists the nodes");
  return ReadFleetOrSite(file, path);
}

// Waits for a SIGHUP that finds the file sound, and returns its nodes. Nothing on SIGINT or SIGTERM.
std::optional<Fleet> NextFleet(const Path& path, const sigset_t& signals) {
  for (int signal = 0; signal != SIGINT && signal != SIGTERM; signal = sigwaitinfo(&signals, nullptr)) {
    if (signal != SIGHUP) continue;
    Result<Fleet> fleet = LoadFleet(path);
    if (fleet) return std::move(*fleet);
    spdlog::error("the reload changes nothing: {}", fleet.error().Text());
  }
  return std::nullopt;
}

Result<> ServeFleet(const Path& path, const std::string& given_listen) {
  std::optional<Fleet> fleet = TRY(LoadFleet(path));
  const std::optional<Endpoint> listen =
      given_listen.empty() ? fleet->listen : TRY(Endpoint::Parse(given_listen));
  if (!listen)
    return Fail(path.string() + ": listen is missing", "give an address like --listen 127.0.0.1:6170");

  const sigset_t signals = BlockEndingSignalsAndHangup();
  Guarded<std::unique_ptr<Monitor>> monitor(std::make_unique<Monitor>(*fleet));
  const auto server = TRY(HttpServer::Start(*listen, [&](std::string_view request) {
    return monitor.With([&](auto& m) { return m->Answer(request, Now()); });
  }));
  const auto heard = [&](size_t member, Json report) {
    monitor.With([&](auto& m) { m->Note(member, std::move(report), Now()); });
  };
  sd_notify(0, "READY=1");
  while (fleet) {
    const Fleet watched = std::move(*fleet);
    monitor.With([&](auto& m) { m = std::make_unique<Monitor>(watched, m.get()); });
    Threads threads;
    threads.Start("poll", [&](const std::stop_token& stop) {
      PollReports(watched, kStatusPatience, Monitor::kPollInterval, heard, stop);
    });
    threads.Every("snapshot", Monitor::kTick, [&] { monitor.With([](auto& m) { m->Tick(Now()); }); });
    spdlog::info("the fleet page of {} nodes is at http://{}/", watched.members.size(), listen->Text());
    fleet = NextFleet(path, signals);
  }
  return {};
}

}  // namespace

Action DeclareFleet(CLI::App& app) {
  const auto* config =
      app.add_option("-c,--config", "The fleet's or the site's TOML file")->required()->type_name("FILE");
  const auto* listen =
      app.add_option("--listen", "In place of the fleet file's listen")->type_name("ADDRESS");
  return [=] { return ServeFleet(Value(config), Value(listen)); };
}

}  // namespace pgdiode
