#include "site/site_plan.h"

namespace pgdiode {

std::vector<ConfigLine> SiteService::Lines() const {
  std::vector<ConfigLine> lines = {{kWrittenFileHeading, placed_at}};
  for (const auto& entry : values.given())
    lines.push_back({values.TomlLine(entry.first), Where(entry.first)});
  lines.insert(lines.end(), tables.begin(), tables.end());
  return lines;
}

std::string SiteService::Title() const {
  return fmt::format("the {}{} on {}", kind->name, historian.empty() ? "" : " of \"" + historian + '"',
                     machine->name);
}

const std::string& SiteService::Where(const std::string& key) const {
  const auto given = given_at.find(key);
  return given == given_at.end() ? placed_at : given->second;
}

Endpoint SiteService::Reached(const std::string& key) const {
  Endpoint address = values.Address(key);
  if (!given_at.contains(key) || IsWildcard(address)) address.host = machine->address;
  return address;
}

std::vector<const SiteService*> SiteHistorian::Of(const ServiceKind& kind) const {
  std::vector<const SiteService*> found;
  for (const SiteService& service : services) {
    if (service.kind == &kind) found.push_back(&service);
  }
  return found;
}

std::string SiteHistorian::ReaderAddresses() const {
  std::string lines;
  const auto add = [&](const std::string& use, const SiteService& service, const std::string& key) {
    if (service.values.Has(key))
      lines += fmt::format("{:<22}  {:<8}  {}\n", name, use, service.Reached(key).Text());
  };
  const std::vector<const SiteService*> balancers = Of(Kinds().balancer);
  for (const std::string port : {"ordinary", "strict", "audit"}) {
    for (const SiteService* balancer : balancers) add(port, *balancer, port + "_listen");
  }
  for (const SiteService& service : services) {
    if (balancers.empty() && service.kind->key_role == "mirror")
      add(service.values.Text("role"), service, "postgres.listen");
  }
  return lines;
}

Result<SitePlan> SitePlan::Load(const Path& path) {
  return Parse(TRY(RealDisk().ReadFile(path, TomlFile::kMaxBytes)), path);
}

std::vector<const SiteService*> SitePlan::Services() const {
  std::vector<const SiteService*> all;
  for (const SiteHistorian& historian : historians) {
    for (const SiteService& service : historian.services) all.push_back(&service);
  }
  for (const SiteService& service : shared) all.push_back(&service);
  return all;
}

Fleet SitePlan::ToFleet() const {
  Fleet fleet;
  for (const SiteHistorian& historian : historians) {
    for (const SiteService& service : historian.services) {
      const std::string& role = service.kind->key_role;
      if (role == "receiver" || role == "mirror") {
        fleet.members.push_back(
            {historian.name, role, service.Reached("status_listen"),
             role == "mirror" ? service.values.Text("name") : "receiver " + service.machine->name});
        if (role == "mirror") fleet.members.back().listen = service.Reached("postgres.listen");
      } else if (service.kind == &Kinds().balancer && service.values.Has("ordinary_listen")) {
        // Any machine may ask for the status, and a loopback address would lead each to itself.
        const Endpoint address = service.Reached("ordinary_listen");
        if (!address.IsLoopback() || machines.size() == 1 || address.host == service.machine->address)
          fleet.balancers[historian.name].push_back(address);
      }
    }
  }
  for (const SiteService& service : shared) {
    if (service.kind == &Kinds().hub)
      fleet.members.push_back({"", "hub", service.Reached("status_listen"), service.values.Text("name")});
  }
  return fleet;
}

Result<Fleet> ReadFleetOrSite(TomlFile& file, const Path& path) {
  if (!file.HasTable("machine")) return ReadFleet(file);
  Fleet fleet = TRY(SitePlan::Load(path)).ToFleet();
  if (fleet.members.empty())
    return Fail(path.string() + " has no historian", "add one with `pgdiode site add`");
  return fleet;
}

}  // namespace pgdiode
