#include "standby/access/losses.h"

#include <spdlog/spdlog.h>

#include "primary/rights/rights_queries.h"
#include "standby/access/other_cluster.h"
#include "standby/access/setback.h"
#include "standby/access/withdrawals.h"

namespace pgdiode {
namespace {

constexpr Duration kPatience = 10s;
constexpr Oid kReadAllData = 6181;
constexpr size_t kMostWithdrawals = 100'000;  // Beyond this, their databases are closed instead.

// Those of a set of rights that one role can use, whoever holds them.
using Usable = std::set<std::pair<Right::Kind, uint32_t>>;

bool IsDescription(const Right& right) {
  return right.kind == Right::kDefinition || right.kind == Right::kParent || right.kind == Right::kViewName ||
         right.kind == Right::kObjectName;
}

Usable UsableBy(const std::set<Oid>& reach, const std::set<Right>& rights) {
  Usable usable;
  for (const Right& right : rights) {
    if (!IsDescription(right) && reach.contains(right.role)) usable.emplace(right.kind, right.part);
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

struct Change {
  Oid database = 0;
  bool at_login = false;
  std::set<Right> before;
  std::set<Right> after;

  bool operator<(const Change& other) const {
    return std::tie(database, at_login, before, after) <
           std::tie(other.database, other.at_login, other.before, other.after);
  }
};
// One command can change many thousands of tables in the same way. Each role is judged once for all of them.
using Changes = std::map<Change, std::vector<Securable>>;

void AddChange(const Securable& securable, std::set<Right> before, std::set<Right> after, Changes& changes) {
  std::erase_if(before, IsDescription);
  std::erase_if(after, IsDescription);
  // A grant takes nothing away, and nor does a new membership, unless there is row security.
  if (std::ranges::find(after, Right::kRestrict, &Right::kind) == after.end() &&
      std::includes(after.begin(), after.end(), before.begin(), before.end()))
    return;
  changes[{securable.database, securable.kind == Securable::kConnect, std::move(before), std::move(after)}]
      .push_back(securable);
}

// Whose rights each role can use, on the standby and with the plant's new memberships.
struct Groups {
  Graph before;
  Graph after;
};
enum class Way { kAny, kInherited };

Groups FindGroups(const Roles& roles, const RightsReport& plant, Way way) {
  Groups groups;
  for (const auto& [oid, role] : roles.by_oid) {
    const std::set<Oid>& idle = way == Way::kAny ? role.only_administers : role.not_inherited;
    for (const Oid group : role.member_of) {
      if (!idle.contains(group)) groups.before[oid].insert(group);
    }
    groups.after[oid] = groups.before[oid];
    const auto reported = plant.find({0, Securable::kMemberships, oid});
    if (reported == plant.end()) continue;
    for (const Right& right : reported->second.rights) {
      const bool plain = right.kind == Right::kMember && !idle.contains(right.part);
      if (right.kind == Right::kInherit ||
          (way == Way::kAny ? plain || right.kind == Right::kSet : plain && role.inherits_any))
        groups.after[oid].insert(right.part);
    }
  }
  return groups;
}

// Adds the memberships that no catalog lists, in place of those in another database.
void EnterDatabase(const Roles& roles, Oid database, std::set<Oid>& reach) {
  const auto owner = roles.owners.find(database);
  reach.insert(kPublic);
  reach.erase(kDatabaseOwner);
  if (owner != roles.owners.end() && reach.contains(owner->second)) reach.insert(kDatabaseOwner);
}

// Whether the plant lacks a definition or a parent that the standby has.
bool Lacks(const Holders& plant, const Holders& standby, Right::Kind kind) {
  return std::ranges::any_of(standby.rights, [&](const Right& right) {
    return right.kind == kind && !plant.rights.contains(right);
  });
}

bool IsExempt(const Usable& usable) { return usable.contains({Right::kPermit, 0}); }

bool ReadsWhole(const Usable& usable) {
  return usable.contains({Right::kUse, 0}) && usable.contains({Right::kName, 0}) &&
         (!usable.contains({Right::kRestrict, 0}) || IsExempt(usable));
}

// A view needs no right to its table's schema, and no policy binds a table's owner.
bool LosesAsOwner(Usable before, Usable after) {
  const bool exempt = IsExempt(after);
  for (Usable* usable : {&before, &after}) {
    std::erase_if(*usable, [&](const auto& right) {
      return right.first == Right::kName || (exempt && right.first != Right::kUse);
    });
  }
  return Loses(before, after);
}

Remainder RemainderOf(const Usable& before, Usable after) {
  Remainder left;
  for (const auto& [kind, part] : after) {
    if (kind == Right::kUse) left.columns.insert(part);
  }
  bool loses_column = false;
  for (const auto& right : before) {
    if (right.first == Right::kUse) loses_column |= after.insert(right).second;
  }
  if (!loses_column) left.columns.insert(0);
  left.all_rows = !LosesAsOwner(before, std::move(after));
  return left;
}

std::optional<uint32_t> ViewName(const Holders& holders) { return holders.Find(Right::kViewName); }

// What the standby is asked about an entry depends on this, besides the entry's key.
std::optional<uint64_t> Question(const Securable& securable, const Holders& holders) {
  if (securable.kind == Securable::kObjects || securable.kind == Securable::kDrop) return holders.at;
  return ViewName(holders);
}

// What one database of the standby has of `securables`. `dropped` gets the objects that the plant has
// dropped, by the entry that says so.
Result<RightsReport> ReadCounterparts(Connection& inside, const std::vector<Securable>& securables,
                                      const RightsReport& plant, std::map<Securable, RightsReport>& dropped) {
  const Oid database = securables.front().database;
  std::set<Oid> oids;
  std::set<Oid> blocks;
  std::set<uint32_t> names;
  std::map<Securable, std::set<Right>> missing;
  for (const Securable& securable : securables) {
    const Holders& holders = plant.at(securable);
    if (const auto name = ViewName(holders)) names.insert(*name);
    (securable.kind == Securable::kLargeObjectOwners ? blocks : oids).insert(securable.oid);
    if (securable.kind == Securable::kDrop) missing[securable] = holders.rights;
    if (securable.kind != Securable::kObjects) continue;
    std::set<Right>& listings = missing[securable] = TRY(ReadListings(inside, database));
    std::erase_if(listings, [&](const Right& listing) { return holders.rights.contains(listing); });
    for (const Right& listing : listings) oids.insert(listing.part);
  }
  RightsReport read;
  if (!oids.empty()) read = TRY(ReadObjectRights(inside, database, oids, names));
  if (!blocks.empty())
    read.merge(TRY(ReadLargeObjectOwners(inside, database, *blocks.begin(), *blocks.rbegin())));
  for (const auto& [securable, listings] : missing) {
    RightsReport& objects = dropped[securable] = {};
    for (const Right& listing : listings) {
      const auto found = read.find({database, static_cast<Securable::Kind>(listing.role), listing.part});
      if (found != read.end()) objects.insert(*found);
    }
  }
  return read;
}

// For each of the plant's views that `standby` lacks, its view of that name, unless that was only renamed.
std::map<Securable, Securable> FindRemade(const std::vector<Securable>& securables,
                                          const RightsReport& standby, const RightsReport& plant) {
  std::map<std::optional<uint32_t>, Securable> views;
  for (const auto& [securable, holders] : standby) {
    const auto name = ViewName(holders);
    if (name && (!plant.contains(securable) || ViewName(plant.at(securable)) == name))
      views[name] = securable;
  }
  std::map<Securable, Securable> remade;
  for (const Securable& securable : securables) {
    const auto old = views.find(ViewName(plant.at(securable)));
    if (old != views.end() && !standby.contains(securable)) remade[securable] = old->second;
  }
  return remade;
}

void ShutAllOut(const Roles& roles, Oid database, Losses& losses) {
  for (const auto& role : roles.by_oid) losses.emplace(role.first, database);
}

}  // namespace

RolesByCause FindDoubts(const Roles& roles, const RightsReport& standby, const RightsReport& plant,
                        Remainders& remainders) {
  RolesByCause doubts;
  std::vector<Securable> redefined;
  std::vector<Securable> detached;
  Changes regranted;
  std::set<std::pair<Oid, Oid>> reset;  // Each is a role, and a database where its settings differ.
  for (const auto& [securable, holders] : plant) {
    const auto here = standby.find(securable);
    if (here == standby.end()) continue;
    if (Lacks(holders, here->second, Right::kDefinition)) redefined.push_back(securable);
    if (Lacks(holders, here->second, Right::kParent)) detached.push_back(securable);
    if (securable.kind == Securable::kRelation && !holders.GrantsTheSame(here->second))
      AddChange({securable.database, Securable::kLent, securable.oid}, here->second.rights, holders.rights,
                regranted);
    if (securable.kind != Securable::kAllSettings) continue;
    std::vector<Right> changed;
    std::ranges::set_symmetric_difference(holders.rights, here->second.rights, std::back_inserter(changed),
                                          std::less());
    for (const Right& setting : changed) reset.emplace(setting.role, securable.database);
  }
  const Groups groups = FindGroups(roles, plant, Way::kAny);
  const Groups inherited = FindGroups(roles, plant, Way::kInherited);
  for (const auto& [oid, role] : roles.by_oid) {
    if (role.superuser || regranted.empty()) continue;
    std::set<Oid> before = Reach(inherited.before, oid);
    std::set<Oid> after = Reach(inherited.after, oid);
    const bool reads_all = after.contains(kReadAllData) && std::ranges::none_of(after, [&](Oid member) {
                             const Securable own{0, Securable::kMemberships, member};
                             return plant.contains(own) && standby.contains(own) &&
                                    plant.at(own).rights != standby.at(own).rights;
                           });
    for (const auto& [change, tables] : regranted) {
      EnterDatabase(roles, change.database, before);
      EnterDatabase(roles, change.database, after);
      const Usable had = UsableBy(before, change.before);
      Usable has = UsableBy(after, change.after);
      if (reads_all) has.emplace(Right::kUse, 0);
      if (!LosesAsOwner(had, has)) continue;
      const Remainder left = RemainderOf(had, std::move(has));
      for (const Securable& table : tables) {
        doubts[table].insert(oid);
        remainders[table][oid] = left;
      }
    }
  }
  for (const auto& [oid, role] : roles.by_oid) {
    if (!role.login) continue;
    std::set<Oid> reach = Reach(groups.after, oid);
    const bool joined =
        reach != Reach(groups.before, oid) || Reach(inherited.after, oid) != Reach(inherited.before, oid);
    for (const Oid grantee : reach) {
      if (!roles.granted_in.contains(grantee)) continue;
      for (const Oid database : roles.granted_in.at(grantee)) {
        if (joined) doubts[{database, Securable::kMemberships, 0}].insert(oid);
        if (reset.contains({oid, database})) doubts[{database, Securable::kAllSettings, 0}].insert(oid);
      }
    }
    for (const Securable& object : redefined) doubts[object].insert(oid);
    for (const Securable& table : detached) {
      EnterDatabase(roles, table.database, reach);
      if (!ReadsWhole(UsableBy(reach, plant.at(table).rights))) doubts[table].insert(oid);
    }
  }
  return doubts;
}

Losses FindLosses(const Roles& roles, const RightsReport& standby, const RightsReport& plant) {
  const Groups groups = FindGroups(roles, plant, Way::kAny);
  const Groups inherited = FindGroups(roles, plant, Way::kInherited);
  const bool regrouped = groups.after != groups.before;
  Changes changes;
  for (const auto& [securable, holders] : plant) {
    const auto here = standby.find(securable);
    if (here == standby.end() || securable.kind == Securable::kAllSettings || securable == kDatabaseList ||
        securable.kind == Securable::kLargeObjectOwners ||
        (securable.kind == Securable::kRoleVersion && !roles.unverified.contains(securable.oid)))
      continue;
    const std::set<Right>& before = here->second.rights;
    if (holders.GrantsTheSame(here->second) && !(regrouped && holders.RestrictsByName())) continue;
    if (securable.kind == Securable::kOutline) {
      AddChange(securable, WithoutDropped(before, holders.rights, roles, securable.database), holders.rights,
                changes);
    } else {
      AddChange(securable, before, holders.rights, changes);
    }
  }

  Losses losses;
  for (const auto& [oid, role] : roles.by_oid) {
    if (!role.login || changes.empty()) continue;
    std::pair in_session(Reach(groups.before, oid), Reach(groups.after, oid));
    std::pair at_login(Reach(inherited.before, oid), Reach(inherited.after, oid));  // Too early for SET ROLE.
    for (const auto& [change, securables] : changes) {
      const Oid database = change.database;
      auto& [before, after] = change.at_login ? at_login : in_session;
      EnterDatabase(roles, database, before);
      EnterDatabase(roles, database, after);
      if (!losses.contains({oid, database}) &&
          Loses(UsableBy(before, change.before), UsableBy(after, change.after))) {
        losses.emplace(oid, database);
      }
    }
  }
  return losses;
}

Losses LossFinder::Settle(const Connect& connect, const Roles& roles, const RolesByCause& doubts,
                          Remainders remainders, Lsn catalogs) {
  std::erase_if(reliant_, [&](const auto& entry) { return !doubts.contains(entry.first); });
  std::map<Oid, RolesByCause> wanted;
  for (const auto& [cause, doubted] : doubts) {
    const Reliant& known = reliant_[cause];
    if ((known.asked != catalogs || known.doubted != doubted || known.remainders != remainders[cause]) &&
        roles.databases.contains(cause.database))
      wanted[cause.database][cause] = doubted;
  }
  std::erase_if(unsettled_, [&](const auto& entry) { return !wanted.contains(entry.first); });
  for (const auto& [database, causes] : wanted) {
    Result<Connection> inside = connect(roles.databases.at(database));
    const Result<RolesByCause> read =
        inside ? ReadReliance(*inside, causes, remainders) : Fail(inside.error());
    if (!read) spdlog::debug("cannot read what the standby's readers rely on: {}", read.error().Text());
    unsettled_[database].Set(!read && SetbackIn(read.error()) != Setback::kInTheWay);
    for (const auto& [cause, doubted] : causes) {
      if (read) reliant_[cause] = {catalogs, doubted, remainders[cause], read->at(cause)};
      if (!unsettled_[database].Over(kPatience)) continue;
      for (const auto& role : roles.by_oid) reliant_[cause].roles.insert(role.first);
    }
  }
  Losses losses;
  for (const auto& [cause, doubted] : doubts) {
    for (const Oid role : reliant_[cause].roles) {
      if (cause.kind == Securable::kLent || doubted.contains(role)) losses.emplace(role, cause.database);
    }
  }
  return losses;
}

void LossFinder::Close(const Roles& roles, const RightsReport& plant, ReplayedPart replayed, Losses& losses,
                       RolesByCause& doubts) {
  RightsReport dropped;
  for (const auto& [cause, objects] : dropped_) {
    if (!replayed.Includes(plant.at(cause).at)) dropped.insert(objects.begin(), objects.end());
  }
  // A view that was made again is judged as if it had been replaced.
  for (const auto& [view, old] : remade_) {
    if (!IsDropped(plant, view, plant.at(view).at)) dropped.erase(old);
  }
  std::set<Securable> redefined;
  withdrawals_ = CloseDropped(roles, dropped, plant, redefined);
  for (const Securable& function : redefined) {
    for (const auto& role : roles.by_oid) doubts[function].insert(role.first);
  }
  withdrawals_.merge(CloseParts(roles, standby_, plant));
  if (withdrawals_.size() <= kMostWithdrawals) return;
  std::set<Oid> databases;
  for (const Withdrawal& withdrawal : std::exchange(withdrawals_, {}))
    databases.insert(withdrawal.first.database);
  for (const Oid database : databases) ShutAllOut(roles, database, losses);
}

Result<> LossFinder::ReadWhole(Connection& session, const Connect& connect, const Roles& roles,
                               Lsn catalogs) {
  const auto keep = [&](Oid database, RightsReport read) {
    std::erase_if(whole_, [&](const auto& entry) {
      return (IsInOwnDatabase(entry.first.kind) ? entry.first.database : 0) == database;
    });
    whole_.merge(read);
    whole_read_at_[database] = catalogs;
  };
  const auto is_due = [&](Oid database) {
    return !whole_read_at_.contains(database) || whole_read_at_.at(database) != catalogs;
  };
  if (is_due(0)) keep(0, TRY(ReadSharedRights(session)));
  std::set<Oid> entered;  // No reader gets into any other.
  for (const auto& granted : roles.granted_in) entered.insert(granted.second.begin(), granted.second.end());
  for (const auto& [database, name] : roles.databases) {
    if (!is_due(database) || !entered.contains(database)) continue;
    Result<Connection> inside = connect(name);
    Result<RightsReport> read = inside ? ReadObjectRights(*inside, database) : Fail(inside.error());
    whole_unread_[database].Set(!read && SetbackIn(read.error()) != Setback::kInTheWay);
    if (read) keep(database, std::move(*read));
  }
  return {};
}

Result<Losses> LossFinder::Find(Connection& session, const Connect& connect, const Roles& roles,
                                const Revocations& ahead, Lsn catalogs) {
  if (of_other_history_ != ahead.of_other_history) *this = {};
  of_other_history_ = ahead.of_other_history;
  if (!IsOfAnotherCluster(ahead.rights))
    return Compare(session, connect, roles, ahead.rights, ahead, catalogs);

  TRY(ReadWhole(session, connect, roles, catalogs));
  RightsReport plant = InTermsOf(whole_, ahead.rights);
  std::erase_if(plant, [&](const auto& entry) {
    return IsInOwnDatabase(entry.first.kind) && !whole_read_at_.contains(entry.first.database);
  });
  Roles all_unverified = roles;
  all_unverified.unverified.insert(kPublic);
  for (const auto& role : roles.by_oid) all_unverified.unverified.insert(role.first);
  Losses losses = TRY(Compare(session, connect, all_unverified, plant, ahead, catalogs));
  for (const auto& [database, unread] : whole_unread_) {
    if (unread.Over(kPatience)) ShutAllOut(roles, database, losses);
  }
  return losses;
}

Result<Losses> LossFinder::Compare(Connection& session, const Connect& connect, const Roles& roles,
                                   const RightsReport& plant, const Revocations& ahead, Lsn catalogs) {
  const auto unreported = [&](const auto& entry) { return !plant.contains(entry.first); };
  std::erase_if(standby_, unreported);
  std::erase_if(asked_, unreported);
  std::erase_if(remade_, unreported);
  std::erase_if(dropped_, unreported);
  std::erase_if(lists_judged_, unreported);
  if (plant.empty()) {
    *this = {};
    return Losses();
  }

  std::map<Oid, std::vector<Securable>> wanted;  // By the database to ask in, or 0 for any.
  for (const auto& entry : plant) {
    const Securable& securable = entry.first;
    // A list of objects is held only against those that the standby has as it arrives. A plant that is
    // rebuilt can leave the list's history, and its new tables are not dropped. The next list judges them.
    if (securable.kind == Securable::kObjects) {
      const auto judged = lists_judged_.find(securable);
      if (judged != lists_judged_.end() && judged->second == entry.second.at) continue;
      asked_.erase(securable);
    }
    if (const auto asked = asked_.find(securable);
        asked == asked_.end() || asked->second != std::pair(catalogs, Question(securable, entry.second)))
      wanted[IsInOwnDatabase(securable.kind) ? securable.database : 0].push_back(securable);
  }
  const auto ask = [&](Oid database, const std::vector<Securable>& securables) -> Result<RightsReport> {
    std::set<Oid> outlined;
    for (const Securable& securable : securables) {
      if (securable.kind == Securable::kOutline) outlined.insert(securable.oid);
    }
    if (database == 0) return ReadSharedRights(session, outlined);
    if (!roles.databases.contains(database)) return RightsReport();
    Connection inside = TRY(connect(roles.databases.at(database)));
    return ReadCounterparts(inside, securables, plant, dropped_);
  };
  std::erase_if(unread_, [&](const auto& entry) { return !wanted.contains(entry.first); });
  for (const auto& [database, securables] : wanted) {
    Result<RightsReport> read = ask(database, securables);
    // What was last read there stands, and the other databases must not wait for it.
    if (!read) spdlog::debug("cannot read the standby's rights: {}", read.error().Text());
    unread_[database].Set(!read && SetbackIn(read.error()) != Setback::kInTheWay);
    if (!read) continue;
    std::map<Securable, Securable> remade = FindRemade(securables, *read, plant);
    for (const auto& [view, old] : remade) read->emplace(view, read->at(old));
    for (const Securable& securable : securables) {
      asked_[securable] = {catalogs, Question(securable, plant.at(securable))};
      if (securable.kind == Securable::kObjects) lists_judged_[securable] = plant.at(securable).at;
      standby_.erase(securable);
      standby_.insert(read->extract(securable));
      remade_.erase(securable);
    }
    remade_.merge(remade);
  }

  // Once replay has passed an entry, a right that it lacks may be a later grant.
  const ReplayedPart replayed =
      ahead.Replayed(TRY(ParseLsn(TRY(session.QueryValue("SELECT pg_last_wal_replay_lsn()")))));
  std::erase_if(standby_, [&](const auto& entry) {
    return replayed.Includes(plant.at(entry.first).at) && asked_.erase(entry.first) > 0;
  });
  Losses losses = FindLosses(roles, standby_, plant);
  RolesByCause doubts;
  Close(roles, plant, replayed, losses, doubts);
  Remainders remainders;
  for (auto& [cause, doubted] : FindDoubts(roles, standby_, plant, remainders)) {
    const auto old = remade_.find({cause.database, Securable::kRelation, cause.oid});
    const bool is_remade = old != remade_.end() && cause.kind != Securable::kFunction;
    doubts[{cause.database, cause.kind, is_remade ? old->second.oid : cause.oid}].merge(doubted);
  }
  losses.merge(Settle(connect, roles, doubts, std::move(remainders), catalogs));
  // If it cannot be known who has lost what, all may have.
  for (const auto& [database, unread] : unread_) {
    if (unread.Over(kPatience)) ShutAllOut(roles, database, losses);
  }
  if (const auto list = plant.find(kDatabaseList); list != plant.end() && ahead.of_other_history) {
    for (const auto& database : roles.databases) {
      if (std::ranges::find(list->second.rights, database.first, &Right::role) == list->second.rights.end())
        ShutAllOut(roles, database.first, losses);
    }
  }
  return losses;
}

}  // namespace pgdiode
