#include "site/site_service.h"

#include <systemd/sd-daemon.h>

#include "base/signals.h"
#include "base/sweep.h"
#include "hub/node/hub_node.h"
#include "hub/node/removals.h"
#include "ops/node/control.h"
#include "ops/node/data_dir.h"
#include "ops/node/node.h"
#include "site/acting_as.h"
#include "site/applied_record.h"
#include "site/balancer_addresses.h"
#include "site/children.h"
#include "site/confirmation.h"
#include "site/serial.h"
#include "site/trouble_file.h"

namespace pgdiode {
namespace {

constexpr const char* kLastRun = "last-run.toml";  // A later file that has run. Its people count.
constexpr const char* kCandidate = "candidate.toml";
constexpr const char* kRefused = "refused.toml";  // What `site apply` was last refused here.
constexpr const char* kOwner = "a site's service";
constexpr const char* kForceCommand = "force-reload";
constexpr const char* kRemovalsCommand = "take-removals";
constexpr Duration kRetry = 2s;
constexpr Duration kServicePatience = 5 * kReloadPatience;  // A start, and then a reload, may both go back.
constexpr std::string_view kTryCommand = "try ";            // The machine's name follows.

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

std::optional<std::string> TextOf(const Path& file) {
  Result<std::string> text = RealDisk().ReadFile(file);
  return text ? std::optional(std::move(*text)) : std::nullopt;
}

// `in_force`, less whom the refused file `text` removes.
Result<std::string> LessRemovals(const SiteOptions& options, const std::string& in_force,
                                 const std::string& text) {
  if (std::max<int64_t>(SerialOf(text), 1) < AppliedRecord::Load(options).serial)
    return Fail("it has an old serial");
  const std::string last_good = TRY(RealDisk().ReadFile(options.state_dir / kLastGood));
  TRY(CheckTellsOfRemovals(text, last_good, PeoplesFile::kOfSite));
  return WithRemovals(in_force, text, PeoplesFile::kOfSite);
}

// Has LastGoodPlan() shut out whom the refused file removes. Returns whether that is anybody new.
Result<bool> NoteRemovals(const SiteOptions& options, const std::string& text) {
  const std::optional<std::string> last_good = TextOf(options.state_dir / kLastGood);
  if (!last_good) return false;
  const std::string in_force = TextOf(options.state_dir / kLastRun).value_or(*last_good);
  const Result<std::string> fewer = LessRemovals(options, in_force, text);
  if (!fewer || *fewer == in_force) return false;
  TRY(SitePlan::Parse(*last_good, options.file, *fewer));
  TRY(WriteConfigFile(options.state_dir / kLastRun, *fewer));
  return true;
}

// A hub's reload refuses a new SQL file or person's setting that fails, but its start leaves that out.
Result<> CheckRestartedHub(const SitePrograms& before, const SitePrograms& after) {
  const std::string& hub = Kinds().hub.name;
  if (!before.contains(hub) || !after.contains(hub) || before.at(hub).fixed == after.at(hub).fixed) return {};
  return WithHint(SendCommand(*after.at(hub).data_dirs.begin(), kCheckSqlCommand, kReloadPatience),
                  "the hub has restarted, and the rest of the change is in force");
}

class MachineService {
 public:
  MachineService(SiteOptions options, const Path& pgdiode, TroubleFile trouble)
      : options_(std::move(options)), children_(pgdiode), trouble_(std::move(trouble)) {}

  // The file may have been copied here while the service was stopped, so it counts unless it was refused.
  Result<> Start() {
    TRY(children_.Inherit(Now()));
    const std::optional<std::string> last_good = TextOf(options_.state_dir / kLastGood);
    const std::optional<std::string> text = TextOf(options_.file);
    if (last_good && text && (IsInForce(*text) || text == TextOf(options_.state_dir / kRefused))) {
      ShowWhetherBehind(TextOf(options_.state_dir / kLastRun).has_value() && !IsInForce(*text));
      return RunLastGood();
    }
    Result<> loaded = Reload();
    if (started_) return {};
    if (!last_good) return loaded;
    return RunLastGood();
  }

  Result<> Reload(bool force = false) {
    const Result<std::string> text = RealDisk().ReadFile(options_.file, TomlFile::kMaxBytes);
    const Result<SitePlan> plan = text ? SitePlan::Parse(*text, options_.file) : Fail(text.error());
    // It stays set unless the file's programs get to run.
    untaken_ = text ? std::optional(*text) : std::nullopt;
    Result<> outcome = plan ? TakeUp(*plan, force) : Fail(plan.error());
    const bool behind = !plan || !IsInForce(plan->text);
    if (!outcome && outcome.error().Text() != last_failure_)
      spdlog::error("{}{}", outcome.error().Text(), behind ? ". The last good site file stays in force" : "");
    last_failure_ = outcome ? "" : outcome.error().Text();
    ShowWhetherBehind(behind);
    if (untaken_ && NoteRemovals(options_, *untaken_).value_or(false)) removals_owed_ = true;
    if (removals_owed_ && started_) std::ignore = RunRemovals();
    retry_at_ = Now() + kRetry;
    return outcome;
  }

