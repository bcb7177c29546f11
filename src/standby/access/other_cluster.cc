#include "standby/access/other_cluster.h"

#include <vector>

#include "base/bytes.h"
#include "standby/access/withdrawals.h"

namespace pgdiode {
namespace {

using OidMap = std::map<Oid, Oid>;  // From the plant's to the standby's.

constexpr Oid kFirstNormalObjectId = 16384;
constexpr Oid kOnlyOnThePlant = Oid{1} << 31;  // Moves such a role's OID away from the standby's.

// Whether the right's `part` means something only in the cluster that it is from.
bool IsLocal(const Securable& securable, const Right& right) {
  if (right.part == 0 || right.kind == Right::kFirstSeen) return false;
  return securable.kind == Securable::kRoleVersion || right.kind == Right::kDefinition ||
         right.kind == Right::kPermit || right.kind == Right::kRestrict;
}

// For each role, a mark with the digest of its local parts. Every entry has one for kPublic.
std::set<Right> MarksOf(const Securable& securable, const Holders& holders) {
  std::map<Oid, Bytes> parts = {{kPublic, {}}};
  for (const Right& right : holders.rights) {
    if (!IsLocal(securable, right)) continue;
    ByteWriter out(parts[right.role]);
    out.U8(right.kind);
    out.U32(right.part);
  }
  std::set<Right> marks;
  for (const auto& [role, bytes] : parts) marks.insert({Right::kFirstSeen, Crc32c(bytes), role});
  return marks;
}

// Takes the standby's local parts for a role, if it has as many of each kind.
void AdoptLocalParts(const Securable& securable, Oid role, const Holders& standby, Holders& plant) {
  const auto is_local = [&](const Right& right) { return right.role == role && IsLocal(securable, right); };
  const auto outline = [&](const Holders& holders) {
    std::multiset<Right::Kind> held;
    for (const Right& right : holders.rights) {
      if (is_local(right)) held.insert(right.kind);
    }
    return held;
  };
  if (outline(standby) != outline(plant)) return;
  std::erase_if(plant.rights, is_local);
  std::ranges::copy_if(standby.rights, std::inserter(plant.rights, plant.rights.end()), is_local);
}

// The OID of the result is the hash of the name.
std::optional<Securable> NameOf(Securable securable, const Holders& holders) {
  std::optional<uint32_t> name;
  if (securable.kind == Securable::kRoleName) {
    name = holders.Find(Right::kUse);
  } else if (securable.kind == Securable::kRelation || securable.kind == Securable::kFunction) {
    name = holders.Find(Right::kViewName) ? holders.Find(Right::kViewName) : holders.Find(Right::kObjectName);
  }
  securable.oid = name.value_or(0);
  return name ? std::optional(securable) : std::nullopt;
}

// Those that have had each name, the last reported at the end.
std::map<Securable, std::vector<Securable>> ByName(const RightsReport& report) {
  std::map<Securable, std::vector<Securable>> named;
  for (const auto& [securable, holders] : report) {
    if (const auto name = NameOf(securable, holders)) named[*name].push_back(securable);
  }
  for (auto& [name, bearers] : named)
    std::ranges::stable_sort(bearers, {}, [&](const Securable& bearer) { return report.at(bearer).at; });
  return named;
}

class Translator {
 public:
  Translator(const RightsReport& standby, const RightsReport& plant) : standby_(standby), plant_(plant) {
    MatchDatabases();
    MatchNames();
  }

  RightsReport Translate() const {
    RightsReport result;
    for (const auto& [securable, holders] : plant_) {
      const std::optional<Securable> own = Counterpart(securable);
      if (!own) continue;
      if (securable.kind == Securable::kObjects) {
        if (auto list = Listings(securable.database)) result[*own] = std::move(*list);
        continue;
      }
      Holders& translated = result[*own] = {.at = holders.at};
      for (const Right& right : holders.rights) {
        if (right.kind != Right::kFirstSeen) translated.rights.insert(Translate(securable, right));
      }
      if (made_again_.contains(securable) || !standby_.contains(*own)) continue;
      for (const Right& mark : MarksOf(securable, holders)) {
        if (holders.rights.contains(mark))
          AdoptLocalParts(*own, Role(mark.role), standby_.at(*own), translated);
      }
    }
    return result;
  }

 private:
  void MatchDatabases() {
    if (!plant_.contains(kDatabaseList) || !standby_.contains(kDatabaseList)) return;
    databases_.emplace();
    for (const Right& named : plant_.at(kDatabaseList).rights) {
      const std::set<Right>& own = standby_.at(kDatabaseList).rights;
      const auto same = own.lower_bound({Right::kObjectName, named.part});
      if (named.kind == Right::kObjectName && same != own.end() && same->part == named.part)
        (*databases_)[named.role] = same->role;
    }
  }

