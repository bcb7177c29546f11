// When a mirror builds, starts, gives up and replaces its databases. They live in db-1, db-2 and so on. The
// lowest one that is finished serves the readers, and the one after it is a reseed in progress.
#pragma once

#include <map>

#include "base/disk.h"
#include "link/plants/health.h"

namespace pgdiode {

inline constexpr const char* kDamageCause = "damage";  // Of a halt that only another database can end.

Path DatabaseDirectory(const Path& data_dir, uint64_t number);
uint64_t DatabaseNumber(const Path& directory);  // 0 if its name has none.
inline Path PgdataOf(const Path& database) { return database / "pgdata"; }
// This file says that it was built from a sibling.
inline Path InheritedMarkOf(const Path& database) { return database / "inherited"; }
// While this file exists, such a database has yet to be compared with the plant's copy, and stays closed.
inline Path UncomparedMarkOf(const Path& database) { return database / "uncompared"; }
// Their directories, by number.
Result<std::map<uint64_t, Path>> ListDatabases(Disk& disk, const Path& data_dir);

// What a new database may pass over. Each includes those before it.
enum class Leave : uint8_t { kNothing, kGap, kFork };

// What a mirror remembers about its databases across a restart.
struct MirrorNotes {
  bool reseeding = false;
  bool replaceable = false;  // The database has never been open, or is damaged, so nothing is lost with it.
  WallTime reseeded_at;
  bool only_for_gap = false;      // That reseed is forgotten if the gap heals, and never passes a fork.
  Leave leave = Leave::kNothing;  // What else had stopped the mirror when that reseed was ordered.
  bool has_served = false;        // It is replaceable, but its history is one that readers have seen.
  Lsn gap_end = 0;                // If that reseed was ordered for missing WAL, where that WAL ends.

  // Blank ones if the file is missing or damaged.
  static Result<MirrorNotes> Load(Disk& disk, const Path& data_dir);
  Result<> Save(Disk& disk, const Path& data_dir) const;

  void EndLeave() {
    only_for_gap = false;
    leave = Leave::kNothing;
    gap_end = 0;
  }

  bool WantAnother(const Health& current) const { return reseeding || (replaceable && current.DeadEnd()); }
  // Whether only a database that continues this one may take its place unasked.
  bool HoldsHistory() const { return !replaceable || has_served; }
  bool MayPass(Leave needed) const {
    return !HoldsHistory() || (reseeding && (only_for_gap ? Leave::kGap : leave) >= needed);
  }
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
// is not the oldest, and `allowed` that the staged one continues it or has leave not to.
Succession NextInSuccession(const MirrorNotes& notes, size_t databases, bool switched,
                            const std::optional<Health>& current, const std::optional<Health>& staged,
                            bool allowed);

}  // namespace pgdiode
