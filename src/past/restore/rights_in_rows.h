// A view, a function or a policy can hide a row because of a value in that row, in another row or in another
// table. A server of the past has only the old values, and cannot tell which of them were rights.
#pragma once

#include <optional>

#include "past/restore/privileges.h"

namespace pgdiode {

// The nodes in `next`, and all to which `edges` lead from them.
template <typename Node>
std::set<Node> Reachable(std::vector<Node> next, const std::multimap<Node, Node>& edges) {
  std::set<Node> found;
  while (!next.empty()) {
    const auto [node, is_new] = found.insert(std::move(next.back()));
    next.pop_back();
    for (auto [at, end] = edges.equal_range(*node); is_new && at != end; ++at) next.push_back(at->second);
  }
  return found;
}

// The objects that are not proven to show a reader only what today's grants alone allow.
std::set<ObjectId> MayGoByOldRows(const CatalogObjects& objects, const Dependents& dependents);

// Finds the roles from which no row can hide anything, since they may read all of an object's tables in full.
class WholeReaders {
 public:
  // `objects` and `plan` must outlive this. It goes by what the plan says at each call.
  WholeReaders(const CatalogObjects& objects, const Dependents& dependents, const PrivilegePlan& plan,
               const RoleDefinitions& roles);

  // Those among `grantees` and their members. The role "" is PUBLIC.
  std::set<std::string> Of(ObjectId id, const std::set<std::string>& grantees) const;

 private:
  std::optional<std::set<ObjectId>> NeededGrants(ObjectId id) const;
  bool HasAll(const std::string& role, const std::set<ObjectId>& needed) const;

  const CatalogObjects& objects_;
  const PrivilegePlan& plan_;
  Dependents uses_;
  // Only where the member inherits the group's privileges.
  std::multimap<std::string, std::string> groups_;
  std::multimap<std::string, std::string> members_;
};

}  // namespace pgdiode
