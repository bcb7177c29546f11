// Where a mirror gets a new database from.
#pragma once

#include "link/channel/prospect.h"
#include "mirror/sources.h"

namespace pgdiode {

// How much WAL is held without a break from where the copy begins.
uint64_t WalSince(const RunSummary& copy, const Outlook& outlook);
Prospect ProspectOf(const RunSummary& copy, const Outlook& outlook);
// Whether nobody vouches for a copy any more, or it can no longer be completed by a mirror that has its first
// `fetched` bytes.
bool CannotFinish(RunId copy, uint64_t fetched, const Outlook& outlook);

// A copy that has come on disks is worth a second export, of the WAL that was evicted while they travelled.
// Returns what to tell the operator, if the newest copy lacks such WAL.
std::optional<std::string> WalThatAnImportLacks(const Outlook& outlook);

struct SeedSource {
  enum class Kind { kCopy, kSibling, kPatch };
  Kind kind = Kind::kCopy;
  uint64_t id = 0;  // A copy's or a patch's run, or a sibling's index.

  bool operator==(const SeedSource&) const = default;
};

inline constexpr uint64_t kQuickReplay = 1 << 30;  // Of WAL. It takes up to 15 s.

// The sources to try, best first: whole copies, siblings, copies that are still arriving, and copies whose
// WAL does not reach the present. Siblings come first if the WAL since the best copy exceeds both its size
// and `quick_replay`. A `reseed` takes no dead end, and never puts siblings first, since it may be meant to
// cure damage that they share. Between two plants nothing will do, since it could be either's.
std::vector<SeedSource> SeedOrder(const Outlook& outlook, size_t siblings, bool reseed,
                                  uint64_t quick_replay = kQuickReplay);

// The patches that would bring a database with WAL up to `tip` to the present, best first.
std::vector<SeedSource> PatchOrder(const Outlook& outlook, uint64_t system_id, Lsn tip);

}  // namespace pgdiode
