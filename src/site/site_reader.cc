// Reads a site file into a SitePlan.
#include <arpa/inet.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/text/quote.h"
#include "site/service_checks.h"
#include "site/site_hub.h"

namespace pgdiode {
namespace {

// With another historian's keys or the other role, a mirror would give readers what they did not ask for.
constexpr std::array kFixedKeys = {"key_dir", "key_file", "role"};

// One table of a kind's settings.
struct Layer {
  std::string table;
  ConfigValues values;
};

// What the whole site, or one historian, says of a kind of service. A machine's own table wins.
struct Layers {
  std::optional<Layer> everywhere;
  std::map<std::string, Layer> by_machine;
  std::optional<std::vector<std::string>> machines;
};

bool IsIpAddress(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

// Hosts go into HAProxy's configuration and onto ssh's command line.
bool IsHost(const std::string& host) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  const bool mistyped_address = host.find_first_not_of("0123456789.") == std::string::npos;
  return IsIpAddress(host) ||
         (!mistyped_address && !host.starts_with('-') && std::ranges::all_of(host, plain));
}

constexpr double kFirstPortOfThePast = 31001;  // After the last of the services' own.

// Sets a value that the site file does not give.
void Derive(SiteService& service, const std::string& key, ConfigValues::Value value) {
  if (!service.values.Has(key)) service.values.Set(key, std::move(value));
}

std::string OwnDirectory(const Path& parent, const SiteService& service) {
  return parent / fmt::format("{}.{}", service.historian, service.kind->name);
}

// The channel addresses of a historian's nodes of one role, but for `self`.
std::vector<std::string> Channels(const SiteHistorian& historian, const std::string& role,
                                  const SiteService& self) {
  std::vector<std::string> addresses;
  for (const SiteService& other : historian.services) {
    if (other.kind->key_role == role && &other != &self)
      addresses.push_back(other.Reached("channel.listen").Text());
  }
  return addresses;
}

// What an audit mirror takes from a live mirror's table: all but what only one node can have.
Layer ForAuditMirrors(const Layer& live) {
  Layer shared{live.table, ConfigValues(Kinds().audit_mirror.settings)};
  for (const auto& [key, value] : live.values.given()) {
    if (key != "name" && key != "data_dir" && !key.ends_with("listen") && !key.starts_with("archive.") &&
        !key.starts_with("past.") && !key.starts_with("history."))
      shared.values.Set(key, value);
  }
  return shared;
}

Layers ForAuditMirrors(const Layers& live) {
  Layers shared;
  if (live.everywhere) shared.everywhere = ForAuditMirrors(*live.everywhere);
  for (const auto& [machine, layer] : live.by_machine)
    shared.by_machine.emplace(machine, ForAuditMirrors(layer));
  return shared;
}

class SiteReader {
 public:
  SiteReader(TomlFile& file, const SiteHubTables& hub_tables, SitePlan& plan)
      : file_(file), plan_(plan), hub_tables_(hub_tables) {}

  void Read() {
    const ConfigValues top = ConfigValues::Read(file_, SiteSettingList());
    plan_.key_dir = top.File("key_dir");
    plan_.has_people = file_.CountTables("hub.person") > 0;
    plan_.access = hub_tables_.Access();
    data_dir_ = top.File("data_dir");
    for (const char* key : {"key_dir", "data_dir"}) {
      if (top.Text(key).empty()) file_.Complain(key, "must not be empty");
    }
    for (const std::string& name : file_.Names("machine")) ReadMachine(name);
    if (plan_.machines.empty())
      file_.Complain("machine", "is missing", "describe each machine under a heading like [machine.corp-a]");
    for (const ServiceKind* kind : kinds_.All()) site_layers_[kind] = ReadSiteLayers(*kind);
    inherited_by_audits_ = ForAuditMirrors(site_layers_[&kinds_.mirror]);
    for (const std::string& name : file_.Names("historian")) plan_.historians.push_back(ReadHistorian(name));
    Place(kinds_.fleet, {&site_layers_[&kinds_.fleet]}, {}, plan_.shared);
    if (!plan_.shared.empty() && plan_.ToFleet().members.size() > Fleet::kMaxNodes) {
      file_.Complain("fleet.machines", fmt::format("asks for a page of more than {} nodes", Fleet::kMaxNodes),
                     "split the site, or do without the page");
    }
    PlaceHubs();
  }

