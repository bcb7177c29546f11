#include "past/restore/privileges.h"

#include <fnmatch.h>

#include <algorithm>

#include "past/restore/rights_in_rows.h"

namespace pgdiode {
namespace {

// What stands for an object of the past in today's catalogs.
struct Successors {
  std::vector<const CatalogObject*> objects;  // The one with its OID, the one with its name, or both.
  bool exact = false;                         // One object has both.
};

class SuccessorFinder {
 public:
  explicit SuccessorFinder(const CatalogObjects& today) : today_(today) {
    for (const auto& [id, object] : today) by_name_[{id.kind, object.name}] = &object;
  }

  Successors Of(ObjectId id, const CatalogObject& then) const {
    Successors found;
    // One that has moved to another schema may have been put out of reach, whatever its own grants say.
    if (const auto same = today_.find(id); same != today_.end() && same->second.schema == then.schema) {
      found = {{&same->second}, same->second.name == then.name};
      if (found.exact) return found;
    }
    if (const auto named = by_name_.find({id.kind, then.name}); named != by_name_.end())
      found.objects.push_back(named->second);
    return found;
  }

 private:
  const CatalogObjects& today_;
  std::map<std::pair<ObjectId::Kind, std::string_view>, const CatalogObject*> by_name_;
};

// What was granted then, and still is on each successor.
Privileges Common(Privileges then, const Successors& successors) {
  if (!successors.objects.empty()) then.owner = successors.objects.front()->privileges.owner;
  for (const CatalogObject* successor : successors.objects) {
    std::erase_if(then.grants,
                  [&](const Grant& grant) { return !successor->privileges.grants.contains(grant); });
  }
  return then;
}

// The objects that are gone, or whose old definition may show what today's hides, and all that use them.
std::set<ObjectId> Outdated(const CatalogObjects& then, const Dependents& dependents,
                            const SuccessorFinder& finder) {
  std::vector<ObjectId> next;
  for (const auto& [id, object] : then) {
    const Successors successors = finder.Of(id, object);
    if (successors.objects.empty() && !id.IsBuiltIn()) next.push_back(id);
    for (const CatalogObject* successor : successors.objects) {
      if (successor->definition != object.definition) next.push_back(id);
    }
    // An owner passes row security, so a name alone must not give a table a new one.
    if (!successors.exact && !object.definition.empty() &&
        Common(object.privileges, successors).owner != object.privileges.owner)
      next.push_back(id);
  }
  return Reachable(next, dependents);
}

std::set<std::string> Grantees(const Privileges& privileges) {
  std::set<std::string> roles;
  for (const Grant& grant : privileges.grants) roles.insert(grant.role);
  return roles;
}

// Lets a role that has been renamed see a relation that it could read then, and whose successors it may read.
// An OID can be used again after a fork, so the relation is closed to the new name.
void ListForRenamedRoles(ObjectId id, const CatalogObject& then, const Successors& successors,
                         const std::map<std::string, std::string>& renamed, PrivilegePlan& plan) {
  Privileges as_today;
  for (Grant grant : then.privileges.grants) {
    if (!renamed.contains(grant.role)) continue;
    grant.role = renamed.at(grant.role);
    as_today.grants.insert(std::move(grant));
  }
  Privileges& privileges = plan.privileges.at(id);
  for (const Grant& grant : Common(as_today, successors).grants) {
    if (privileges.grants.contains(grant)) continue;
    const auto [closure, is_new] = plan.closures.try_emplace(id, Grantees(privileges));
    if (is_new) closure->second.insert("pg_read_all_data");
    if (is_new && std::ranges::count(plan.closed, then.name) == 0) plan.closed.push_back(then.name);
    privileges.grants.insert(grant);
  }
}

}  // namespace

std::set<std::string> AllowedNames(const CatalogObjects& then, const std::string& pattern) {
  const size_t arguments = pattern.find('(');
  std::string glob = pattern.substr(0, arguments).find('.') == std::string::npos ? "public." : "";
  for (const char c : pattern) glob += c == '*' ? std::string("*") : std::string{'\\', c};
  std::set<std::string> names;
  for (const auto& [id, object] : then) {
    const bool may_match =
        id.kind == ObjectId::kRelation || (id.kind == ObjectId::kFunction && arguments != std::string::npos);
    if (may_match && (object.name == pattern || fnmatch(glob.c_str(), object.name.c_str(), 0) == 0))
      names.insert(object.name);
  }
  return names;
}

void KeepOnlyRightsOf(const CatalogObjects& then, CatalogObjects& earlier) {
  for (const auto& [id, object] : then) {
    const auto same = earlier.find(id);
    if (same == earlier.end()) continue;
    if (same->second.privileges.owner == object.privileges.owner) {
      same->second.privileges = Common(object.privileges, {{&same->second}});
    } else {
      earlier.erase(same);
    }
  }
}

PrivilegePlan PlanPrivileges(const CatalogObjects& then, const Dependents& dependents,
                             const CatalogObjects& today, const RoleDefinitions& roles,
                             const std::set<std::string>& allowed,
                             const std::map<std::string, std::string>& renamed) {
  const SuccessorFinder finder(today);
  const std::set<ObjectId> outdated = Outdated(then, dependents, finder);
  const auto is_gone = [&](ObjectId id) {
    return !id.IsBuiltIn() && finder.Of(id, then.at(id)).objects.empty();
  };
  const auto in_doubt = [&](ObjectId id) {
    return (id.kind == ObjectId::kRelation || id.kind == ObjectId::kLargeObject) && outdated.contains(id);
  };
  PrivilegePlan plan;
  // Leaves an object to `users`, and to the grantees of its time if the operator allows it.
  const auto close = [&](ObjectId id, std::set<std::string> users) {
    const CatalogObject& object = then.at(id);
    const bool is_allowed = id.kind != ObjectId::kLargeObject && allowed.contains(object.name);
    if (is_allowed) users.merge(Grantees(object.privileges));
    const auto is_refused = [&](const Grant& grant) { return !users.contains(grant.role); };
    Privileges& privileges = plan.privileges.at(id);
    if (!is_allowed && id.kind != ObjectId::kLargeObject &&
        std::ranges::any_of(privileges.grants, [&](const Grant& grant) {
          return is_refused(grant) && grant.role != privileges.owner;
        }))
      plan.closed.push_back(object.name);
    // Functions read sequences and large objects, and no hook of PostgreSQL's sees that.
    if (id.kind == ObjectId::kLargeObject || object.relkind == 'S') {
      std::erase_if(privileges.grants, is_refused);
    } else if (users.empty() || std::ranges::any_of(privileges.grants, is_refused)) {
      plan.closures[id] = std::move(users);
    }
  };

  std::vector<ObjectId> dropped_partitions;
  for (const auto& [id, object] : then) {
    const Successors successors = finder.Of(id, object);
    Privileges& privileges = plan.privileges[id];
    privileges = successors.exact ? successors.objects[0]->privileges : Common(object.privileges, successors);
    if (id.kind == ObjectId::kFunction) {
      // A function that only some could call may have had power of its own, as one of an extension can.
      if (is_gone(id) && !allowed.contains(object.name))
        std::erase_if(privileges.grants, [](const Grant& grant) { return !grant.role.empty(); });
    } else if (object.parent != 0 && is_gone(id) && !today.contains(id) &&
               object.proof == CatalogObject::kPlain) {
      dropped_partitions.push_back(id);
    } else if (in_doubt(id)) {
      close(id, {});
    }
  }

  const WholeReaders whole_readers(then, dependents, plan, roles);
  for (const ObjectId id : MayGoByOldRows(then, dependents)) {
    if (!in_doubt(id)) close(id, whole_readers.Of(id, Grantees(plan.privileges[id])));
  }
  for (const ObjectId id : dropped_partitions) {
    ObjectId table = id;
    while (std::ranges::binary_search(dropped_partitions, table)) table.oid = then.at(table).parent;
    close(id, whole_readers.Of(table, Grantees(plan.privileges[id])));
  }
  for (const auto& [id, object] : then) {
    if (id.kind == ObjectId::kRelation && object.relkind != 'S' && !renamed.empty())
      ListForRenamedRoles(id, object, finder.Of(id, object), renamed, plan);
  }
  // `then` leaves out the built-in functions that had default privileges.
  for (const auto& [id, object] : today) {
    if (id.kind == ObjectId::kFunction && id.IsBuiltIn()) plan.privileges.try_emplace(id, object.privileges);
  }
  return plan;
}

}  // namespace pgdiode
