#include "cli/commands.h"
#include "hub/node/hub_config.h"
#include "ops/fleet/reports.h"
#include "ops/fleet/summary.h"
#include "ops/fleet/table.h"
#include "ops/keys/keys.h"
#include "ops/status/fields.h"
#include "site/site_plan.h"

namespace pgdiode {
namespace {

struct Options {
  std::string config;
  std::string url;
  std::string historian;
  bool json = false;
  bool fields = false;
  double timeout = Seconds(kStatusPatience);
};

// Anyone who can read a node's configuration can ask. Whoever can read its keys too is told if another node
// answers in its place.
Result<Fleet> WhomToAsk(const Options& options) {
  if (!options.url.empty()) return Fleet{.members = {{.address = TRY(ParseStatusUrl(options.url))}}};
  if (options.config.empty())
    return Fail("say whom to ask", "give a node's URL, or --config with its file or a fleet file");
  if (std::error_code error; is_directory(Path(options.config), error))
    return Fail(options.config + " is a directory", "name one file in it, or list its nodes in a fleet file");
  TomlFile file = TRY(TomlFile::Load(options.config));
  if (!IsHubFile(file) && IsFleetFile(file)) return ReadFleetOrSite(file, options.config);
  const Endpoint address = file.Address("status_listen");
  TRY(WithHint(file.FirstProblem(), "a node has a status only if that is set"));
  const Result<Keys> keys = LoadKeys(file.FilePath("key_file"));
  if (!keys) return Fleet{.members = {{.address = address}}};
  return Fleet{.members = {{keys->verifier.historian(), RoleName(keys->role), address}}, .of_one_node = true};
}

int ExitCode(const Json& status) {
  const std::string_view state = kFleetStates[RankOf(status)];
  return state == "live" ? 0 : state == "degraded" ? 3 : state == "unreachable" ? 5 : 4;
}

// Returns the exit code.
Result<int> ShowStatus(const Options& options) {
  if (options.fields) {
    fmt::print("{}", StatusReference());
    return 0;
  }
  Fleet fleet = TRY(WhomToAsk(options));
  const bool one_address = fleet.of_one_node || fleet.members.front().historian.empty();
  if (!options.historian.empty()) {
    std::erase_if(fleet.members, [&](const Fleet::Member& m) { return m.historian != options.historian; });
    std::erase_if(fleet.balancers, [&](const auto& entry) { return entry.first != options.historian; });
    if (fleet.members.empty())
      return Fail(fmt::format("{} lists no historian \"{}\"", options.config, options.historian));
  }
  std::vector<Report> reports(ListReporters(fleet).size());
  PollReports(fleet, FromSeconds(options.timeout), std::nullopt,
              [&](size_t index, Json report) { reports[index] = std::make_shared<Json>(std::move(report)); });
  const Json whole = FleetSnapshot(reports).ToJson();
  const Json& shown = one_address ? *reports.front() : whole;
  const bool is_fleet = TextAt(shown, "role") == "fleet";  // As it is, too, at the page's address.
  if (options.json) {
    fmt::print("{}", Dump(shown, 2));
  } else {
    fmt::print("{}", is_fleet ? FleetTable(shown) : NodeTable(shown));
    if (!options.historian.empty()) {
      for (const Report& report : reports) fmt::print("\n{}", NodeTable(*report));
    }
  }
  return ExitCode(whole);
}

}  // namespace

Action DeclareStatus(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  auto* config =
      app.add_option("-c,--config", options->config, "A node's TOML file, a site file or a fleet file")
          ->type_name("FILE");
  app.add_option("url", options->url, "Or the address of a node's status, or of the fleet page")
      ->type_name("URL")
      ->excludes(config);
  app.add_option("--historian", options->historian, "Show each node of this one")
      ->type_name("NAME")
      ->needs(config);
  app.add_flag("--json", options->json, "Print every field, as JSON");
  app.add_flag("--fields", options->fields, "Describe every field and its metric, and ask no node");
  app.add_option("--timeout", options->timeout, "Seconds to wait for the nodes, all at once")
      ->check(CLI::Range(0.01, 600.0))
      ->capture_default_str();
  app.footer(
      "Exit codes: 0 live, 3 live with a problem, 4 not live, 5 unreachable. A fleet has its worst "
      "historian's.");
  return [options]() -> Result<> {
    if (const int code = TRY(ShowStatus(*options))) throw CLI::RuntimeError(code);
    return {};
  };
}

}  // namespace pgdiode
