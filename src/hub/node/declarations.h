// Derives from a hub's configuration what its database must declare. It does no I/O.
#pragma once

#include "base/text/json.h"
#include "hub/node/directory.h"
#include "hub/node/hub_config.h"
#include "hub/node/mirror_watch.h"

namespace pgdiode {

inline constexpr const char* kHubSuperuser = "pgdiode";

// Everybody who logs in by `method` is a member of this role, which pg_hba.conf names.
std::string LoginRole(LoginMethod method);

// The arguments of the functions in configure.sql.
struct Declarations {
  Json roles = Json::array();           // {name, login, verifier, settings, routes}. A group's login is null.
  Json memberships = Json::array();     // {role, member}
  Json mappings = Json::array();        // {role, server, plant_role}. An empty one maps to no role.
  std::map<std::string, Json> servers;  // Each historian's options.
  std::vector<std::string> retired;     // The names of former historians.
  Json families = Json::array();        // {schema_name, table_name, patterns}

  size_t people = 0;
  std::vector<std::string> warnings;

  bool operator==(const Declarations&) const = default;
};

// `key_files` has the server's path of each historian's key.
Declarations Declare(const HubConfig& config, const DirectoryMembers& directory,
                     const MirrorContacts& contacts, const std::map<std::string, std::string>& key_files);

// Takes from everybody the directory's groups and the mappings that `next` does not give them. A group of
// `next` whose filter has no answer, in `answers` or `directory`, is taken to keep its members.
void WithdrawRights(HubConfig& config, const DirectoryMembers& directory, const People& next,
                    DirectoryMembers answers);

// Takes up from `next` what ends sessions, before the rest of a reload is tried. Whoever thereby leaves a
// group also loses the mappings that `next` would change, since they would otherwise fall through to a later
// one.
void ShutOutAhead(HubConfig& config, const DirectoryMembers& directory, const People& next);

// Takes out of `directory` everybody who would gain a role that an answer for the `stale` filters might deny.
void LeaveOutDoubtful(const HubConfig& config, const DirectoryMembers& before, const DirectoryFilters& stale,
                      DirectoryMembers& directory);

}  // namespace pgdiode
