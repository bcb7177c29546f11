#include "standby/access/withdrawals.h"

#include <bit>

#include "standby/access/losses.h"

namespace pgdiode {
namespace {

std::optional<Right> NameOf(const Holders& holders) {
  for (const Right::Kind kind : {Right::kObjectName, Right::kViewName}) {
    if (const auto part = holders.Find(kind)) return Right{Right::kObjectName, *part};
  }
  return std::nullopt;
}

// For each role that can log in, all whose rights it can use.
std::map<Oid, std::set<Oid>> Reaches(const Roles& roles) {
  Graph graph;
  for (const auto& [oid, role] : roles.by_oid) graph[oid] = role.member_of;
  std::map<Oid, std::set<Oid>> reaches;
  for (const auto& [oid, role] : roles.by_oid) {
    if (role.login) (reaches[oid] = Reach(graph, oid)).insert(kPublic);
  }
  return reaches;
}

// A range of large objects with one owner.
struct Owned {
  Oid first = 0;
  Oid last = 0;
  Oid owner = 0;
};

// Those of the objects that somebody can read as their owner. They have no holes.
std::vector<Owned> Ranges(const Holders& block) {
  std::vector<Owned> ranges;
  for (const Right& word : block.rights) {
    for (uint32_t bits = word.kind == Right::kPresent ? word.role : 0; bits != 0; bits &= bits - 1) {
      const Oid object = word.part + std::countr_zero(bits);
      const auto end = block.rights.lower_bound({Right::kOwn, object});
      if (end == block.rights.end()) continue;
      if (ranges.empty() || ranges.back().owner != end->role || ranges.back().last + 1 != object)
        ranges.push_back({object, 0, end->role});
      ranges.back().last = object;
    }
  }
  return ranges;
}

// The parts of `range` that lie in none of `plant`, or in one with another owner. That owner, or kPublic,
// comes with each.
std::vector<Owned> Lost(const Owned& range, const std::vector<Owned>& plant) {
  std::vector<Owned> lost;
  uint64_t next = range.first;
  for (auto now = std::ranges::lower_bound(plant, range.first, {}, &Owned::last);
       now != plant.end() && now->first <= range.last; ++now) {
    if (next < now->first) lost.push_back({static_cast<Oid>(next), now->first - 1, kPublic});
    const Owned common{std::max(range.first, now->first), std::min(range.last, now->last), now->owner};
    if (now->owner != range.owner) lost.push_back(common);
    next = uint64_t{common.last} + 1;
  }
  if (next <= range.last) lost.push_back({static_cast<Oid>(next), range.last, kPublic});
  return lost;
}

}  // namespace

bool IsDropped(const RightsReport& plant, const Securable& object, Lsn since) {
  const Right listing = Listing(object);
  const auto drop = plant.find({object.database, Securable::kDrop, object.oid});
  const auto list = plant.find({object.database, Securable::kObjects, object.database});
  return (drop != plant.end() && drop->second.at > since && drop->second.rights.contains(listing)) ||
         (list != plant.end() && list->second.at > since && !list->second.rights.contains(listing));
}

RightsReport DropsIn(const RightsReport& plant) {
  RightsReport drops;
  for (const auto& [object, holders] : plant) {
    if (!IsListed(object) || !IsDropped(plant, object, holders.at)) continue;
    Holders& drop = drops[{object.database, Securable::kDrop, object.oid}];
    drop.at = std::max(drop.at, holders.at + 1);
    drop.rights.insert(Listing(object));
  }
  return drops;
}

Withdrawals CloseDropped(const Roles& roles, const RightsReport& dropped, const RightsReport& plant,
                         std::set<Securable>& redefined) {
  if (dropped.empty()) return {};
  std::map<Securable, const Holders*> named;  // The OID of each key is the hash of a name.
  RightsReport memberships;
  for (const auto& [securable, holders] : plant) {
    if (securable.kind == Securable::kMemberships) memberships[securable] = holders;
    const auto name = NameOf(holders);
    if (!name || IsDropped(plant, securable, holders.at)) continue;
    const Holders*& latest = named[{securable.database, securable.kind, name->part}];
    if (!latest || latest->at < holders.at) latest = &holders;
  }
  Withdrawals withdrawals;
  for (const auto& [object, before] : dropped) {
    const auto name = NameOf(before);
    const auto successor = name ? named.find({object.database, object.kind, name->part}) : named.end();
    const bool same = successor != named.end() &&
                      successor->second->Find(Right::kDefinition) == before.Find(Right::kDefinition);
    if (name && object.kind == Securable::kFunction &&
        before.rights.contains(*name)) {  // Not SECURITY DEFINER.
      if (successor != named.end() && !same) redefined.insert(object);
    } else if (!same) {
      withdrawals.insert({object, object.oid});
    } else if (!successor->second->GrantsTheSame(before)) {
      RightsReport after = memberships;
      after[object] = *successor->second;
      for (const auto& loss : FindLosses(roles, {{object, before}}, after))
        withdrawals.insert({object, object.oid, loss.first});
    }
  }
  return withdrawals;
}

Withdrawals CloseParts(const Roles& roles, const RightsReport& standby, const RightsReport& plant) {
  Withdrawals withdrawals;
  std::map<Oid, std::set<Oid>> reaches;
  // Closes it to the members of `loser`, except those of a role among `keepers`.
  const auto close = [&](Withdrawal withdrawal, Oid loser, const std::set<Oid>& keepers) {
    if (reaches.empty()) reaches = Reaches(roles);
    for (const auto& [role, reach] : reaches) {
      withdrawal.role = role;
      if (reach.contains(loser) && std::ranges::find_first_of(reach, keepers) == reach.end())
        withdrawals.insert(withdrawal);
    }
  };
  for (const auto& [securable, before] : standby) {
    const Holders& after = plant.at(securable);
    if (securable.kind == Securable::kLargeObjectOwners && before.rights != after.rights) {
      const std::vector<Owned> now = Ranges(after);
      for (const Owned& range : Ranges(before)) {
        for (const Owned& lost : Lost(range, now)) {
          close({{securable.database, Securable::kLargeObject, lost.first}, lost.last}, range.owner,
                lost.owner == kPublic ? std::set<Oid>() : std::set{lost.owner});
        }
      }
    }
    if (securable.kind != Securable::kRelation || !after.Find(Right::kDropped)) continue;
    std::set<Oid> read_all;
    for (const Right& right : after.rights) {
      if (right.kind == Right::kUse && right.part == 0) read_all.insert(right.role);
    }
    for (const Right& right : before.rights) {
      if (right.kind == Right::kUse && after.rights.contains({Right::kDropped, right.part, kPublic}))
        close({.first = securable, .last = securable.oid, .column = right.part}, right.role, read_all);
    }
  }
  return withdrawals;
}

}  // namespace pgdiode
