#include <spdlog/spdlog.h>

#include "base/net/endpoint.h"
#include "base/units.h"
#include "cli/for_plant.h"
#include "cli/restore_options.h"
#include "past/moments/target.h"

namespace pgdiode {
namespace {

// Whoever reads these lines through a pipe is waiting for them.
void Say(const std::string& line) {
  fmt::print("{}\n", line);
  std::ignore = std::fflush(stdout);
}

std::string Moment(const RestorePlan& plan) {
  return fmt::format("{} (position {})", FormatExactTime(plan.time), FormatLsn(plan.stop));
}

Result<> Serve(PinnedMoment& moment, const PastServer::Options& options, const std::stop_token& stop) {
  const Instant began = Now();
  const auto server = TRY(moment.Serve(options, ShowProgress("Replaying WAL"), stop));
  Say(fmt::format("Restored {} in {}. Ctrl-C ends the server.", Moment(moment.plan),
                  FormatSeconds(Seconds(Now() - began))));
  Say("The operator can connect with: " + server->OperatorsConninfo());
  spdlog::set_level(spdlog::level::info);  // For the records of readers' logins.
  const Endpoint address{options.standby.host, options.standby.port};
  const Instant report_by = Now() + 30s;  // A lock that the plant held at that moment is never released.
  for (std::optional<bool> was_open; Sleep(10ms, stop);) {
    const Result<> open = server->CheckOpen();
    const bool overdue = !was_open && Now() > report_by;
    if ((!open && open.error().code == PastServer::kOpening && !overdue) ||
        std::exchange(was_open, open.has_value()) == open.has_value())
      continue;
    Say(open ? "Readers can log in at " + address.Text() : "Readers cannot log in: " + open.error().Text());
  }
  return {};
}

}  // namespace

Action DeclareRestore(CLI::App& app) {
  const RestoreOptions options(app);
  auto* listen = app.add_option("--listen", "Let readers in there, by today's rights")
                     ->type_name("HOST:PORT")
                     ->needs(options.config);
  auto* allow =
      app.add_option(
             "--allow",
             "Open a table, view or function that is closed in the past to those who could use it then")
          ->type_name("SCHEMA.NAME")
          ->take_all()
          ->needs(listen);
  auto* out = app.add_option("--out", "Write a plain data directory there, and serve nothing")
                  ->type_name("DIR")
                  ->excludes(listen);
  auto* unproven = app.add_flag("--unproven")
                       ->description("Also use the snapshots of pgdiode 0.5.0, which can give wrong rows")
                       ->needs(options.at);
  auto* for_plant = app.add_flag("--for-plant")->description("Rebuild a lost primary in --out (plant side)");
  const Action restore_for_plant = DeclareRestoreForPlant(app, for_plant);
  return [=]() -> Result<> {
    if (*for_plant) return restore_for_plant();
    if (!*options.at) throw CLI::RequiredError("--at");
    const std::stop_token stop = StopOnSignal();
    RestoreSetup setup = TRY(options.Load());
    std::string use = *out ? "into " + Value(out) : "for the operator";
    if (*listen) {
      const Endpoint address = TRY(Endpoint::Parse(Value(listen)));
      setup.server.standby.host = address.host;
      setup.server.standby.port = address.port;
      setup.server.allowed.insert(allow->results().begin(), allow->results().end());
      use = "for readers at " + address.Text();
      for (const std::string& name : setup.server.allowed) use += ", allowing " + name;
    }
    PinnedMoment moment = TRY(options.Pin(setup, unproven->as<bool>() ? Trust::kAny : Trust::kProven, stop));
    const RestorePlan& plan = moment.plan;
    if (!plan.proven) {
      spdlog::warn(
          "this restore uses an unproven snapshot, so rows may be old or missing, and indexes wrong");
      use += ", from an unproven snapshot";
    }
    if (setup.logbook) {
      setup.logbook->Note("restore", fmt::format("restoring {} {}", Moment(plan), use));
      TRY(setup.logbook->Flush());
    }
    if (!*out) return Serve(moment, setup.server, stop);
    TRY(moment.Write(Value(out), setup.server, ShowProgress("Writing"), stop));
    Say(fmt::format("Wrote {} to {}. It has every table and password hash of that time.", Moment(plan),
                    Value(out)));
    return {};
  };
}

}  // namespace pgdiode
