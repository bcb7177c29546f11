#pragma once

#include "base/disk.h"
#include "mirror/branch.h"

namespace pgdiode {

// Which history a standby's files belong to. It is kept among them, because PostgreSQL would not notice if
// they were swapped for those of the other side of a fork. And it is kept twice: a backup that has lost it
// would otherwise inherit the one that it is copied over.
struct Origin {
  RunId copy = 0;  // The plant's base copy that they grew from.
  RunId run = 0;   // All that they hold is of this run's history.

  static Origin Of(const Branch& branch) { return {branch.copy, branch.legs.back().run}; }
  // What each of its files says. Nothing if one is missing or damaged: the standby may then be of any
  // history.
  static Result<std::vector<Origin>> Load(Disk& disk, const Path& pgdata);
  Result<> Save(Disk& disk, const Path& pgdata) const;

  // Whether the branch is known to continue those files, which have had WAL up to `end`.
  bool Fits(const Branch& branch, Lsn end) const;
  bool operator==(const Origin&) const = default;
};

}  // namespace pgdiode
