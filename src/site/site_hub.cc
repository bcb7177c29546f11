#include "site/site_hub.h"

#include <set>

#include "base/text/quote.h"
#include "hub/node/hub_settings.h"

namespace pgdiode {
namespace {

std::vector<std::string> ReaderAddresses(const std::vector<const SiteService*>& mirrors) {
  std::vector<std::string> addresses;
  addresses.reserve(mirrors.size());
  for (const SiteService* mirror : mirrors) addresses.push_back(mirror->Reached("postgres.listen").Text());
  return addresses;
}

}  // namespace

SiteHubTables::SiteHubTables(TomlFile& file) : file_(file) {
  const auto read = [&](const std::string& heading, const std::string& key, const SettingList& settings) {
    return Table{heading, key, ConfigValues::ReadTable(file, settings, key)};
  };
  const auto read_each = [&](const char* name, const SettingList& settings, std::vector<Table>& tables) {
    for (size_t i = 0, count = file.CountTables(fmt::format("hub.{}", name)); i < count; ++i)
      tables.push_back(read(fmt::format("[[{}]]", name), fmt::format("hub.{}[{}]", name, i), settings));
  };
  const auto read_if_given = [&](const char* name, const SettingList& settings) {
    const std::string key = fmt::format("hub.{}", name);
    if (!file.Names(key).empty()) others_.push_back(read(fmt::format("[{}]", name), key, settings));
  };
  read_each("mapping", MappingSettingList(), mappings_);
  read_each("person", PersonSettingList(), others_);
  read_each("group", GroupSettingList(), others_);
  read_each("family", HubFamilySettingList(), others_);
  read_if_given("ldap", LdapSettingList());
  read_if_given("kerberos", KerberosSettingList());
  read_if_given("client_certificates", ClientCertificateSettingList());

  const std::vector<std::string> historians = file.Names("historian");
  for (const Table& mapping : mappings_) {
    for (const std::string& name : mapping.values.Words("historians")) {
      if (!std::ranges::binary_search(historians, name))
        file.Complain(mapping.key + ".historians", "lists " + Quoted(name) + ", which is not a historian");
    }
  }
}

void SiteHubTables::TakeWaysToLogIn(const SiteHubTables& earlier) {
  std::set<std::string> lost;
  for (const auto& way :
       {std::pair{"[ldap]", "ldap"}, {"[kerberos]", "kerberos"}, {"[client_certificates]", "certificate"}}) {
    const auto own = std::ranges::find(others_, way.first, &Table::heading);
    if (own == others_.end()) continue;
    if (const auto proven = std::ranges::find(earlier.others_, way.first, &Table::heading);
        proven != earlier.others_.end()) {
      *own = *proven;
    } else {
      others_.erase(own);
      lost.insert(way.second);
    }
  }
  for (auto& [heading, key, values] : others_) {
    if (heading == "[[person]]" && lost.contains(values.Text("login"))) values.Set("login", "none");
    if (heading == "[[group]]" && (lost.contains(values.Text("login")) || lost.contains("ldap")))
      values.Unset("ldap_filter");
  }
}

std::vector<std::string> SiteHubTables::RolesAt(const std::string& historian) const {
  std::set<std::string> roles;
  for (const Table& mapping : mappings_) {
    if (!mapping.values.Has("historians") ||
        std::ranges::count(mapping.values.Words("historians"), historian) > 0)
      roles.insert(mapping.values.Text("role"));
  }
  return {roles.begin(), roles.end()};
}

SiteAccess SiteHubTables::Access() const {
  SiteAccess access;
  for (const auto& [heading, key, values] : others_) {
    if (heading == "[[group]]" && !values.Text("ldap_filter").empty()) {
      const std::string title = "the directory's group " + Quoted(values.Text("name"));
      access.admissions[title + values.Text("ldap_filter")] = title;
      access.has_directory = true;
    }
    if (heading == "[[person]]" || heading == "[[group]]") {
      for (const auto& setting : values.Table("settings")) {
        access.settings.try_emplace(setting,
                                    fmt::format("{}: the settings of {}", file_.Where(key + ".settings"),
                                                Quoted(values.Text("name"))));
      }
    }
    if (heading != "[[person]]") continue;
    const std::string name = values.Text("name");
    access.may_log_in[name] = values.Text("login") != "none";
    if (!access.may_log_in[name]) continue;
    const std::string login = "the login of " + Quoted(name);
    access.admissions[login + values.Text("login") + values.Text("password")] = login;
    for (const std::string& group : values.Words("groups")) {
      const std::string membership = fmt::format("{} as a member of {}", Quoted(name), Quoted(group));
      access.admissions[membership] = membership;
    }
  }
  return access;
}

void SiteHubTables::AddTo(SiteService& hub, const std::vector<SiteHistorian>& historians) const {
  if (mappings_.empty())
    file_.ComplainOfTable("hub", "needs a [[hub.mapping]]", "name the plants' role that people read as");
  std::set<std::string> served;
  std::vector<std::string> retired = hub.values.Words("retired_historians");
  for (const SiteHistorian& historian : historians) {
    if (historian.retired()) retired.push_back(historian.name);
    if (historian.retired() || RolesAt(historian.name).empty()) continue;
    Table table{"[[historian]]", "historian." + historian.name, ConfigValues(HubHistorianSettingList())};
    table.values.Set("name", historian.name);
    table.values.Set("database", historian.database);
    table.values.Set("mirrors", ReaderAddresses(historian.Of(Kinds().mirror)));
    table.values.Set("audit_mirrors", ReaderAddresses(historian.Of(Kinds().audit_mirror)));
    if (!historian.may_lack.empty()) table.values.Set("may_lack", historian.may_lack);
    Append(table, hub);
    served.insert(historian.name);
    hub.key_files.push_back(historian.name + ".hub.key");
  }
  if (!retired.empty()) hub.values.Set("retired_historians", retired);
  for (Table mapping : mappings_) {
    if (mapping.values.Has("historians")) {
      std::vector<std::string> names = mapping.values.Words("historians");
      std::erase_if(names, [&](const std::string& name) { return !served.contains(name); });
      if (names.empty()) continue;
      mapping.values.Set("historians", names);
    }
    Append(mapping, hub);
  }
  for (const Table& table : others_) Append(table, hub);
}

void SiteHubTables::Append(const Table& table, SiteService& hub) const {
  hub.tables.push_back({table.heading, file_.Where(table.key)});
  for (const auto& entry : table.values.given())
    hub.tables.push_back({table.values.TomlLine(entry.first), file_.Where(table.key + "." + entry.first)});
}

}  // namespace pgdiode