 private:
  void CheckHost(const std::string& key, const std::string& host) {
    if (!IsHost(host))
      file_.Complain(key, fmt::format("has {}, which is not an IP address or a host name", Quoted(host)));
  }

  void ReadMachine(const std::string& name) {
    const std::string prefix = "machine." + name + ".";
    const ConfigValues values = ConfigValues::ReadTable(file_, MachineSettingList(), "machine." + name);
    SiteMachine machine{name, values.Text("address"), values.Text("listen"), !values.Flag("no_fibre"),
                        values.Words("remote_shell")};
    if (!values.Has("listen")) machine.listen = IsIpAddress(machine.address) ? machine.address : "0.0.0.0";
    if (machine.remote_shell.empty())
      machine.remote_shell = {"ssh", "-oConnectTimeout=10", "-oServerAliveInterval=10", machine.address};
    CheckHost(prefix + "address", machine.address);
    CheckHost(prefix + "listen", machine.listen);
    if (const auto [first, added] = machine_by_address_.emplace(machine.address, name); !added)
      file_.Complain(prefix + "address", "is that of machine " + first->second + " too");
    if (values.Has("follows")) followed_[name] = values.Words("follows");
    plan_.machines[name] = std::make_shared<SiteMachine>(std::move(machine));
  }

  // Nothing if the table is missing or empty.
  std::optional<Layer> ReadLayer(const ServiceKind& kind, const std::string& table) {
    const std::vector<std::string> names = file_.Names(table);
    if (names.empty()) return std::nullopt;
    for (const char* key : kFixedKeys) {
      if (std::ranges::count(names, key) > 0) {
        file_.Complain(fmt::format("{}.{}", table, key), "cannot be set here",
                       "key_dir at the file's top has the keys, and audit mirrors are under [audit_mirror]");
      }
    }
    Layer layer{table, ConfigValues::ReadPart(file_, kind.settings, table + ".")};
    for (const auto& [key, port] : kind.ports) {
      if (layer.values.Has(key)) CheckHost(fmt::format("{}.{}", table, key), layer.values.Address(key).host);
    }
    return layer;
  }

  Layers ReadLayers(const ServiceKind& kind, const std::string& table) {
    Layers layers{ReadLayer(kind, table)};
    if (!layers.everywhere) return layers;
    const ConfigValues placement = ConfigValues::Read(file_, PlacementSettingList(), table + ".");
    if (!placement.Has("machines")) return layers;
    std::vector<std::string>& machines = layers.machines.emplace();
    for (const std::string& name : placement.Words("machines")) {
      if (std::ranges::count(machines, name) > 0) {
        file_.Complain(table + ".machines", "lists " + Quoted(name) + " twice");
      } else if (!plan_.machines.contains(name)) {
        file_.Complain(table + ".machines", "lists " + Quoted(name) + ", which is not a machine",
                       fmt::format("the machines are {}", fmt::join(file_.Names("machine"), ", ")));
      } else {
        machines.push_back(name);
      }
    }
    std::ranges::sort(machines);
    return layers;
  }

  Layers ReadSiteLayers(const ServiceKind& kind) {
    Layers layers = ReadLayers(kind, kind.name);
    for (const auto& [name, machine] : plan_.machines) {
      if (auto layer = ReadLayer(kind, fmt::format("machine.{}.{}", name, kind.name)))
        layers.by_machine.emplace(name, std::move(*layer));
    }
    return layers;
  }

  Layers ReadHistorianLayers(const ServiceKind& kind, const std::string& historian) {
    const std::string table = fmt::format("historian.{}.{}", historian, kind.name);
    Layers layers = ReadLayers(kind, table);
    if (!layers.everywhere) return layers;
    const auto machines = layers.machines ? layers.machines : site_layers_[&kind].machines;
    for (const std::string& machine : file_.Names(table + ".on")) {
      const std::string own = fmt::format("{}.on.{}", table, machine);
      if (!machines || std::ranges::count(*machines, machine) == 0)
        file_.ComplainOfTable(own,
                              fmt::format("is for a machine that runs no {} of this historian", kind.name));
      if (auto layer = ReadLayer(kind, own)) layers.by_machine.emplace(machine, std::move(*layer));
    }
    return layers;
  }

