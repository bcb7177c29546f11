// When a mirror builds, starts, gives up and replaces its databases. They live in db-1, db-2 and so on. The
// lowest one that is finished serves the readers, and the one after it is a reseed in progress.
#pragma once

#include <map>

#include "base/disk.h"
#include "link/plants/health.h"
#include "mirror/descent.h"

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

// A new database has been asked for.
struct ReseedOrder {
  // What that database may pass over. Each includes those before it.
  enum Scope : uint8_t {
    kSameHistory,
    kOnlyForGap,  // As kPastGap, but the order is withdrawn if the gap heals.
    kPastGap,
    kPastFork,
  };

  Scope scope = kSameHistory;
  Lsn gap_end = 0;       // If it was ordered for missing WAL, where that WAL ends.
  bool unasked = false;  // The setting `at_a_gap` gave it, so it lasts only while the Descent is proven.

  bool operator==(const ReseedOrder&) const = default;
};

// What lies between a database and a new one that does not continue it.
enum class Discontinuity { kGap, kFork };

// What a mirror remembers about its databases across a restart.
struct MirrorNotes {
  // Of the current database. The values are on the disk.
  enum Service : uint8_t {
    kInService,
    kExpendable,  // Nothing is lost with it, since no reader has seen its history.
    kDamaged,     // It can serve no more, but readers have seen its history.
  };

  std::optional<ReseedOrder> order;
  Service service = kInService;
  WallTime reseeded_at;
  Descent descent;  // Of the current database.

  // Blank ones if the file is missing or damaged. Up to 0.5.0 they did not say who had ordered a reseed, so
  // with `skips_gaps`, such an order for a gap counts as that setting's.
  static Result<MirrorNotes> Load(Disk& disk, const Path& data_dir, bool skips_gaps = false);
  Result<> Save(Disk& disk, const Path& data_dir) const;

  bool replaceable() const { return service != kInService; }
  bool WantAnother(const Health& current) const { return order || (replaceable() && current.DeadEnd()); }
  bool MayPass(Discontinuity ahead) const {
    const auto needed = ahead == Discontinuity::kGap ? ReseedOrder::kOnlyForGap : ReseedOrder::kPastFork;
    return service == kExpendable || (order && order->scope >= needed);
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
