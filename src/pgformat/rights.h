// Who may read what, as a server's catalogs say. The sender reports the plant's, so that a mirror can heed a
// revocation that it has yet to replay.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "pgformat/lsn.h"

namespace pgdiode {

using Oid = uint32_t;
inline constexpr Oid kPublic = 0;  // Every role is a member of it.
// pg_database_owner. In each database its owner is a member, though no catalog says so.
inline constexpr Oid kDatabaseOwner = 6171;

// Something on which rights are held. The letters cross the link, and a mirror ignores those it does not
// know.
struct Securable {
  enum Kind : char {
    // In one database's own catalogs.
    kRelation = 'r',
    kSchema = 'n',
    kFunction = 'f',
    kLargeObject = 'L',
    // Senders up to 0.5.1 give none of the next three.
    // The ends of each range of large objects with one owner, among the 4,096 OIDs from `oid` on.
    kLargeObjectOwners = 'O',
    kObjects = 'A',  // The Listing() of all that the database `oid` has.
    kDrop = 'X',     // The Listing() of the object `oid`, which has been dropped.
    // In the shared catalogs. For the first seven, `oid` is the database's.
    kConnect = 'c',
    kOwner = 'd',
    kEntry = 'e',  // Held by each role that owns or has been granted something there by name.
    kOutline =
        'u',  // Who has any privilege on which object: how 0.5.1 reports a database that it cannot enter.
    kInsight = 'i',   // Held by PUBLIC if the sender can enter the database.
    kSettings = 's',  // The custom ones of each role there, which a policy may read. `part` is a hash of one.
    kAllSettings = 'S',  // The same, with those that it gets from the database or as one of all roles.
    kLogin = 'l',
    kMemberships = 'm',  // Of the role `oid`.
    // `part` is the xmin of the role `oid`, which changes with its password. The entry's position is the
    // first
    // that is known to be after that change. For kPublic, it is held if the sender may see the others.
    kRoleVersion = 'v',
    // Senders up to 0.6.0 give neither of the next two.
    kRoleName = 'R',   // `part` is a hash of the name of the role `oid`.
    kDatabases = 'D',  // A Right::kObjectName for each database, whose OID is in `role`.
    // Only in a mirror's own notes on a history that is not its own: whose positions those are.
    kHistory = 'H',
    kAltered = 'a',  // Only in a mirror's own notes: a commit has changed the role whose hash is `oid`.
    kLent = 'b',     // Only as a cause: the relation `oid`, as the owners of views and functions read it.
    kEnd = 't',
  };

  Oid database = 0;  // 0 if it bears on all.
  Kind kind = kEnd;
  Oid oid = 0;

  bool operator==(const Securable&) const = default;
  bool operator<(const Securable& other) const {
    return std::tie(database, kind, oid) < std::tie(other.database, other.kind, other.oid);
  }
};

// Sorts last, and holds no rights. Every change before its position has been reported.
inline constexpr Securable kEndOfReport{UINT32_MAX, Securable::kEnd};
inline constexpr Securable kAllRoleVersions{0, Securable::kRoleVersion, kPublic};
inline constexpr Securable kDatabaseList{0, Securable::kDatabases};

struct Right {
  enum Kind : char {
    kUse = 'r',   // SELECT, USAGE, EXECUTE and the like. `part` is a column, role or object, or 0 for all.
    kOwn = 'o',   // In an outline, or of a large object.
    kName = 'n',  // USAGE on the schema that the object is in.
    // Of the role `part`.
    kMember = 'm',
    kInherit = 'i',
    kSet = 's',
    // Row security. `part` is a hash of the policy. Having it enabled at all is a restriction on PUBLIC,
    // and the owner has a permit unless it is forced.
    kPermit = 'p',
    kRestrict = 'x',
    // The rest are no rights.
    kDefinition = 'q',  // `part` is a hash of what a view or function does, or 0 for any other object.
    kParent = 'h',      // The table's rows show in the table `part`.
    kViewName = 'v',    // `part` is a hash of a view's schema and name.
    // The same for any other relation or a function, but not from 0.5.1. `role` is 1 for SECURITY DEFINER.
    kObjectName = 'N',
    kPresent = 'e',  // `role` has a bit for each large object among the 32 OIDs from `part` on, if it can be
                     // read by owning.
    kDropped = 'd',  // The column `part` is reported as open to all only because it has been dropped.
    kFirstSeen = 'F',  // Only on a mirror. See standby/access/other_cluster.h.
  };

  Kind kind = kUse;
  uint32_t part = 0;
  Oid role = kPublic;

  bool operator==(const Right&) const = default;
  bool operator<(const Right& other) const {
    return std::tie(kind, part, role) < std::tie(other.kind, other.part, other.role);
  }
};

// All the rights on one Securable, with every commit up to `at`.
struct Holders {
  Lsn at = 0;
  std::set<Right> rights;

  // The part of the first right of that kind.
  std::optional<uint32_t> Find(Right::Kind kind) const {
    const auto first = rights.lower_bound({kind});
    return first != rights.end() && first->kind == kind ? std::optional(first->part) : std::nullopt;
  }

  bool GrantsTheSame(const Holders& other) const {
    const auto grants = [](const std::set<Right>& all) {
      auto first = all.begin();  // A name sorts first.
      if (first != all.end() && first->kind == Right::kObjectName) ++first;
      return first;
    };
    return std::equal(grants(rights), rights.end(), grants(other.rights), other.rights.end());
  }

  // If so, a role can lose rows by joining another.
  bool RestrictsByName() const {
    return std::ranges::any_of(
        rights, [](const Right& right) { return right.kind == Right::kRestrict && right.role != kPublic; });
  }

  // A drop is no grant, so a dropped column keeps the holders that an earlier entry gave it.
  void KeepDroppedColumns(const Holders& earlier) {
    for (const Right& mark : std::set(rights)) {
      if (mark.kind != Right::kDropped || rights.erase({Right::kUse, mark.part, kPublic}) == 0) continue;
      for (const Right& right : earlier.rights) {
        if (right.kind == Right::kUse && (right.part == mark.part || right.part == 0))
          rights.insert({Right::kUse, mark.part, right.role});
      }
    }
  }

  bool operator==(const Holders&) const = default;
};

// Whether the sender reports the drop of such an object.
inline bool IsListed(const Securable& object) {
  constexpr Oid kFirstNormalObjectId = 16384;
  return object.kind == Securable::kLargeObject ||
         ((object.kind == Securable::kRelation || object.kind == Securable::kFunction) &&
          object.oid >= kFirstNormalObjectId);
}
inline Right Listing(const Securable& object) {
  return {Right::kUse, object.oid, static_cast<Oid>(object.kind)};
}

// Each entry is true by itself. One that is missing says nothing, so a report may be cut anywhere.
using RightsReport = std::map<Securable, Holders>;

}  // namespace pgdiode
