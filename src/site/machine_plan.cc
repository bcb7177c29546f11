#include "site/machine_plan.h"

#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "base/owned.h"
#include "base/text/quote.h"
#include "hub/node/hub_config.h"
#include "mirror/node/mirror_launch.h"
#include "ops/node/trial.h"
#include "site/acting_as.h"
#include "site/balancer.h"
#include "site/subprocess.h"
#include "standby/process/programs.h"
#include "standby/process/root_mounts.h"

namespace pgdiode {
namespace {

Path FileOf(const SiteService& service) {
  const std::string& stem = service.historian.empty() ? service.kind->name : service.historian;
  return Path(service.kind->name) / (stem + (service.kind == &Kinds().balancer ? ".cfg" : ".toml"));
}

std::string NodeFile(const SiteService& service) {
  std::string text;
  for (const ConfigLine& line : service.Lines()) text += line.text + "\n";
  return text;
}

// Notes where the program of a service can be found.
void Locate(const SiteService& service, SiteProgram& program) {
  if (!service.kind->key_role.empty()) program.data_dirs.insert(service.values.File("data_dir"));
  for (const auto& port : service.kind->ports) {
    if (const auto address = service.values.OptionalAddress(port.first))
      program.listeners.insert(address->Text());
  }
}

std::string WithoutPlace(const std::string& message, const Path& file) {
  return message.starts_with(file.string()) ? message.substr(message.find(": ") + 2) : message;
}

// Turns "`file`, line N" at the start of an error into the place in the site file that gave that line.
Error Relocated(Error error, const Path& file, const SiteService& service) {
  const std::string prefix = file.string() + ", line ";
  size_t line = 0;
  if (error.message.starts_with(prefix))
    std::from_chars(error.message.data() + prefix.size(), error.message.data() + error.message.size(), line);
  error.message = WithoutPlace(error.message, file);
  const std::vector<ConfigLine> lines = service.Lines();
  const std::string& where = line > 0 && line <= lines.size() ? lines[line - 1].where : service.placed_at;
  error.message = fmt::format("{}: for {}, {}", where, service.Title(), error.message);
  return error;
}

Result<> LoadNode(const SiteService& service, const Path& file) {
  if (service.kind == &Kinds().hub) {
    TRY(LoadHubConfig(file));
    for (const std::string& name : service.key_files)
      TRY(KeyFile::Read(service.values.File("key_dir") / name));
    return {};
  }
  const Launch launch =
      service.kind == &Kinds().receiver ? Launch{TRY(LoadReceiverConfig(file))} : TRY(LoadMirror(file));
  const Keys& keys = launch.config.keys;
  if (keys.verifier.historian() == service.historian) return TryLaunch(launch);
  return Fail(fmt::format("{} holds the keys of \"{}\"", keys.file.string(), keys.verifier.historian()),
              "name each historian as its plant does");
}

Result<> TryProgram(const Path& program) {
  if (eaccess(program.c_str(), X_OK) == 0) return {};
  return FailErrno("cannot run " + program.string(), "install it on that machine, or correct the path");
}

Result<> TryRoot(const ConfigValues& values) {
  const RootDirectory root(values.File("postgres.root"));
  TRY(RootMounts::Plan(root, {}));
  // A process that only acts as another user cannot set up a user namespace.
  return getuid() == geteuid() ? CheckBinDir(values.File("postgres.bin_dir"), root) : Result<>();
}

// Whether this machine has the address, directory or program that a setting names.
Result<> TrySetting(const SiteService& service, const std::string& key) {
  const ConfigValues& values = service.values;
  if (std::ranges::any_of(service.kind->ports, [&](const auto& port) { return port.first == key; }))
    return TryAddress(values.Address(key));
  // Either of two fibres may be absent.
  if (key == "link.listen" && !values.Has("link2.listen")) return TryAddress(values.Address(key));
  if (IsServiceDirectory(key) && !values.Text(key).empty()) return TryDirectory(values.File(key));
  if (key == "postgres.root") return TryRoot(values);
  if (key == "postgres.bin_dir" && !values.Text(key).empty() && !values.given().contains("postgres.root"))
    return TryProgram(values.File(key) / "postgres");
  return {};
}

Result<> TryService(const SiteService& service, const std::string& text) {
  const auto placed = [&](const std::string& key, Result<> tried) {
    if (!tried)
      tried.error().message.insert(0, fmt::format("{}: for {}, ", service.Where(key), service.Title()));
    return tried;
  };
  if (service.kind == &Kinds().balancer) TRY(placed("program", TryProgram(service.values.Text("program"))));
  for (const auto& setting : service.values.given())
    TRY(placed(setting.first, TrySetting(service, setting.first)));
  if (service.kind->key_role.empty()) return {};
  const Fd memory = TRY(MemoryFile(text));
  const Path file = PathOf(memory);
  if (const Result<> loaded = LoadNode(service, file); !loaded)
    return Fail(Relocated(loaded.error(), file, service));
  return {};
}

// A hub shuts people out even if it cannot read a password, a key or an SQL file. So such a fault holds up no
// reload, if the file in force has the very same.
bool HubHadTheFault(const SiteService& hub, const Path& in_force, const std::string& text) {
  const Result<Fd> memory = MemoryFile(text);
  if (!memory) return false;
  const Result<HubConfig> before = LoadHubSettings(in_force);
  const Result<HubConfig> after = LoadHubSettings(PathOf(*memory));
  if (!before || !after || !CheckReloadable(*before, *after)) return false;
  const auto fault = [&](const Path& file) {
    const Result<> loaded = LoadNode(hub, file);
    return loaded ? "" : WithoutPlace(loaded.error().message, file);
  };
  return !fault(in_force).empty() && fault(in_force) == fault(PathOf(*memory));
}

std::string NumericHost(const sockaddr* address) {
  std::array<char, NI_MAXHOST> host{};
  if (address == nullptr || (address->sa_family != AF_INET && address->sa_family != AF_INET6)) return "";
  const socklen_t size = address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

Result<std::set<std::string>> OwnAddresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return FailErrno("cannot list this machine's addresses");
  const Owned<ifaddrs, freeifaddrs> owned(first);
  std::set<std::string> addresses;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next)
    addresses.insert(NumericHost(each->ifa_addr));
  return addresses;
}

}  // namespace

