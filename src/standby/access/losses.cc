#include "standby/access/losses.h"

#include <spdlog/spdlog.h>

#include "primary/rights_queries.h"
#include "standby/access/setback.h"

namespace pgdiode {
namespace {

constexpr Duration kPatience = 10s;

// Those of a set of rights that one role can use, whoever holds them.
using Usable = std::set<std::pair<Right::Kind, uint32_t>>;

Usable UsableBy(const std::set<Oid>& reach, const std::set<Right>& rights) {
  Usable usable;
  for (const Right& right : rights) {
    if (reach.contains(right.role)) usable.emplace(right.kind, right.part);
  }
  return usable;
}

bool Loses(const Usable& before, const Usable& after) {
  const auto has = [](const Usable& usable, Right::Kind kind) {
    return std::ranges::any_of(usable, [&](const auto& right) { return right.first == kind; });
  };
  const bool restricted = has(after, Right::kRestrict);
  // A policy is nothing to one who cannot read the table.
  if ((restricted || has(before, Right::kRestrict)) && !has(before, Right::kUse)) return false;
  const auto is_lost = [&](const auto& right) {
    if (after.contains(right) || right.first == Right::kRestrict) return false;
    if (right.first == Right::kPermit) return restricted;
    if (right.first == Right::kName) return has(before, Right::kUse);
    return right.first != Right::kUse || !after.contains({Right::kUse, 0});
  };
  const auto is_imposed = [&](const auto& right) {
    return right.first == Right::kRestrict && !before.contains(right);
  };
  return std::ranges::any_of(before, is_lost) || std::ranges::any_of(after, is_imposed);
}

// In an outline, an object has been dropped if even its owner is no longer named. The first superuser never
// is, so only the WAL tells what it has dropped.
std::set<Right> WithoutDropped(std::set<Right> before, const std::set<Right>& after, const Roles& roles,
                               Oid database) {
  std::set<uint32_t> dropped;
  for (const Right& right : before) {
    if (right.kind == Right::kOwn || roles.dropped.contains({database, HashOid(right.part)}))
      dropped.insert(right.part);
  }
  for (const Right& right : after) dropped.erase(right.part);
  std::erase_if(before, [&](const Right& right) { return dropped.contains(right.part); });
  return before;
}

// Names each policy by the hash of its wording, which a sender of 0.4.0 reports in an entry of its own.
std::set<Right> ByWording(const std::set<Right>& rights) {
  std::map<uint32_t, uint32_t> wordings;
  for (const Right& right : rights) {
    if (right.kind == Right::kWording) wordings[right.part] = right.role;
  }
  std::set<Right> renamed;
  for (Right right : rights) {
    if ((right.kind == Right::kPermit || right.kind == Right::kRestrict) && wordings.contains(right.part))
      right.part = wordings[right.part];
    if (right.kind != Right::kWording) renamed.insert(right);
  }
  return renamed;
}

struct Change {
  Oid database;
  std::set<Right> before;
  std::set<Right> after;
};

}  // namespace

Losses FindLosses(const Roles& roles, const RightsReport& standby, const RightsReport& plant) {
  Graph groups_before;
  for (const auto& [oid, role] : roles.by_oid) {
    for (const Oid group : role.member_of) {
      if (!role.only_administers.contains(group)) groups_before[oid].insert(group);
    }
  }
  Graph groups_after = groups_before;
  for (const auto& [securable, holders] : plant) {
    for (const Right& right : holders.rights) {
      const auto member = roles.by_oid.find(right.role);
      const bool idle = member != roles.by_oid.end() && member->second.only_administers.contains(right.part);
      if (right.kind == Right::kInherit || right.kind == Right::kSet ||
          (right.kind == Right::kMember && !idle))
        groups_after[right.role].insert(right.part);
    }
  }
  const bool regrouped = groups_after != groups_before;
  std::vector<Change> changes;
  for (const auto& [securable, holders] : plant) {
    const auto here = standby.find(securable);
    if (here == standby.end()) continue;
    const std::set<Right>& before = here->second.rights;
    if (before == holders.rights && !(regrouped && holders.RestrictsByName())) continue;
    if (securable.kind == Securable::kOutline) {
      changes.push_back({securable.database,
                         WithoutDropped(before, holders.rights, roles, securable.database), holders.rights});
    } else {
      changes.push_back({securable.database, before, ByWording(holders.rights)});
    }
  }

  Losses losses;
  for (const auto& [oid, role] : roles.by_oid) {
    if (!role.login || changes.empty()) continue;
    std::set<Oid> before = Reach(groups_before, oid);
    std::set<Oid> after = Reach(groups_after, oid);
    for (const Change& change : changes) {
      const auto owner = roles.owners.find(change.database);
      for (std::set<Oid>* reach : {&before, &after}) {
        reach->insert(kPublic);
        reach->erase(kDatabaseOwner);
        if (owner != roles.owners.end() && reach->contains(owner->second)) reach->insert(kDatabaseOwner);
      }
      if (!losses.contains({oid, change.database}) &&
          Loses(UsableBy(before, change.before), UsableBy(after, change.after))) {
        losses.emplace(oid, change.database);
      }
    }
  }
  return losses;
}

Result<Losses> LossFinder::Find(Connection& session, const Connect& connect, const Roles& roles,
                                const RightsReport& plant, Lsn catalogs) {
  const auto unreported = [&](const auto& entry) { return !plant.contains(entry.first); };
  std::erase_if(standby_, unreported);
  std::erase_if(asked_, unreported);
  if (plant.empty()) unread_.clear();
  if (plant.empty()) return Losses();

  std::map<Oid, std::vector<Securable>> wanted;  // By the database to ask in, or 0 for any.
  for (const auto& entry : plant) {
    const Securable& securable = entry.first;
    if (const auto asked = asked_.find(securable); asked == asked_.end() || asked->second != catalogs)
      wanted[IsInOwnDatabase(securable.kind) ? securable.database : 0].push_back(securable);
  }
  const auto ask = [&](Oid database, const std::vector<Securable>& securables) -> Result<RightsReport> {
    std::set<Oid> oids;
    for (const Securable& securable : securables) {
      if (database != 0 || securable.kind == Securable::kOutline) oids.insert(securable.oid);
    }
    if (database == 0) return ReadSharedRights(session, oids);
    if (!roles.databases.contains(database)) return RightsReport();
    Connection inside = TRY(connect(roles.databases.at(database)));
    return ReadObjectRights(inside, database, oids);
  };
  std::erase_if(unread_, [&](const auto& entry) { return !wanted.contains(entry.first); });
  for (const auto& [database, securables] : wanted) {
    Result<RightsReport> read = ask(database, securables);
    // What was last read there stands, and the other databases must not wait for it.
    if (!read) spdlog::debug("cannot read the standby's rights: {}", read.error().Text());
    unread_[database].Set(!read && SetbackIn(read.error()) != Setback::kInTheWay);
    if (!read) continue;
    for (const Securable& securable : securables) {
      asked_[securable] = catalogs;
      standby_.erase(securable);
      standby_.insert(read->extract(securable));
    }
  }

  // Once replay has passed an entry, a right that it lacks may be a later grant.
  const Lsn replayed = TRY(ParseLsn(TRY(session.QueryValue("SELECT pg_last_wal_replay_lsn()"))));
  std::erase_if(standby_, [&](const auto& entry) {
    return plant.at(entry.first).at <= replayed && asked_.erase(entry.first) > 0;
  });
  Losses losses = FindLosses(roles, standby_, plant);
  // If it cannot be known who has lost what, all may have.
  for (const auto& [database, unread] : unread_) {
    if (!unread.Over(kPatience)) continue;
    for (const auto& role : roles.by_oid) losses.emplace(role.first, database);
  }
  return losses;
}

}  // namespace pgdiode
