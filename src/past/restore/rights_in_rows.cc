#include "past/restore/rights_in_rows.h"

#include <algorithm>

namespace pgdiode {

std::set<ObjectId> MayGoByOldRows(const CatalogObjects& objects, const Dependents& dependents) {
  std::vector<ObjectId> unproven;
  for (const auto& [id, object] : objects) {
    if (object.proof != CatalogObject::kPlain && object.proof != CatalogObject::kCallersRights)
      unproven.push_back(id);
  }
  std::set<ObjectId> found = Reachable(unproven, dependents);
  std::erase_if(found, [&](ObjectId id) {
    return !objects.contains(id) || objects.at(id).proof == CatalogObject::kCallersRights;
  });
  return found;
}

WholeReaders::WholeReaders(const CatalogObjects& objects, const Dependents& dependents,
                           const PrivilegePlan& plan, const RoleDefinitions& roles)
    : objects_(objects), plan_(plan) {
  for (const auto& [used, user] : dependents) uses_.emplace(user, used);
  for (const auto& [name, role] : roles) {
    groups_.emplace(name, "");
    for (const auto& [group, membership] : role.member_of) {
      if (membership.inherit) groups_.emplace(name, group);
    }
  }
  for (const auto& [member, group] : groups_) members_.emplace(group, member);
}

std::set<std::string> WholeReaders::Of(ObjectId id, const std::set<std::string>& grantees) const {
  std::set<std::string> found;
  const std::optional<std::set<ObjectId>> needed = NeededGrants(id);
  if (!needed) return found;
  for (const std::string& grantee : grantees) {
    if (HasAll(grantee, *needed)) {
      found.insert(grantee);
      continue;
    }
    for (const std::string& member : Reachable({grantee}, members_)) {
      if (HasAll(member, *needed)) found.insert(member);
    }
  }
  return found;
}

// The tables and schemas on which a role needs a grant to read all that an object could show. No grants are
// enough if a table has row security, or if it is not known what the object reads.
std::optional<std::set<ObjectId>> WholeReaders::NeededGrants(ObjectId id) const {
  // A system view, such as pg_stats, shows its caller's share.
  const auto is_pure = [&](ObjectId each) {
    return !each.IsBuiltIn() && objects_.contains(each) && objects_.at(each).pure;
  };
  std::set<ObjectId> needed;
  for (const ObjectId used : Reachable({id}, uses_)) {
    const auto found = objects_.find(used);
    if (found == objects_.end() || found->second.proof == CatalogObject::kNone) return std::nullopt;
    const CatalogObject& object = found->second;
    // A materialized view has called its functions as its owner, also those of the views that it reads.
    if (object.relkind == 'm' && !std::ranges::all_of(Reachable({used}, uses_), is_pure)) return std::nullopt;
    if (object.relkind == 'v' || object.relkind == 'm') continue;
    if (!object.definition.empty()) return std::nullopt;
    needed.insert({used, {ObjectId::kSchema, object.schema}});
  }
  return needed;
}

bool WholeReaders::HasAll(const std::string& role, const std::set<ObjectId>& needed) const {
  const std::set<std::string> groups = Reachable({role}, groups_);
  const auto is_ours = [&](const std::string& name) { return groups.contains(name); };
  const auto applies = [&](const Grant& grant) { return grant.column == 0 && is_ours(grant.role); };
  return std::ranges::all_of(needed, [&](ObjectId id) {
    return plan_.privileges.contains(id) && std::ranges::any_of(plan_.privileges.at(id).grants, applies) &&
           (!plan_.closures.contains(id) || std::ranges::any_of(plan_.closures.at(id), is_ours));
  });
}

}  // namespace pgdiode
