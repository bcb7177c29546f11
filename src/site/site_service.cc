#include "site/site_service.h"

#include <systemd/sd-daemon.h>

#include "base/signals.h"
#include "ops/node/control.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"
#include "site/acting_as.h"
#include "site/children.h"

namespace pgdiode {
namespace {

constexpr const char* kLastGood = "site.toml";
constexpr const char* kCandidate = "candidate.toml";
constexpr std::string_view kTryCommand = "try ";  // The machine's name follows.

struct Listener {
  Endpoint address;
  std::string place;  // The start of an error about it.
};

std::vector<Listener> ListenersOf(const SitePlan& plan, const std::string& machine) {
  std::vector<Listener> listeners;
  for (const SiteService* service : plan.Services()) {
    if (service->machine->name != machine) continue;
    for (const auto& port : service->kind->ports) {
      if (const auto address = service->values.OptionalAddress(port.first))
        listeners.push_back(
            {*address, fmt::format("{}: for {}, ", service->Where(port.first), service->Title())});
    }
  }
  return listeners;
}

class MachineService {
 public:
  MachineService(SiteOptions options, const Path& pgdiode)
      : options_(std::move(options)), children_(pgdiode) {}

  Result<> Start() {
    TRY(children_.Inherit(Now()));
    Result<> loaded = Reload();
    const auto last_good = RealDisk().ReadFile(options_.state_dir / kLastGood);
    if (loaded || !last_good) return loaded;
    spdlog::error("{}. The last good site file stays in force", loaded.error().Text());
    // Its services are not tried, so that one which has lost a key or a program keeps no other from starting.
    const SitePlan plan = TRY(SitePlan::Parse(*last_good, options_.file));
    return Adopt(plan, TRY(ThisMachine(plan, options_.machine)));
  }

  Result<> Reload() {
    const SitePlan plan = TRY(SitePlan::Load(options_.file));
    const std::string machine = TRY(ThisMachine(plan, options_.machine));
    TRY(TryPlan(plan, machine));
    return Adopt(plan, machine);
  }

  Result<> Try(const std::string& meant) const {
    const std::string text = TRY(RealDisk().ReadFile(options_.state_dir / kCandidate));
    const SitePlan plan = TRY(SitePlan::Parse(text, options_.file));
    if (const std::string machine = TRY(ThisMachine(plan, options_.machine)); machine != meant) {
      return Fail(fmt::format("what was meant for machine {} has reached {}", meant, machine),
                  "correct its address or remote_shell");
    }
    return TryPlan(plan, meant);
  }

  // Returns only if it fails.
  Result<> RunAgain() const {
    return children_.HandOver({"site", "run", "--config", options_.file, "--state-dir", options_.state_dir,
                               "--machine", options_.machine});
  }

  void Tend() { children_.Tend(Now()); }

 private:
  Result<> TryPlan(const SitePlan& plan, const std::string& machine) const {
    TRY(TryServices(plan, machine, options_.state_dir));
    if (!started_) return {};  // One port that is taken must not keep all programs from starting.
    for (const Listener& listener : ListenersOf(plan, machine)) {
      if (own_ports_.contains(listener.address.port)) continue;
      if (const Result<Fd> socket = Listen(listener.address); !socket)
        return Fail(listener.place + socket.error().message, socket.error().hint);
    }
    return {};
  }

  Result<> Adopt(const SitePlan& plan, const std::string& machine) {
    const SitePrograms programs = ProgramsOf(plan, machine, options_.state_dir);
    TRY(WriteFiles(programs));
    TRY(WriteConfigFile(options_.state_dir / kLastGood, plan.text));
    children_.Want(programs, Now());
    started_ = true;
    for (const Listener& listener : ListenersOf(plan, machine)) own_ports_.insert(listener.address.port);
    spdlog::info("machine {} runs {} programs of the site", machine, programs.size());
    return {};
  }

  Result<> WriteFiles(const SitePrograms& programs) const {
    Disk& disk = RealDisk();
    const Path& top = options_.state_dir;
    const std::set<Path> wanted = TRY(WriteProgramFiles(programs, top));
    for (const ServiceKind* kind : Kinds().All()) {
      for (const std::string& name : disk.List(top / kind->name).value_or(std::vector<std::string>())) {
        if (!wanted.contains(top / kind->name / name)) TRY(disk.Remove(top / kind->name / name));
      }
    }
    return {};
  }

  const SiteOptions options_;
  Children children_;
  bool started_ = false;
  std::set<uint16_t> own_ports_;  // Also those of earlier plans, whose programs may not have stopped yet.
};

}  // namespace

Result<> ReloadSite(const SiteOptions& options) {
  return SendCommand(options.state_dir, kReloadCommand, kReloadPatience);
}

Result<> TryInService(const SiteOptions& options, const SitePlan& plan, const std::string& machine) {
  TRY(WriteConfigFile(options.state_dir / kCandidate, plan.text));
  Result<> tried = SendCommand(options.state_dir, std::string(kTryCommand) + machine, kReloadPatience);
  std::ignore = RealDisk().Remove(options.state_dir / kCandidate);
  return tried;
}

Result<> RestartSite(const SiteOptions& options) {
  TRY(SendCommand(options.state_dir, kRestartCommand, kReloadPatience));
  for (const ServiceKind* kind : {&Kinds().mirror, &Kinds().audit_mirror}) {
    for (const Path& path : ListConfigFiles({options.state_dir / kind->name}).value_or(std::vector<Path>())) {
      Result<TomlFile> file = TomlFile::Load(path);
      if (file && DataDirInUse(file->FilePath("data_dir")))
        TRY(SendCommand(file->FilePath("data_dir"), kRestartCommand));
    }
  }
  return {};
}

Result<> RunSite(const SiteOptions& options) {
  if (geteuid() == 0) return Fail("the site's programs do not run as root", "run this as the user pgdiode");
  const sigset_t signals = BlockEndingSignalsAndHangup();
  // Children are started by this path, so after an upgrade they run the new program.
  std::error_code error;
  const Path pgdiode = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return Fail("cannot find this program's path: " + error.message());
  const Fd lock = TRY(ClaimDataDir(options.state_dir, "a site's service"));
  ControlSocket control(options.state_dir);
  MachineService service({options.file, absolute(options.state_dir), options.machine}, pgdiode);
  TRY(service.Start());
  sd_notify(0, "READY=1");
  bool restart = false;
  const auto act = [&](const std::string& command) -> Result<> {
    if (command.starts_with(kTryCommand)) return service.Try(command.substr(kTryCommand.size()));
    if (command == kRestartCommand) {
      restart = true;
      return {};
    }
    if (command != kReloadCommand) return Fail("this is a site's service, and not a node");
    Result<> reloaded = service.Reload();
    if (!reloaded) spdlog::error("{}. The last good site file stays in force", reloaded.error().Text());
    return reloaded;
  };
  for (int signal = 0; signal != SIGINT && signal != SIGTERM; signal = WaitForSignal(signals, 100ms)) {
    if (signal == SIGHUP) std::ignore = act(kReloadCommand);
    control.Serve(act);
    if (restart) return service.RunAgain();
    service.Tend();
  }
  spdlog::info("stopping");
  return {};
}

}  // namespace pgdiode
