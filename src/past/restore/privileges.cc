#include "past/restore/privileges.h"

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

// The objects whose old definition may show what today's hides, and all that use them.
std::set<ObjectId> Outdated(const CatalogObjects& then, const Dependents& dependents,
                            const SuccessorFinder& finder) {
  std::vector<ObjectId> next;
  for (const auto& [id, object] : then) {
    const Successors successors = finder.Of(id, object);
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

}  // namespace

PrivilegePlan PlanPrivileges(const CatalogObjects& then, const Dependents& dependents,
                             const CatalogObjects& today, const RoleDefinitions& roles,
                             const std::set<std::string>& allowed) {
  const SuccessorFinder finder(today);
  const std::set<ObjectId> outdated = Outdated(then, dependents, finder);
  PrivilegePlan plan;
  // Leaves an object with only `grants`, and with those of its time if the operator allows it.
  const auto narrow = [&](ObjectId id, std::set<Grant> grants) {
    const CatalogObject& object = then.at(id);
    const bool is_allowed = id.kind != ObjectId::kLargeObject && allowed.contains(object.name);
    Privileges& privileges = plan.privileges[id];
    bool closed = false;
    for (const Grant& grant : privileges.grants) {
      if (is_allowed && object.privileges.grants.contains(grant)) grants.insert(grant);
      closed |= !is_allowed && grant.role != privileges.owner && !grants.contains(grant);
    }
    if (closed && id.kind == ObjectId::kRelation && !object.is_child) plan.closed.push_back(object.name);
    privileges.grants = std::move(grants);
  };
  for (const auto& [id, object] : then) {
    const Successors successors = finder.Of(id, object);
    const bool gone = successors.objects.empty() && !id.IsBuiltIn();
    // A schema holds no rows, and any other function reads with its caller's rights.
    const bool shows_data =
        id.kind == ObjectId::kRelation || id.kind == ObjectId::kLargeObject || object.privileged;
    const bool in_doubt = shows_data && (gone || outdated.contains(id));

    Privileges& privileges = plan.privileges[id];
    privileges = successors.exact && !in_doubt ? successors.objects[0]->privileges
                                               : Common(object.privileges, successors);
    // A function that only some could call may have had power of its own, as one of an extension can.
    if (gone && id.kind == ObjectId::kFunction && !allowed.contains(object.name))
      std::erase_if(privileges.grants, [](const Grant& grant) { return !grant.role.empty(); });
    if (in_doubt) narrow(id, {});
  }
  for (auto& [id, grants] : GrantsThatNeedNoRows(then, dependents, plan.privileges, roles))
    narrow(id, std::move(grants));
  // `then` leaves out the built-in functions that had default privileges.
  for (const auto& [id, object] : today) {
    if (id.kind == ObjectId::kFunction && id.IsBuiltIn()) plan.privileges.try_emplace(id, object.privileges);
  }
  return plan;
}

}  // namespace pgdiode
