// A view, a privileged function or a policy can restrict its readers by a list in a table. A server of the
// past has only the old list, and cannot tell it from other data.
#pragma once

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

// For each such object that reads tables more than once, or reads unknown ones, what is left of its grants in
// `privileges`: those of the roles that may read all of its tables in full, from which no list hides
// anything.
std::map<ObjectId, std::set<Grant>> GrantsThatNeedNoRows(const CatalogObjects& objects,
                                                         const Dependents& dependents,
                                                         const std::map<ObjectId, Privileges>& privileges,
                                                         const RoleDefinitions& roles);

}  // namespace pgdiode
