// Who may read what, as a server's catalogs say. The sender reports the plant's, so that a mirror can heed a
// revocation that it has yet to replay.
#pragma once

#include <algorithm>
#include <map>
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
    // In the shared catalogs. For the first six, `oid` is the database's.
    kConnect = 'c',
    kOwner = 'd',
    kEntry = 'e',     // Held by each role that owns or has been granted something there by name.
    kOutline = 'u',   // Who has any privilege on which object: all that shows of a database from outside.
    kSettings = 's',  // The custom ones of each role there, which a policy may read. `part` is a hash of one.
    kAllSettings = 'S',  // The same, with those that it gets from the database or as one of all roles.
    kLogin = 'l',
    kMemberships = 'm',  // Of the role `oid`.
    kAltered = 'a',      // Only in a mirror's own notes: a commit has changed the role whose hash is `oid`.
    kLent = 'b',         // Only as a cause: the relation `oid`, as the owners of views and functions read it.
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

struct Right {
  enum Kind : char {
    kUse = 'r',   // SELECT, USAGE, EXECUTE and the like. `part` is a column, role or object, or 0 for all.
    kOwn = 'o',   // In an outline.
    kName = 'n',  // USAGE on the schema that the object is in.
    // Of the role `part`.
    kMember = 'm',
    kInherit = 'i',
    kSet = 's',
    // Row security. `part` is a hash of the policy. Having it enabled at all is a restriction on PUBLIC,
    // and the owner has a permit unless it is forced.
    kPermit = 'p',
    kRestrict = 'x',
    // No right. A sender of 0.4.0 hashes a policy with the columns of the tables that it reads. `part` is
    // that hash, and `role` is the hash without them.
    kWording = 'w',
    // No rights either, and senders up to 0.5.0 give none of them.
    kDefinition = 'q',  // `part` is a hash of what a view or function does, or 0 for any other object.
    kParent = 'h',      // The table's rows show in the table `part`.
    kViewName = 'v',    // `part` is a hash of a view's schema and name.
    kDropped = 'd',     // The column `part` is reported as open to all only because it has been dropped.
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

// Each entry is true by itself. One that is missing says nothing, so a report may be cut anywhere.
using RightsReport = std::map<Securable, Holders>;

}  // namespace pgdiode
