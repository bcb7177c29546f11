#include "hub/node/declarations.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "base/text/quote.h"
#include "base/text/visible_name.h"

namespace pgdiode {
namespace {

constexpr const char* kEverybody = "pgdiode_people";  // Unlike PUBLIC, it lacks the owner of the SQL files.
constexpr const char* kAllHistorians = "all historians";

std::wstring InLowerCase(const std::string& name) {
  static const std::locale unicode("C.UTF-8");
  return boost::to_lower_copy(boost::locale::conv::utf_to_utf<wchar_t>(VisibleName(name)), unicode);
}

// Somebody who has a [[person]] is taken from there alone, whichever of their names it has. A directory
// ignores letter case and stray blanks, so `listed` is in lower case.
std::set<std::string> UnlistedNames(const std::set<DirectoryEntry>& entries,
                                    const std::set<std::wstring>& listed) {
  const auto is_listed = [&](const std::string& name) { return listed.contains(InLowerCase(name)); };
  std::set<std::string> names;
  for (const DirectoryEntry& entry : entries) {
    if (std::ranges::none_of(entry, is_listed)) names.insert(entry.begin(), entry.end());
  }
  return names;
}

std::map<std::string, Person> AllPeople(const People& people, const DirectoryMembers& directory,
                                        std::vector<std::string>& warnings) {
  std::map<std::string, Person> all;
  std::set<std::wstring> listed;
  for (const Person& person : people.listed) {
    all[person.name] = person;
    const auto account = directory.find(AccountFilter(people, person));
    if (account != directory.end() && account->second.empty()) all[person.name].login = LoginMethod::kNone;
    listed.insert(InLowerCase(person.name));
  }
  for (const PeopleGroup& group : people.groups) {
    const auto members = directory.find(group.ldap_filter);
    if (members == directory.end()) continue;
    for (const std::string& name : UnlistedNames(members->second, listed)) {
      if (people.taken_out.contains({name, group.name})) continue;
      Result<> usable = CheckRoleName(name);
      if (std::ranges::count(people.groups, name, &PeopleGroup::name) > 0)
        usable = Fail(Quoted(name) + " is a group's name");
      if (usable) {
        all.try_emplace(name, Person{name, group.login}).first->second.groups.push_back(group.name);
      } else {
        warnings.push_back(
            fmt::format("a member of {} cannot log in: {}", Quoted(group.name), usable.error().message));
      }
    }
  }
  return all;
}

// Where the configuration in force gives a person a grant that `next` would not give them as they are
// `after`.
PeopleAtServers LostMappings(const HubConfig& config, const DirectoryMembers& directory, const People& next,
                             std::map<std::string, Person> after) {
  People accepted = config.people;
  accepted.taken_out.clear();
  PeopleAtServers lost;
  std::vector<std::string> warnings;
  for (const auto& [name, person] : AllPeople(accepted, directory, warnings)) {
    if (person.login == LoginMethod::kNone) continue;
    std::vector<std::string> servers;
    for (const HubHistorian& historian : config.historians) {
      if (!next.RoleOf(after[name], historian.name).Includes(accepted.RoleOf(person, historian.name)))
        servers.push_back(historian.name);
    }
    if (servers.size() == config.historians.size()) servers = {kAllHistorians};
    for (const std::string& server : servers) lost.emplace(name, server);
  }
  return lost;
}

bool RoleDependsOn(const std::set<std::string>& groups, const People& people, Person person,
                   const std::string& historian) {
  const MappedRole mapped = people.RoleOf(person, historian);
  std::erase_if(person.groups, [&](const std::string& group) { return groups.contains(group); });
  return people.RoleOf(person, historian) != mapped ||
         std::ranges::any_of(groups, [&](const std::string& group) {
           Person member = person;
           member.groups.push_back(group);
           return people.RoleOf(member, historian) != mapped;
         });
}

// The role of each of the person's routes, or an empty one if they have none to that historian. A historian
// that is not named has the entry of kAllHistorians.
Json RoutesOf(const Person& person, const People& people, const PeopleAtServers& unmapped) {
  if (std::ranges::none_of(people.mappings, &RoleMapping::direct) ||
      unmapped.contains({person.name, kAllHistorians}))
    return {};
  const auto role_at = [&](const std::string& historian) {
    const MappedRole mapped = people.RoleOf(person, historian);
    return mapped.direct ? mapped.role : "";
  };
  Json routes = {{kAllHistorians, role_at(kAllHistorians)}};
  for (const RoleMapping& mapping : people.mappings) {
    for (const std::string& historian : mapping.historians.value_or(std::vector<std::string>()))
      routes[historian] = role_at(historian);
  }
  for (auto lost = unmapped.lower_bound({person.name, ""});
       lost != unmapped.end() && lost->first == person.name; ++lost)
    routes[lost->second] = "";
  return routes;
}

// The wrapper's option `mirrors`. A mirror whose name has never had an address is left out.
std::string MirrorsOption(const std::vector<Endpoint>& mirrors, const MirrorContacts& contacts) {
  std::vector<std::string> items;
  for (const Endpoint& mirror : mirrors) {
    const auto contact = contacts.find(mirror.Text());
    if (contact != contacts.end() && contact->second.address)
      items.push_back(fmt::format("\"hostaddr={} port={}\"", contact->second.NumericHost(), mirror.port));
  }
  return fmt::format("{{{}}}", fmt::join(items, ","));
}

void WarnOfHiddenMappings(const HubConfig& config, std::vector<std::string>& warnings) {
  std::vector<std::string> historians;
  historians.reserve(config.historians.size());
  for (const HubHistorian& historian : config.historians) historians.push_back(historian.name);
  for (size_t place = 0; place < config.people.mappings.size(); ++place) {
    if (!config.people.IsHidden(place, historians)) continue;
    warnings.push_back(
        fmt::format("mapping[{}], to the role {}, applies to nobody, since earlier ones fit all its people. "
                    "Move it before them",
                    place, Quoted(config.people.mappings[place].role)));
  }
}

}  // namespace

std::string LoginRole(LoginMethod method) { return fmt::format("pgdiode_login_{}", LoginMethodName(method)); }

Declarations Declare(const HubConfig& config, const DirectoryMembers& directory,
                     const MirrorContacts& contacts, const std::map<std::string, std::string>& key_files) {
  Declarations declared;
  const auto add_group = [&](const std::string& name) { declared.roles.push_back({{"name", name}}); };
  std::set<std::string> shut_out;
  const auto grant = [&](const std::string& role, const std::string& member) {
    if (!shut_out.contains(member)) declared.memberships.push_back({{"role", role}, {"member", member}});
  };
  const auto map = [&](const std::string& role, const std::string& server, const std::string& plant_role) {
    declared.mappings.push_back({{"role", role}, {"server", server}, {"plant_role", plant_role}});
  };

  add_group(kEverybody);
  for (int i = 0; i < static_cast<int>(LoginMethod::kNone); ++i) {
    const std::string role = LoginRole(static_cast<LoginMethod>(i));
    add_group(role);
    grant(kEverybody, role);
  }
  // A group's own settings have no effect. They are declared so that a mistake shows before it has a member.
  for (const PeopleGroup& group : config.people.groups)
    declared.roles.push_back({{"name", group.name}, {"settings", group.settings}});
  const std::map<std::string, Person> everybody = AllPeople(config.people, directory, declared.warnings);
  PeopleAtServers unmapped = config.people.unmapped;
  // One who was taken out of a group must not fall through to a later mapping.
  if (!config.people.taken_out.empty())
    unmapped.merge(LostMappings(config, directory, config.people, everybody));
  for (const auto& [name, person] : everybody) {
    if (person.login == LoginMethod::kNone) {
      add_group(name);  // A mapping or an SQL file may still name the role.
      shut_out.insert(name);
      continue;
    }
    ++declared.people;
    declared.roles.push_back({{"name", name},
                              {"login", LoginMethodName(person.login)},
                              {"verifier", person.verifier.empty() ? Json() : Json(person.verifier)},
                              {"settings", config.people.SettingsOf(person)},
                              {"routes", RoutesOf(person, config.people, unmapped)}});
    grant(LoginRole(person.login), name);
    for (const std::string& group : person.groups) grant(group, name);
  }

  // The wrapper tries a person's groups in the order of their names, so each mapping gets a numbered group.
  // The name changes with the meaning. So a session that reads the catalogs just as a reload commits cannot
  // combine an old membership with a new mapping.
  for (size_t number = 0; const RoleMapping& mapping : config.people.mappings) {
    const auto servers = mapping.historians.value_or(std::vector<std::string>{kAllHistorians});
    const size_t meaning = std::hash<std::string>()(Dump({mapping.role, servers}));
    const std::string group = fmt::format("pgdiode_mapping_{:06}_{:016x}", ++number, meaning);
    add_group(group);
    for (const std::string& reader : mapping.readers.value_or(std::vector<std::string>{kEverybody}))
      grant(group, reader);
    for (const std::string& server : servers) map(group, server, mapping.role);
  }
  WarnOfHiddenMappings(config, declared.warnings);
  for (const auto& [person, server] : unmapped) {  // A person's own mapping precedes their groups'.
    if (everybody.contains(person)) map(person, server, "");
  }

  declared.retired = config.retired_historians;
  for (const HubFamily& family : config.families) {
    declared.families.push_back(
        {{"schema_name", family.schema}, {"table_name", family.name}, {"patterns", family.patterns}});
  }
  for (const HubHistorian& historian : config.historians) {
    declared.servers[historian.name] = {{"mirrors", MirrorsOption(historian.mirrors, contacts)},
                                        {"audit_mirrors", MirrorsOption(historian.audit_mirrors, contacts)},
                                        {"dbname", historian.database},
                                        {"may_lack", historian.may_lack},
                                        {"key_file", key_files.at(historian.name)}};
    if (const std::string role = config.people.CatalogRole(historian.name); !role.empty())
      map(kHubSuperuser, historian.name, role);
  }
  return declared;
}

void WithdrawRights(HubConfig& config, const DirectoryMembers& directory, const People& next,
                    DirectoryMembers answers) {
  answers.insert(directory.begin(), directory.end());
  for (const PeopleGroup& group : config.people.groups) {
    const auto kept = std::ranges::find(next.groups, group.name, &PeopleGroup::name);
    if (kept != next.groups.end() && !kept->ldap_filter.empty() && directory.contains(group.ldap_filter))
      answers.try_emplace(kept->ldap_filter, directory.at(group.ldap_filter));
  }
  std::vector<std::string> warnings;
  std::map<std::string, Person> after = AllPeople(next, answers, warnings);
  for (const auto& [name, person] : AllPeople(config.people, directory, warnings)) {
    for (const std::string& group : person.groups) {
      if (std::ranges::count(after[name].groups, group) == 0) config.people.taken_out.emplace(name, group);
    }
  }
  config.people.unmapped.merge(LostMappings(config, directory, next, std::move(after)));
}

void ShutOutAhead(HubConfig& config, const DirectoryMembers& directory, const People& next) {
  // Once people have left their groups, nothing shows which mappings they had.
  HubConfig refused = config;
  WithdrawRights(refused, directory, next, {});
  std::vector<std::string> warnings;
  std::map<std::string, Person> before = AllPeople(config.people, directory, warnings);
  config.people.ShutOutAs(next);
  std::map<std::string, Person> after = AllPeople(config.people, directory, warnings);
  for (const auto& [name, server] : refused.people.unmapped) {
    if (before[name].groups != after[name].groups) config.people.unmapped.emplace(name, server);
  }
}

void LeaveOutDoubtful(const HubConfig& config, const DirectoryMembers& before, const DirectoryFilters& stale,
                      DirectoryMembers& directory) {
  const People& people = config.people;
  std::set<std::string> unsure;
  for (const PeopleGroup& group : people.groups) {
    if (stale.contains(group.ldap_filter)) unsure.insert(group.name);
  }
  if (unsure.empty()) return;
  std::vector<std::string> warnings;
  const std::map<std::string, Person> earlier = AllPeople(people, before, warnings);
  std::set<std::string> doubtful;
  for (const auto& [name, person] : AllPeople(people, directory, warnings)) {
    const auto was = earlier.find(name);
    for (const HubHistorian& historian : config.historians) {
      const MappedRole had = was == earlier.end() ? MappedRole() : people.RoleOf(was->second, historian.name);
      const bool gains = !had.Includes(people.RoleOf(person, historian.name));
      if (gains && RoleDependsOn(unsure, people, person, historian.name)) doubtful.insert(name);
    }
  }
  const auto is_doubtful = [&](const std::string& name) { return doubtful.contains(name); };
  for (auto& [filter, entries] : directory)
    std::erase_if(entries,
                  [&](const DirectoryEntry& entry) { return std::ranges::any_of(entry, is_doubtful); });
}

}  // namespace pgdiode
