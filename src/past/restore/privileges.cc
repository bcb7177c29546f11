#include "past/restore/privileges.h"

#include <algorithm>
#include <functional>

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

// Those objects, and all that use them. It goes on from an object only if `passes_on` says so.
std::set<ObjectId> WithUsers(std::vector<ObjectId> next, const Dependents& dependents,
                             const std::function<bool(ObjectId)>& passes_on) {
  std::set<ObjectId> found;
  while (!next.empty()) {
    const ObjectId id = next.back();
    next.pop_back();
    if (!found.insert(id).second || !passes_on(id)) continue;
    for (auto [at, end] = dependents.equal_range(id); at != end; ++at) next.push_back(at->second);
  }
  return found;
}

// The objects that ask who their reader is, and use two tables or more. One table may then list who could
// read the other, as of that time.
std::vector<ObjectId> ReaderLookups(const CatalogObjects& then, const Dependents& dependents) {
  const auto is_table = [&](ObjectId id) {
    return id.kind == ObjectId::kRelation && then.contains(id) && !then.at(id).is_view;
  };
  std::vector<ObjectId> asking;
  std::map<ObjectId, int> tables_used;
  for (const auto& [id, object] : then) {
    if (object.asks_who_reads) asking.push_back(id);
    if (is_table(id)) WithUsers({id}, dependents, [&](ObjectId user) { return ++tables_used[user] <= 2; });
  }
  std::vector<ObjectId> lookups;
  for (const ObjectId id : WithUsers(asking, dependents, std::not_fn(is_table))) {
    if (tables_used[id] >= 2) lookups.push_back(id);
  }
  return lookups;
}

// The objects whose old definition may show what today's hides, and all that use them.
std::set<ObjectId> Outdated(const CatalogObjects& then, const Dependents& dependents,
                            const SuccessorFinder& finder) {
  std::vector<ObjectId> next = ReaderLookups(then, dependents);
  for (const auto& [id, object] : then) {
    if (object.policy_reads_tables) next.push_back(id);
    const Successors successors = finder.Of(id, object);
    for (const CatalogObject* successor : successors.objects) {
      if (successor->definition != object.definition) next.push_back(id);
    }
    // An owner passes row security, so a name alone must not give a table a new one.
    if (!successors.exact && !object.definition.empty() &&
        Common(object.privileges, successors).owner != object.privileges.owner)
      next.push_back(id);
  }
  return WithUsers(next, dependents, [](ObjectId) { return true; });
}

}  // namespace

PrivilegePlan PlanPrivileges(const CatalogObjects& then, const Dependents& dependents,
                             const CatalogObjects& today, const std::set<std::string>& allowed) {
  const SuccessorFinder finder(today);
  const std::set<ObjectId> outdated = Outdated(then, dependents, finder);
  PrivilegePlan plan;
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
    if (gone && id.kind == ObjectId::kFunction)
      std::erase_if(privileges.grants, [](const Grant& grant) { return !grant.role.empty(); });
    if (!in_doubt || (id.kind == ObjectId::kRelation && allowed.contains(object.name))) continue;
    const bool had_readers = std::ranges::any_of(
        privileges.grants, [&](const Grant& grant) { return grant.role != privileges.owner; });
    if (id.kind == ObjectId::kRelation && had_readers && !object.is_child) plan.closed.push_back(object.name);
    privileges.grants.clear();
  }
  // `then` leaves out the built-in functions that had default privileges.
  for (const auto& [id, object] : today) {
    if (id.kind == ObjectId::kFunction && id.IsBuiltIn()) plan.privileges.try_emplace(id, object.privileges);
  }
  return plan;
}

}  // namespace pgdiode
