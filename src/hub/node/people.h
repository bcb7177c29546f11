// Who may log in to a hub, and as which of the plants' roles they read.
#pragma once

#include <map>
#include <set>

#include "base/clock.h"
#include "base/text/toml_file.h"

namespace pgdiode {

enum class LoginMethod { kPassword, kLdap, kKerberos, kCertificate, kNone };

// As the configuration writes it.
const char* LoginMethodName(LoginMethod method);

// Of PostgreSQL, by their names in lower case.
using SessionSettings = std::map<std::string, std::string>;

struct Person {
  std::string name;
  LoginMethod login = LoginMethod::kNone;
  std::string verifier;  // SCRAM's, for kPassword.
  std::vector<std::string> groups;
  SessionSettings settings;
};

struct PeopleGroup {
  std::string name;
  std::string ldap_filter;  // Unless it is empty, the directory's matching entries are members too.
  LoginMethod login = LoginMethod::kLdap;  // Of those members.
  SessionSettings settings;
};

struct RoleMapping {
  std::string role;                                    // A plant's.
  std::optional<std::vector<std::string>> readers;     // People and groups. Unset: everybody.
  std::optional<std::vector<std::string>> historians;  // Unset: all.
  bool direct = false;

  bool Covers(const std::string& historian) const;
};

// What a mapping gives a person at a historian.
struct MappedRole {
  std::string_view role;  // Empty if no mapping fits.
  bool direct = false;    // They may send SQL of their own to the mirrors.

  bool Includes(const MappedRole& other) const {
    return other.role.empty() || (role == other.role && (direct || !other.direct));
  }
  bool operator==(const MappedRole&) const = default;
};

struct LdapConfig {
  std::vector<std::string> hosts;  // As in a URL.
  uint16_t port = 0;
  bool starttls = false;  // Otherwise LDAPS.
  Path ca;
  std::string base;
  std::string attribute;  // It holds a person's name.
  std::string bind_dn;    // Empty: searches are anonymous.
  std::string bind_password;
  Duration refresh{};

  bool operator==(const LdapConfig&) const = default;
};

struct KerberosConfig {
  Path keytab;
  std::string realm;
};

using PeopleAtServers = std::set<std::pair<std::string, std::string>>;  // A person and a foreign server.

struct People {
  std::vector<Person> listed;
  std::vector<PeopleGroup> groups;
  std::vector<RoleMapping> mappings;  // The first that fits decides.
  PeopleAtServers unmapped;  // No mapping applies to these, since a refused reload would have changed theirs.
  // A person and a directory's group, out of which a refused reload would have taken them.
  std::set<std::pair<std::string, std::string>> taken_out;
  std::optional<LdapConfig> ldap;
  std::optional<KerberosConfig> kerberos;
  Path client_ca;  // Both may be empty.
  Path client_crl;

  // The role as which the hub reads that historian's catalog: that of the last mapping there. Empty if none.
  std::string CatalogRole(const std::string& historian) const;
  MappedRole RoleOf(const Person& person, const std::string& historian) const;
  // Whether earlier mappings fit all whom the one at that place is for, at each of those that it covers.
  bool IsHidden(size_t place, const std::vector<std::string>& historians) const;
  // The person's own, and then their groups'.
  SessionSettings SettingsOf(const Person& person) const;
  // Takes up from `next` only what ends sessions: removed people, memberships and directory groups, and new
  // passwords. Every role stays, since an SQL file may name it.
  void ShutOutAs(const People& next);
};

// Reads [[person]], [[group]], [[mapping]], [ldap], [kerberos] and [client_certificates].
People ReadPeople(TomlFile& file, bool with_bind_password);

// Fails unless PostgreSQL keeps the name whole, and it is printable.
Result<> CheckSqlName(const std::string& name);
// Fails unless a person or a group can have a role of that name.
Result<> CheckRoleName(const std::string& name);

// What a [[person]] has in place of that password. Each call gives another salt.
Result<std::string> ScramVerifier(const std::string& password);

}  // namespace pgdiode