  Result<> RunRemovals() {
    ShowWhetherBehind(true);
    const SitePlan plan = TRY(LastGoodPlan(options_));
    TRY(Run(plan));
    const auto unconfirmed = TRY(ConfirmPrograms(TRY(Programs(plan)), children_));
    for (const auto& [name, why, said] : unconfirmed) {
      if (name == Kinds().hub.name) return Fail(said);
    }
    return {};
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

  void Tend() {
    children_.Tend(Now());
    if (!untaken_ || Now() < retry_at_) return;
    // A later edit may be unfinished, so it waits for its own reload.
    if (TextOf(options_.file) == untaken_) std::ignore = Reload();
    retry_at_ = Now() + kRetry;
  }

 private:
  bool IsInForce(const std::string& text) const {
    return TextOf(options_.state_dir / kLastGood) == text &&
           TextOf(options_.state_dir / kLastRun).value_or(text) == text;
  }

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

  Result<> TakeUp(const SitePlan& plan, bool force) {
    TRY(TryPlan(plan, TRY(ThisMachine(plan, options_.machine))));
    TRY(AppliedRecord::Change(options_, [&](AppliedRecord& record) -> Result<> {
      if (!force) TRY(record.Check(plan));
      record.Note(plan);
      return {};
    }));
    const Result<SitePlan> last_good = LastGoodPlan(options_);
    const SitePrograms before = last_good ? Programs(*last_good).value_or(SitePrograms()) : SitePrograms();
    const SitePrograms programs = TRY(Programs(plan));
    if (!last_good) TRY(NoteApplied(options_, plan.text));  // There is none to go back to.
    if (!IsInForce(plan.text)) TRY(WriteConfigFile(options_.state_dir / kLastRun, plan.text));
    TRY(Run(plan));
    untaken_.reset();
    Error error;
    bool go_back = false;
    for (const auto& [name, why, said] : TRY(ConfirmPrograms(programs, children_))) {
      error.message += fmt::format("{}{}: {}", error.message.empty() ? "" : "; ", name, said.message);
      if (error.hint.empty()) error.hint = said.hint;
      // The trouble of a program that is new, or whose files are the same, holds up no change to another.
      if (why == Unconfirmed::kOther || !before.contains(name) ||
          before.at(name).files == programs.at(name).files)
        continue;
      // A hub that refuses still shuts out whom the file removes, and holds up no other program.
      go_back |= why == Unconfirmed::kCannotStart || name != Kinds().hub.name;
    }
    if (go_back) {
      TRY(GoBackFrom(plan));
      error.message += ". This machine has gone back to its last good file";
      if (before.contains(Kinds().hub.name)) error.message += ", with the new one's people and mappings";
    } else {
      TRY(NoteApplied(options_, plan.text));
    }
    if (!error.message.empty()) return Fail(error);
    return CheckRestartedHub(before, programs);
  }

  Result<> GoBackFrom(const SitePlan& failed) {
    const SitePlan fallback = TRY(LastGoodPlan(options_));
    TRY(Run(fallback));
    TRY(ConfirmPrograms(TRY(Programs(fallback)), children_));
    return AppliedRecord::Change(options_, [&](AppliedRecord& record) -> Result<> {
      record.ForgetAdditions(failed, TRY(SitePlan::Parse(fallback.text, options_.file)));
      return {};
    });
  }

  // Its services are not tried, so that one which has lost a key or a program keeps no other from starting.
  Result<> RunLastGood() { return Run(TRY(LastGoodPlan(options_))); }

  Result<SitePrograms> Programs(const SitePlan& plan) const {
    return ProgramsOf(plan, TRY(ThisMachine(plan, options_.machine)), options_.state_dir);
  }

  Result<> Run(const SitePlan& plan) {
    const std::string machine = TRY(ThisMachine(plan, options_.machine));
    const SitePrograms programs = ProgramsOf(plan, machine, options_.state_dir);
    TRY(WriteFiles(programs));
    addresses_.Follow(plan, machine, options_.state_dir);
    children_.Want(programs, Now());
    removals_owed_ = false;
    if (!std::exchange(started_, true)) sd_notify(0, "READY=1");
    for (const Listener& listener : ListenersOf(plan, machine)) own_ports_.insert(listener.address.port);
    spdlog::info("machine {} runs {} programs of the site", machine, programs.size());
    return {};
  }

  Result<> WriteFiles(const SitePrograms& programs) const {
    Disk& disk = RealDisk();
    const Path& top = options_.state_dir;
    const std::set<Path> wanted = TRY(WriteProgramFiles(programs, top, {}));
    const std::regex program_file(R"(.+\.(toml|cfg|lua)(\.draft(\.new)?)?)");
    for (const ServiceKind* kind : Kinds().All())
      TRY(Sweep(disk, top / kind->name, program_file,
                [&](const Path& file) { return wanted.contains(file); }));
    return {};
  }

  // A status has no login, so it does not quote the file.
  void ShowWhetherBehind(bool behind) const {
    const Result<> shown = trouble_.Show(
        behind ? "this machine has not taken it up. Hint: `systemctl reload pgdiode-site` tries "
                 "again, and the service's log says what is wrong"
               : "");
    if (!shown) spdlog::error("{}", shown.error().Text());
  }

  const SiteOptions options_;
  BalancerAddresses addresses_;
  Children children_;
  const TroubleFile trouble_;
  bool started_ = false;
  // The file, if it failed before its programs ran. An address may be late, or a disk full.
  std::optional<std::string> untaken_;
  std::string last_failure_;
  bool removals_owed_ = false;  // They are noted, but the hub's file lacks them.
  Instant retry_at_;
  std::set<uint16_t> own_ports_;  // Also those of earlier plans, whose programs may not have stopped yet.
};

}  // namespace

Result<> MakeStateDir(const SiteOptions& options) {
  const Path directory = absolute(options.state_dir);
  if (RealDisk().Exists(directory / ControlSocket::kDirectory)) return {};
  Path nearest = directory;
  while (nearest.has_relative_path() && !RealDisk().Exists(nearest)) nearest = nearest.parent_path();
  const ActingAs owner = ActingAs::OwnerOf(nearest);
  TRY(WithHint(ClaimDataDir(directory, kOwner), "run this as root, or give it a --state-dir"));
  if (chmod(directory.c_str(), 0700) != 0) return FailErrno("cannot protect " + directory.string());
  return {};
}

Result<SitePlan> LastGoodPlan(const SiteOptions& options) {
  const std::string text = TRY(RealDisk().ReadFile(options.state_dir / kLastGood));
  return SitePlan::Parse(text, options.file, TextOf(options.state_dir / kLastRun).value_or(text));
}

Result<> NoteApplied(const SiteOptions& options, const std::string& text) {
  const ActingAs owner = ActingAs::OwnerOf(options.state_dir);
  TRY(WriteConfigFile(options.state_dir / kLastGood, text));
  TRY(RealDisk().Remove(options.state_dir / kLastRun));
  TRY(RealDisk().Remove(options.state_dir / kRefused));
  return RealDisk().SyncDirectory(options.state_dir);
}

Result<> NoteRefused(const SiteOptions& options, const std::string& text) {
  if (!RealDisk().Exists(options.state_dir / kLastGood)) return {};
  const ActingAs owner = ActingAs::OwnerOf(options.state_dir);
  return RealDisk().ReplaceFile(options.state_dir / kRefused, text);
}

bool RemovesSomebody(const SiteOptions& options, const std::string& text) {
  const ActingAs owner = ActingAs::OwnerOf(options.state_dir);
  const std::optional<std::string> last_good = TextOf(options.state_dir / kLastGood);
  return !last_good || LessRemovals(options, *last_good, text).value_or(*last_good) != *last_good;
}

Result<> TakeRemovals(const SiteOptions& options, const std::string& text) {
  const std::optional<std::string> own = TextOf(options.file);
  {
    const ActingAs owner = ActingAs::OwnerOf(options.state_dir);
    if (!TRY(NoteRemovals(options, text))) return {};
  }
  // A start must not bring them back by the file that is in place.
  if (own && (own == text || own == TextOf(options.state_dir / kLastGood))) TRY(NoteRefused(options, *own));
  if (DataDirInUse(options.state_dir))
    TRY(SendCommand(options.state_dir, kRemovalsCommand, kServicePatience));
  return {};
}

Result<> ReloadSite(const SiteOptions& options) {
  return SendCommand(options.state_dir, options.force ? kForceCommand : kReloadCommand, kServicePatience);
}

Result<> TryInService(const SiteOptions& options, const SitePlan& plan, const std::string& machine) {
  TRY(WriteConfigFile(options.state_dir / kCandidate, plan.text));
  Result<> tried = SendCommand(options.state_dir, std::string(kTryCommand) + machine, kServicePatience);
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
  const Fd lock = TRY(ClaimDataDir(options.state_dir, kOwner));
  ControlSocket control(options.state_dir);
  MachineService service({options.file, absolute(options.state_dir), options.machine}, pgdiode,
                         TRY(TroubleFile::Open()));
  TRY(service.Start());
  bool restart = false;
  const auto act = [&](const std::string& command) -> Result<> {
    if (command.starts_with(kTryCommand)) return service.Try(command.substr(kTryCommand.size()));
    if (command == kRemovalsCommand) return service.RunRemovals();
    if (command == kRestartCommand) {
      restart = true;
      return {};
    }
    if (command != kReloadCommand && command != kForceCommand)
      return Fail("this is a site's service, and not a node");
    return service.Reload(command == kForceCommand);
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