  void Apply(const Layer& layer, SiteService& service) const {
    for (const auto& [key, value] : layer.values.given()) {
      // A directory that is given for all historians holds one for each.
      const bool shared = !service.historian.empty() && !layer.table.starts_with("historian.") &&
                          IsServiceDirectory(key) && !layer.values.Text(key).empty();
      service.values.Set(key, shared ? OwnDirectory(layer.values.File(key), service) : value);
      service.given_at[key] = file_.Where(fmt::format("{}.{}", layer.table, key));
    }
  }

  // Adds a service of that kind for each of its machines, with its settings and ports.
  void Place(const ServiceKind& kind, const std::vector<const Layers*>& stack, const SiteHistorian& historian,
             std::vector<SiteService>& services) const {
    std::vector<std::string> machines;
    for (const Layers* layers : stack) machines = layers->machines.value_or(machines);
    const std::string placed_at =
        file_.Where(historian.name.empty() ? kind.name : "historian." + historian.name);
    for (const std::string& machine : machines) {
      SiteService service{&kind, historian.name, plan_.machines.at(machine), ConfigValues(kind.settings),
                          placed_at};
      for (const Layers* layers : stack) {
        if (layers->everywhere) Apply(*layers->everywhere, service);
        if (const auto own = layers->by_machine.find(machine); own != layers->by_machine.end())
          Apply(own->second, service);
      }
      for (const auto& [key, port] : kind.ports)
        Derive(service, key,
               Endpoint{service.machine->listen, static_cast<uint16_t>(port + historian.number)}.Text());
      services.push_back(std::move(service));
    }
  }

  // A hub waits for its first historian.
  void PlaceHubs() {
    std::vector<SiteService> hubs;
    Place(kinds_.hub, {&site_layers_[&kinds_.hub]}, {}, hubs);
    for (SiteService& hub : hubs) {
      Derive(hub, "name", "hub-" + hub.machine->name);
      Derive(hub, "key_dir", plan_.key_dir.string());
      Derive(hub, "data_dir", (data_dir_ / "hub").string());
      if (!hub.values.Text("postgres.bin_dir").empty())
        plan_.hubs_bin_dir = hub.values.File("postgres.bin_dir");
      hub_tables_.AddTo(hub, plan_.historians);
      if (!hub.key_files.empty()) plan_.shared.push_back(std::move(hub));
    }
  }

  SiteHistorian ReadHistorian(const std::string& name) {
    const std::string table = "historian." + name;
    if (name.size() > 63) file_.ComplainOfTable(table, "has a name of more than 63 characters");
    const ConfigValues values = ConfigValues::ReadTable(file_, HistorianSettingList(), table);
    SiteHistorian historian{name, static_cast<int>(values.Whole("number")), values.Text("database"),
                            values.Words("may_lack")};
    if (historian.database.empty())
      file_.Complain(table + ".database", "is empty", "name the plant's database, or leave this line out");
    if (const auto [first, added] = historian_by_number_.emplace(historian.number, name); !added) {
      file_.Complain(table + ".number", fmt::format("is that of \"{}\" too", first->second),
                     "give the new historian a number of its own");
    }
    const Layers receivers = ReadHistorianLayers(kinds_.receiver, name);
    const Layers mirrors = ReadHistorianLayers(kinds_.mirror, name);
    const Layers inherited = ForAuditMirrors(mirrors);
    const Layers audits = ReadHistorianLayers(kinds_.audit_mirror, name);
    const Layers balancers = ReadHistorianLayers(kinds_.balancer, name);
    if (values.Flag("retired")) return historian;

    std::vector<SiteService>& services = historian.services;
    Place(kinds_.receiver, {&site_layers_[&kinds_.receiver], &receivers}, historian, services);
    if (services.empty())
      file_.ComplainOfTable(table, "has no receiver", "list their machines under [receiver]");
    const size_t receiver_count = services.size();
    Place(kinds_.mirror, {&site_layers_[&kinds_.mirror], &mirrors}, historian, services);
    Place(kinds_.audit_mirror,
          {&inherited_by_audits_, &inherited, &site_layers_[&kinds_.audit_mirror], &audits}, historian,
          services);
    if (services.size() > receiver_count)
      Place(kinds_.balancer, {&site_layers_[&kinds_.balancer], &balancers}, historian, services);
    for (SiteService& service : services) Connect(service, historian);
    return historian;
  }