SitePrograms ProgramsOf(const SitePlan& plan, const std::string& machine, const Path& state_dir) {
  SitePrograms programs;
  const auto pgdiode = [&](const char* command, const Path& config) {
    return std::vector<std::string>{SiteProgram::kPgdiode, command, "--config", state_dir / config};
  };
  for (const SiteHistorian& historian : plan.historians) {
    for (const SiteService& service : historian.services) {
      if (service.machine->name != machine) continue;
      const Path file = FileOf(service);
      const std::string name = service.kind->name + " " + historian.name;
      if (service.kind == &Kinds().receiver) {
        // Historians on one fibre share a socket, and so a process.
        programs["receivers"].command = pgdiode("receive", file.parent_path());
        programs["receivers"].niceness = -15;  // One that waits behind readers' queries loses packets.
        programs["receivers"].files[file] = NodeFile(service);
        Locate(service, programs["receivers"]);
      } else if (service.kind == &Kinds().balancer) {
        Balancer balancer = Balancer::Of(historian, service, state_dir);
        const std::string config = fmt::format("{}\n{}", kWrittenFileHeading, balancer.config);
        programs[name] = {
            {service.values.Text("program"), "-db", "-f", state_dir / file}, {{file, config}}, config};
        programs[name].files.merge(balancer.scripts);
        Locate(service, programs[name]);
      } else {
        programs[name] = {pgdiode("mirror", file), {{file, NodeFile(service)}}};
        Locate(service, programs[name]);
      }
    }
  }
  for (const SiteService& service : plan.shared) {
    if (service.machine->name != machine) continue;
    const Path file = FileOf(service);
    if (service.kind == &Kinds().hub) {
      ConfigValues at_start = service.values;
      for (const char* key : {"may_lack", "retired_historians"}) at_start.Unset(key);  // A reload does these.
      programs["hub"] = {pgdiode("hub", file), {{file, NodeFile(service)}}, at_start.Toml()};
      programs["hub"].has_people = plan.has_people;
      Locate(service, programs["hub"]);
    } else if (!plan.ToFleet().members.empty()) {
      programs["fleet"] = {pgdiode("fleet", file), {{file, plan.text}}};
      programs["fleet"].command.push_back("--listen=" + service.values.Text("listen"));
      programs["fleet"].reloads = true;
      programs["fleet"].has_people = plan.has_people;
      Locate(service, programs["fleet"]);
    }
  }
  return programs;
}

