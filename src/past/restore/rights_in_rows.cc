#include "past/restore/rights_in_rows.h"

#include <algorithm>
#include <optional>

namespace pgdiode {
namespace {

bool IsTable(ObjectId id, const CatalogObject& object) {
  return id.kind == ObjectId::kRelation && object.view == CatalogObject::kNoView;
}

// The objects that read tables more than once, themselves or through others. A table counts as one read, and
// an opaque object as two.
std::set<ObjectId> WithSeveralReads(const CatalogObjects& objects, const Dependents& dependents) {
  std::vector<ObjectId> next;
  for (const auto& [id, object] : objects) {
    if (IsTable(id, object)) next.push_back(id);
    if (object.opaque) next.insert(next.end(), {id, id});
  }
  std::set<ObjectId> once;
  std::set<ObjectId> twice;
  while (!next.empty()) {
    const ObjectId id = next.back();
    next.pop_back();
    if (!once.insert(id).second && !twice.insert(id).second) continue;
    for (auto [at, end] = dependents.equal_range(id); at != end; ++at) next.push_back(at->second);
  }
  return twice;
}

// The tables and schemas on which a role needs a grant to read all that an object could show. No grants are
// enough if a table has row security, or if unknown tables are read with the owner's rights.
std::optional<std::set<ObjectId>> NeededGrants(ObjectId id, const CatalogObjects& objects,
                                               const Dependents& uses) {
  const bool calls_as_owner =
      objects.at(id).privileged || objects.at(id).view == CatalogObject::kMaterialized;
  std::set<ObjectId> needed;
  for (const ObjectId used : Reachable({id}, uses)) {
    const auto found = objects.find(used);
    if (found == objects.end() || (found->second.opaque && calls_as_owner)) return std::nullopt;
    if (!IsTable(used, found->second)) continue;
    if (!found->second.definition.empty()) return std::nullopt;
    needed.insert({used, {ObjectId::kSchema, found->second.schema}});
  }
  return needed;
}

// Which roles have the privileges of which others. The role "" is PUBLIC.
class Inheritance {
 public:
  explicit Inheritance(const RoleDefinitions& roles) {
    for (const auto& [name, role] : roles) {
      Add(name, "");
      for (const auto& [group, membership] : role.member_of) {
        if (membership.inherit) Add(name, group);
      }
    }
  }

  // Both include the role itself.
  std::set<std::string> GroupsOf(const std::string& role) const { return Reachable({role}, groups_); }
  std::set<std::string> MembersOf(const std::string& role) const { return Reachable({role}, members_); }

 private:
  void Add(const std::string& member, const std::string& group) {
    groups_.emplace(member, group);
    members_.emplace(group, member);
  }

  std::multimap<std::string, std::string> groups_;
  std::multimap<std::string, std::string> members_;
};

// Whether it can show its user what that user could not read without it, or hides rows itself.
bool MayRestrict(ObjectId id, const CatalogObject& object) {
  return id.kind == ObjectId::kFunction ? object.privileged : object.view != CatalogObject::kSecurityInvoker;
}

}  // namespace

std::map<ObjectId, std::set<Grant>> GrantsThatNeedNoRows(const CatalogObjects& objects,
                                                         const Dependents& dependents,
                                                         const std::map<ObjectId, Privileges>& privileges,
                                                         const RoleDefinitions& roles) {
  const Inheritance inheritance(roles);
  const auto has_all = [&](const std::string& role, const std::set<ObjectId>& needed) {
    const std::set<std::string> groups = inheritance.GroupsOf(role);
    const auto applies = [&](const Grant& grant) { return grant.column == 0 && groups.contains(grant.role); };
    return std::ranges::all_of(needed, [&](ObjectId id) {
      return privileges.contains(id) && std::ranges::any_of(privileges.at(id).grants, applies);
    });
  };
  Dependents uses;
  for (const auto& [used, user] : dependents) uses.emplace(user, used);

  std::map<ObjectId, std::set<Grant>> left;
  for (const ObjectId id : WithSeveralReads(objects, dependents)) {
    if (!objects.contains(id) || !MayRestrict(id, objects.at(id))) continue;
    std::set<Grant>& grants = left[id];
    const std::optional<std::set<ObjectId>> needed = NeededGrants(id, objects, uses);
    if (!needed) continue;
    for (const Grant& grant : privileges.at(id).grants) {
      if (has_all(grant.role, *needed)) {
        grants.insert(grant);
        continue;
      }
      for (const std::string& member : inheritance.MembersOf(grant.role)) {
        if (has_all(member, *needed))
          grants.insert({grant.column, grant.column_name, member, grant.privilege});
      }
    }
  }
  return left;
}

}  // namespace pgdiode