  // Gives a service the values that follow from its historian's other services.
  void Connect(SiteService& service, const SiteHistorian& historian) const {
    const ServiceKind* kind = service.kind;
    if (kind == &kinds_.balancer) {
      if (historian.Of(kinds_.audit_mirror).empty()) service.values.Unset("audit_listen");
      if (!historian.Of(kinds_.mirror).empty()) return;
      service.values.Unset("ordinary_listen");
      service.values.Unset("strict_listen");
      return;
    }
    service.key_files = {fmt::format("{}.{}.key", historian.name, kind->key_role)};
    Derive(service, "key_file", (plan_.key_dir / service.key_files[0]).string());
    Derive(service, "data_dir", OwnDirectory(data_dir_, service));
    if (kind == &kinds_.receiver) {
      if (service.machine->has_fibre) Derive(service, "link.listen", "0.0.0.0:6181");
      Derive(service, "channel.peers", Channels(historian, "receiver", service));
      return;
    }
    const bool audit = kind == &kinds_.audit_mirror;
    Derive(service, "name",
           fmt::format("{}-{}{}", historian.name, audit ? "audit-" : "", service.machine->name));
    Derive(service, "role", audit ? "audit" : "live");
    if (auto roles = hub_tables_.RolesAt(historian.name); !roles.empty()) {
      Derive(service, "hub.roles", std::move(roles));
      if (service.values.Has("past.keep_days")) Derive(service, "past.first_port", kFirstPortOfThePast);
    }
    Derive(service, "channel.receivers", ReceiversOf(service, historian));
    Derive(service, "channel.siblings", Channels(historian, "mirror", service));
  }

  std::vector<std::string> ReceiversOf(const SiteService& mirror, const SiteHistorian& historian) const {
    const auto followed = followed_.find(mirror.machine->name);
    if (followed == followed_.end()) return Channels(historian, "receiver", mirror);
    std::vector<std::string> addresses;
    for (const SiteService* receiver : historian.Of(kinds_.receiver)) {
      if (std::ranges::count(followed->second, receiver->machine->name) > 0)
        addresses.push_back(receiver->Reached("channel.listen").Text());
    }
    if (addresses.empty() || addresses.size() < followed->second.size()) {
      file_.Complain(
          "machine." + followed->first + ".follows",
          fmt::format("must name machines that have a receiver of \"{}\", each once", historian.name));
    }
    return addresses;
  }

  const ServiceKinds& kinds_ = Kinds();
  TomlFile& file_;
  SitePlan& plan_;
  const SiteHubTables& hub_tables_;
  Path data_dir_;
  std::map<const ServiceKind*, Layers> site_layers_;
  Layers inherited_by_audits_;
  std::map<std::string, std::string> machine_by_address_;
  std::map<std::string, std::vector<std::string>> followed_;  // By the machines that name them.
  std::map<int, std::string> historian_by_number_;
};

Result<SitePlan> ReadPlan(SitePlan plan, TomlFile& file, const SiteHubTables& hub_tables) {
  SiteReader(file, hub_tables, plan).Read();
  TRY(file.Finish());
  TRY(CheckServices(plan));
  return plan;
}

void TakeReaderGroups(const SitePlan& later, SitePlan& plan) {
  const std::string key = "postgres.reader_group";
  std::map<std::string, std::string> groups;
  for (const SiteService* service : later.Services()) {
    if (service->kind->key_role == "mirror") groups[service->Title()] = service->values.Text(key);
  }
  for (SiteHistorian& historian : plan.historians) {
    for (SiteService& service : historian.services) {
      const auto group = groups.find(service.Title());
      if (group != groups.end() && group->second != service.values.Text(key))
        service.values.Set(key, group->second);
    }
  }
}

}  // namespace

Result<SitePlan> SitePlan::Parse(const std::string& text, const Path& path) {
  TomlFile file = TRY(TomlFile::Parse(text, path));
  return ReadPlan({path, text}, file, SiteHubTables(file));
}

Result<SitePlan> SitePlan::Parse(const std::string& text, const Path& path, const std::string& access_text) {
  TomlFile file = TRY(TomlFile::Parse(text, path));
  TomlFile access_file = TRY(TomlFile::Parse(access_text, path));
  SiteHubTables hub_tables(access_file);
  hub_tables.TakeWaysToLogIn(SiteHubTables(file));  // A new one may be what keeps the hub from starting.
  SitePlan plan = TRY(ReadPlan({path, text}, file, hub_tables));
  if (access_text != text) TakeReaderGroups(TRY(Parse(access_text, path)), plan);
  return plan;
}

}  // namespace pgdiode
