#include <iostream>

#include "cli/commands.h"
#include "ops/commission/check.h"
#include "site/acting_as.h"
#include "site/delivery.h"
#include "site/enrolment.h"
#include "site/machine_plan.h"
#include "site/peoples_settings.h"
#include "site/subprocess.h"

namespace pgdiode {
namespace {

// Only a machine of the site has receivers to ask, and only with their keys.
Result<> CheckRoomOfThisMachine(const SitePlan& plan) {
  SitePrograms programs = ProgramsOf(plan, FindThisMachine(plan, "").value_or(""), {});
  std::vector<ReceiverConfig> receivers;
  for (const auto& [path, text] : programs["receivers"].files) {
    const Fd file = TRY(MemoryFile(text));
    if (auto config = LoadReceiverConfig(PathOf(file))) receivers.push_back(std::move(*config));
  }
  return CheckReceiversRoom(receivers);
}

Result<> Check(const SiteOptions& options) {
  const SitePlan plan = TRY(SitePlan::Load(options.file));
  TRY(CheckPeoplesSettings(plan));
  TRY(CheckRoomOfThisMachine(plan));
  fmt::print("{} is sound. Machines: {}. Historians: {}. Services: {}.\n", plan.path.string(),
             plan.machines.size(), plan.historians.size(), plan.Services().size());
  return {};
}

Result<> Show(const SiteOptions& options) {
  const SitePlan plan = TRY(SitePlan::Load(options.file));
  for (const SiteHistorian& historian : plan.historians) fmt::print("{}", historian.ReaderAddresses());
  for (const SiteService& service : plan.shared)
    fmt::print("{:<32}  {}\n", service.kind->name, service.Reached(service.kind->ports.front().first).Text());
  return {};
}

Result<> Apply(const SiteOptions& options) {
  const Fd lock = TRY(LockDirectoryOf(options.file));
  return ApplySiteFile(options);
}

Result<> Render(const SiteOptions& options, const Path& out) {
  const SitePlan plan = TRY(SitePlan::Load(options.file));
  const std::string machine = TRY(ThisMachine(plan, options.machine));
  for (const Path& path : TRY(WriteProgramFiles(ProgramsOf(plan, machine, absolute(out)), out,
                                                geteuid() == 0 ? plan.key_dir : out)))
    fmt::print("{}\n", path.string());
  return {};
}

Result<> Accept(const SiteOptions& options) {
  std::string input(Delivery::kMaxBytes, '\0');
  input.resize(std::cin.read(input.data(), std::ssize(input)).gcount());
  const Result<> accepted = AcceptDelivery(TRY(Delivery::Decode(input)), options);
  if (accepted) return {};
  fmt::print(stderr, "ERROR: {}\n", accepted.error().Text());
  throw CLI::RuntimeError(Delivery::kRefusedStatus);
}

}  // namespace

Action DeclareSite(CLI::App& app) {
  app.require_subcommand(1);
  const auto options = std::make_shared<SiteOptions>();
  const auto add = [&](const char* name, const char* help) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("-c,--config", options->file, "The site file")
        ->type_name("FILE")
        ->capture_default_str();
    return command;
  };
  const CLI::App* check = add("check", "Look for mistakes in the site file, and change nothing");
  const CLI::App* show = add("show", "List the addresses that readers connect to");
  CLI::App* apply = add("apply", "Try the site file on every machine, and then put it and the keys in force");
  CLI::App* enrol = add("add", "Add a substation from the file that `pgdiode prepare` wrote, and apply that");
  CLI::App* run = add("run", "Run this machine's part of the site, as the service pgdiode-site does");
  CLI::App* reload =
      app.add_subcommand("reload", "Have this machine's service alone read its site file again");
  CLI::App* restart = app.add_subcommand(
      "restart", "Restart this machine's part of the site as an upgrade does, each mirror in its turn");
  CLI::App* render = add("render", "Write one machine's configuration files, HAProxy's among them");
  CLI::App* accept = add("accept", "Take a site file and keys from `pgdiode site apply`, which runs this");
  for (CLI::App* command : {apply, enrol, run, render}) {
    command
        ->add_option("--machine", options->machine,
                     "Which machine this is. By default, its name or address tells")
        ->type_name("NAME");
  }
  for (CLI::App* command : {apply, enrol, run, reload, restart, accept}) {
    command->add_option("--state-dir", options->state_dir, "The service's own directory")
        ->type_name("DIR")
        ->capture_default_str();
  }
  for (CLI::App* command : {apply, reload})
    command->add_flag("--force", options->force, "Take the file even if it undoes an earlier change");
  const auto* enrolment = enrol->add_option("enrolment", "The file that was carried from the plant")
                              ->required()
                              ->type_name("FILE");
  const auto* out =
      render->add_option("--out", "The directory to write them to")->required()->type_name("DIR");
  return [=]() -> Result<> {
    if (*check) return Check(*options);
    if (*show) return Show(*options);
    if (*apply) return Apply(*options);
    if (*enrol) return AddHistorian(Value(enrolment), *options);
    if (*run) return RunSite(*options);
    if (*reload) return ReloadSite(*options);
    if (*restart) return RestartSite(*options);
    if (*render) return Render(*options, Value(out));
    return Accept(*options);
  };
}

}  // namespace pgdiode
