// Who may read what in one database, and what that makes of an earlier state of it.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "pgformat/rights.h"

namespace pgdiode {

struct RoleDefinition {
  struct Membership {
    bool inherit = true;
    bool set = true;

    bool operator==(const Membership&) const = default;
  };

  // Columns of pg_authid, as text. An empty one is NULL.
  std::map<std::string, std::string> attributes;
  std::map<std::string, Membership> member_of;
  // Each database's, as name=value. "" stands for all.
  using Settings = std::map<std::string, std::set<std::string>>;
  Settings settings;

  bool operator==(const RoleDefinition&) const = default;
};
using RoleDefinitions = std::map<std::string, RoleDefinition>;  // By name.

inline bool DecidesOnLargeObjects(const std::string& setting) {
  return setting.starts_with("lo_compat_privileges=");
}

struct ObjectId {
  enum Kind : char { kDatabase = 'd', kSchema = 'n', kRelation = 'r', kFunction = 'f', kLargeObject = 'L' };

  Kind kind = kRelation;  // The letters are those of acldefault().
  Oid oid = 0;

  bool IsBuiltIn() const { return oid < 16384 && kind != kLargeObject; }  // FirstNormalObjectId.
  auto operator<=>(const ObjectId&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

// A privilege that lets a role read. Roles go by name, since an OID can be used again after a fork.
struct Grant {
  int column = 0;  // 0 for the whole object.
  std::string column_name;
  std::string role;      // Empty for PUBLIC.
  char privilege = 'r';  // As in an aclitem: SELECT, USAGE, EXECUTE or CONNECT.

  bool operator==(const Grant&) const = default;
  bool operator<(const Grant& other) const {
    return std::tie(column, column_name, role, privilege) <
           std::tie(other.column, other.column_name, other.role, other.privilege);
  }
};

struct Privileges {
  std::string owner;
  std::set<Grant> grants;

  bool operator==(const Privileges&) const = default;
};

struct CatalogObject {
  std::string name;  // With its schema's.
  Oid schema = 0;
  Privileges privileges;
  std::string definition;  // A digest of a view's query, or of a table's row security.

  // The rest is known only of the past.
  // What is proven of all that it can show.
  enum Proof : char {
    kCallersRights = 'c',  // Nothing that its user could not read without it.
    kPlain = 'p',          // Columns of one table or view, and all of their rows or none.
    kItsTables = 't',      // Only what its tables hold, and what its functions return.
    kItsRows = 'o',        // Rows of its own, each by its own values. See unchanged_rows.h.
    kNone = 'n',
  };
  Proof proof = kPlain;
  bool pure = true;              // It calls no function that may read a table.
  char relkind = 'r';            // As in pg_class.
  Oid parent = 0;                // The table of which it is a partition.
  std::set<Grant> other_grants;  // Such as to write. They matter only to a dump.

  bool operator==(const CatalogObject&) const = default;
};
using CatalogObjects = std::map<ObjectId, CatalogObject>;
// For each relation, the views that name it.
using Dependents = std::multimap<ObjectId, ObjectId>;

// For each closed object, the roles that may use it all the same, with their members. "" is PUBLIC.
using Closures = std::map<ObjectId, std::set<std::string>>;

struct PrivilegePlan {
  // For each object of the past. A closed one keeps its grants, or a report that lists the tables which its
  // reader may read would leave it out in silence.
  std::map<ObjectId, Privileges> privileges;
  Closures closures;
  std::vector<std::string> closed;  // The names of what is closed to somebody who has a grant on it.
};

// The relations and functions that the operator means. In a pattern, `*` stands for any text. One without a
// schema is of `public`, and only one with a parenthesis matches functions.
std::set<std::string> AllowedNames(const CatalogObjects& then, const std::string& pattern);

// Takes from `earlier`, a mirror's catalogs from before the restored moment, each right that was lost by
// then. An object that had got another owner is left out.
void KeepOnlyRightsOf(const CatalogObjects& then, CatalogObjects& earlier);

// The privileges that today's give to the objects of the past, by the rules of docs/past.md. `allowed` names
// the relations and functions that the operator has opened. `renamed` gives the name that an old role's OID
// has today, if that is another. No I/O.
PrivilegePlan PlanPrivileges(const CatalogObjects& then, const Dependents& dependents,
                             const CatalogObjects& today, const RoleDefinitions& roles,
                             const std::set<std::string>& allowed,
                             const std::map<std::string, std::string>& renamed = {});

}  // namespace pgdiode