  void MatchNames() {
    const auto own_names = ByName(standby_);
    for (const auto& [name, bearers] : ByName(plant_)) {
      if (name.kind == Securable::kRoleName && !roles_) roles_.emplace();
      const std::optional<Oid> database = Database(name.database);
      const auto own = database ? own_names.find({*database, name.kind, name.oid}) : own_names.end();
      if (own == own_names.end()) continue;
      if (name.kind == Securable::kRoleName) {
        // A role that has been made again is another person's, who has another password.
        (*roles_)[bearers.front().oid] = own->second.front().oid;
      } else if (!IsDropped(plant_, bearers.back(), plant_.at(bearers.back()).at)) {
        objects_[bearers.back()] = own->second.front().oid;
        if (bearers.size() > 1) made_again_.insert(bearers.back());
      }
    }
  }

  std::optional<Oid> Database(Oid oid) const {
    if (oid == 0 || !databases_) return oid;
    return databases_->contains(oid) ? std::optional(databases_->at(oid)) : std::nullopt;
  }

  Oid Role(Oid oid) const {
    if (oid < kFirstNormalObjectId || !roles_) return oid;
    return roles_->contains(oid) ? roles_->at(oid) : oid ^ kOnlyOnThePlant;
  }

  // Each relation and function says who may use its schema, and Listings() tells of drops.
  std::optional<Securable> Counterpart(const Securable& securable) const {
    const std::optional<Oid> database = Database(securable.database);
    if (!database) return std::nullopt;
    switch (securable.kind) {
      case Securable::kSchema:
      case Securable::kDrop:
      case Securable::kOutline:
        return std::nullopt;
      case Securable::kRelation:
      case Securable::kFunction:
        if (!objects_.contains(securable)) return std::nullopt;
        return Securable{*database, securable.kind, objects_.at(securable)};
      case Securable::kLargeObject:
      case Securable::kLargeObjectOwners:
        return Securable{*database, securable.kind, securable.oid};
      default:
        return Securable{*database, securable.kind, *database != 0 ? *database : Role(securable.oid)};
    }
  }

  Right Translate(const Securable& securable, Right right) const {
    if (securable == kDatabaseList) {
      right.role = Database(right.role).value_or(0);
    } else if (right.kind == Right::kParent) {
      const auto parent = objects_.find({securable.database, Securable::kRelation, right.part});
      right.part = parent == objects_.end() ? 0 : parent->second;
    } else if (right.kind != Right::kObjectName && right.kind != Right::kPresent) {
      right.role = Role(right.role);
      if (securable.kind == Securable::kLogin || securable.kind == Securable::kMemberships)
        right.part = Role(right.part);
    }
    return right;
  }

  // Of the standby's objects, those that the plant has too. Nothing while a report has come only in part.
  std::optional<Holders> Listings(Oid database) const {
    Holders list{.at = plant_.at({database, Securable::kObjects, database}).at};
    for (const Right& listing : plant_.at({database, Securable::kObjects, database}).rights) {
      const Securable object{database, static_cast<Securable::Kind>(listing.role), listing.part};
      if (listing.kind == Right::kUse && !plant_.contains(object) && !IsDropped(plant_, object) &&
          plant_.upper_bound(object) == plant_.lower_bound({database + 1, {}}))
        return std::nullopt;
    }
    for (auto entry = plant_.lower_bound({database, {}});
         entry != plant_.end() && entry->first.database == database; ++entry) {
      const auto& [object, holders] = *entry;
      list.at = std::max(list.at, holders.at);
      const auto own = IsListed(object) ? Counterpart(object) : std::nullopt;
      if (own && !IsDropped(plant_, object, holders.at)) list.rights.insert(Listing(*own));
    }
    return list;
  }

  const RightsReport& standby_;
  const RightsReport& plant_;
  // A sender of 0.6.0 reports no names for these. pg_upgrade keeps their OIDs.
  std::optional<OidMap> databases_;
  std::optional<OidMap> roles_;
  std::map<Securable, Oid> objects_;
  std::set<Securable> made_again_;
};

}  // namespace

void MarkFirstSight(RightsReport& report) {
  for (auto& [securable, holders] : report) holders.rights.merge(MarksOf(securable, holders));
}

void KeepFirstSight(const Holders& first, Holders& later) {
  const auto is_mark = [](const Right& right) { return right.kind == Right::kFirstSeen; };
  if (!first.Find(Right::kFirstSeen)) return;
  std::erase_if(later.rights, is_mark);
  std::ranges::copy_if(first.rights, std::inserter(later.rights, later.rights.end()), is_mark);
}

RightsReport InTermsOf(const RightsReport& standby, const RightsReport& plant) {
  return Translator(standby, plant).Translate();
}

}  // namespace pgdiode