Result<std::set<Path>> WriteProgramFiles(const SitePrograms& programs, const Path& state_dir,
                                         const Path& private_like) {
  std::set<Path> paths;
  for (const auto& program : programs) {
    for (const auto& file : program.second.files) {
      const Path path = state_dir / file.first;
      if (!paths.insert(path).second) continue;
      TRY(RealDisk().MakeDirectories(path.parent_path()));
      TRY(WriteConfigFile(path, file.second, program.second.has_people ? private_like : Path()));
    }
  }
  return paths;
}

std::set<std::string> KeyFilesOf(const SitePlan& plan, const std::string& machine) {
  std::set<std::string> names;
  for (const SiteService* service : plan.Services()) {
    if (service->machine->name == machine) names.insert(service->key_files.begin(), service->key_files.end());
  }
  return names;
}

Result<> TryServices(const SitePlan& plan, const std::string& machine, const Path& state_dir) {
  std::map<Path, std::string> files;
  for (auto& program : ProgramsOf(plan, machine, state_dir)) files.merge(program.second.files);
  for (const SiteService* service : plan.Services()) {
    if (service->machine->name != machine) continue;
    const Path file = FileOf(*service);
    if (RealDisk().ReadFile(state_dir / file).value_or("") == files[file]) continue;
    if (service->kind == &Kinds().balancer) TRY(CheckBalancersReach(plan, *service));
    if (service->kind != &Kinds().hub || !HubHadTheFault(*service, state_dir / file, files[file]))
      TRY(TryService(*service, files[file]));
  }
  return {};
}

Result<std::string> FindThisMachine(const SitePlan& plan, const std::string& named) {
  if (plan.machines.contains(named)) return named;
  if (!named.empty()) return Fail(fmt::format("{} has no machine {}", plan.path.string(), Quoted(named)));
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  const std::string_view host = buffer.data();
  for (const auto& [name, machine] : plan.machines) {
    if (boost::iequals(name, host.substr(0, host.find('.')))) return name;
  }
  const std::set<std::string> own = TRY(OwnAddresses());
  std::vector<std::string> found;
  for (const auto& [name, machine] : plan.machines) {
    const auto addresses = Address::ResolveAll({machine->address, 1});
    const auto is_own = [&](const Address& address) { return own.contains(NumericHost(address.get())); };
    if (addresses && std::ranges::any_of(*addresses, is_own)) found.push_back(name);
  }
  if (found.size() <= 1) return found.empty() ? "" : found.front();
  return Fail(fmt::format("this machine has the addresses of {}", fmt::join(found, " and ")),
              "say which it is with --machine");
}

Result<std::string> ThisMachine(const SitePlan& plan, const std::string& named) {
  Result<std::string> machine = FindThisMachine(plan, named);
  if (!machine || !machine->empty()) return machine;
  return Fail(plan.path.string() + " has no machine with this one's name or address",
              "correct the file, or say which it is with --machine");
}

}  // namespace pgdiode
