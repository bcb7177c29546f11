// PostgreSQL leaves a function by longjmp, so nothing here may need a destructor.
#include "newer_searches.h"

#include <utility>

#include "catalog_rows.h"

namespace pgdiode {
namespace {

// The numbers and the first columns are from the headers in catalog/.
constexpr Lookup kConfigurationsFrom{3602, 3712, 1, kOidsAtLeast, kAtLeast},
    kMappingsFrom{3603, 3609, 1, kOidsAtLeast, kAtLeast},
    kDictionariesFrom{3600, 3605, 1, kOidsAtLeast, kAtLeast}, kConfigurationByOid{3602, 3712, 1, kOidsEqual},
    kConfigurationsByName{3602, 3608, 2, kNamesEqual}, kDictionariesByName{3600, 3604, 2, kNamesEqual};

// From catalog/pg_proc.dat: ts_lexize, ts_headline, all that end in to_tsvector or to_tsquery, and @@ on
// text.
constexpr std::array<uint32_t, 33> kSearches = {
    3723, 3743, 3744, 3754, 3755, 4201, 4202, 4203, 4204, 4205, 4206, 4207, 4208, 3745, 3746, 3747, 3749,
    3750, 3751, 5001, 5006, 5007, 5009, 4209, 4210, 4211, 4212, 4213, 4214, 4215, 4216, 3760, 3761};

// One that is new under a name that none had changes nothing.
bool Changed(const Lookup& all, const Lookup& by_name) {
  return AnyThen(all, 0, IsGone) || AnyNow(all, 0, [&](const StoredRow& now) {
           return IsNewer(now) && AnyThen(by_name, NameOf(now), Exists);
         });
}

}  // namespace

bool SearchedOtherwise(uint32_t function) {
  if (!KeepsOneSnapshot() || std::ranges::count(kSearches, function) == 0) return false;
  static std::pair<SnapshotKey, uint64_t> unchanged{};
  const std::pair asked{KeyOfSnapshot(), SharedInvalidMessageCounter};
  if (asked == unchanged) return false;
  const auto extends_old_one = [](const StoredRow& mapping) {
    return IsNewer(mapping) && AnyThen(kConfigurationByOid, As<uint32_t>(mapping), Exists);
  };
  if (Changed(kConfigurationsFrom, kConfigurationsByName) ||
      Changed(kDictionariesFrom, kDictionariesByName) || AnyThen(kMappingsFrom, 0, IsGone) ||
      AnyNow(kMappingsFrom, 0, extends_old_one))
    return true;
  unchanged = asked;
  return false;
}

}  // namespace pgdiode
