// Decides which of the plant's roles may read the mirror. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "standby/wal_records.h"

namespace pgdiode {

using Oid = uint32_t;
inline constexpr Oid kPublic = 0;  // Every role is a member of it.

struct PostgresRole {
  std::string name;
  bool login = false;
  bool superuser = false;
  bool replication = false;
  bool admin = false;  // It may grant some role to others.
  std::set<Oid> member_of;
};

struct Roles {
  std::map<Oid, PostgresRole> by_oid;
  std::map<Oid, std::string> dangerous_grants;  // Something that the role, or kPublic, must not execute.
};

struct Readers {
  std::map<Oid, std::string> names;
  std::vector<std::string> warnings;
};

bool FitsHbaFile(const std::string& name);

// The members of `group` that can log in, and that neither have nor can assume any power over the server.
Readers ChooseReaders(const Roles& roles, const std::string& group);

// The roles that `change`, which has yet to be replayed, may give such power or take a membership from. It
// may name too many, but never too few.
std::set<Oid> RolesAtRisk(const Roles& roles, const CatalogChange& change, int major_version);

}  // namespace pgdiode
