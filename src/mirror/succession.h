// When a mirror builds, starts, gives up and replaces its databases. They live in db-1, db-2 and so on. The
// lowest one that is finished serves the readers, and the one after it is a reseed in progress.
#pragma once

#include <map>

#include "base/disk.h"
#include "link/plants/health.h"

namespace pgdiode {

inline constexpr const char* kDamageCause = "damage";  // Of a halt that only another database can end.

Path DatabaseDirectory(const Path& data_dir, uint64_t number);
inline Path PgdataOf(const Path& database) { return database / "pgdata"; }
// Their directories, by number.
Result<std::map<uint64_t, Path>> ListDatabases(Disk& disk, const Path& data_dir);

// What a mirror remembers about its databases across a restart.
struct MirrorNotes {
  bool reseeding = false;
  bool replaceable = false;  // The database has never been open, or is damaged, so nothing is lost with it.
  WallTime reseeded_at;
  bool only_for_gap = false;  // That reseed is forgotten if the gap heals, and never passes a fork.

  // Blank ones if the file is missing or damaged.
  static Result<MirrorNotes> Load(Disk& disk, const Path& data_dir);
  Result<> Save(Disk& disk, const Path& data_dir) const;

  bool WantAnother(const Health& current) const { return reseeding || (replaceable && current.DeadEnd()); }
  bool operator==(const MirrorNotes&) const = default;
};

enum class Succession {
  kWait,
  kBuildFirst,
  kLaunchCurrent,
  kBuildAnother,
  kLaunchStaged,
  kCancelStaged,  // The old one has opened after all, and is not to be replaced unasked.
  kRejectStaged,  // It can never be live, so another source is needed.
  kSwitch,
  kRemoveReplaced,  // The one after it already serves the readers.
};

// `databases` are on the disk. One that is not running has no health. `switched` says that the current one
// is not the oldest.
Succession NextInSuccession(const MirrorNotes& notes, size_t databases, bool switched,
                            const std::optional<Health>& current, const std::optional<Health>& staged);

}  // namespace pgdiode
