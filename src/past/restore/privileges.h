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
  std::map<std::string, std::string> settings;  // An array of them for each database. "" stands for all.

  bool operator==(const RoleDefinition&) const = default;
};
using RoleDefinitions = std::map<std::string, RoleDefinition>;  // By name.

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
  // A digest of all else that decides what a reader gets from it: a view's query, a table's row security, or
  // a function's body.
  std::string definition;
  bool privileged = false;  // A function that is SECURITY DEFINER, or in an untrusted language.
  bool is_child = false;    // A partition, or a table that inherits.

  // These are known only of the past.
  enum View : char { kNoView = '-', kView = 'v', kSecurityInvoker = 'i', kMaterialized = 'm' };
  View view = kNoView;
  bool opaque = false;  // It may read tables that it does not name, as by dynamic SQL or in C.

  bool operator==(const CatalogObject&) const = default;
};
using CatalogObjects = std::map<ObjectId, CatalogObject>;
// For each object, the views, functions and tables with policies that use it, once for each use.
using Dependents = std::multimap<ObjectId, ObjectId>;

struct PrivilegePlan {
  std::map<ObjectId, Privileges> privileges;  // For each object of the past.
  // The relations that are closed to some who have a grant on them, but for children.
  std::vector<std::string> closed;
};

// The privileges that today's give to the objects of the past, by the rules of docs/past.md. `allowed` names
// the relations and functions that the operator has opened. No I/O.
PrivilegePlan PlanPrivileges(const CatalogObjects& then, const Dependents& dependents,
                             const CatalogObjects& today, const RoleDefinitions& roles,
                             const std::set<std::string>& allowed);

}  // namespace pgdiode
