// The rules of a time zone, in a form that can be found through SQL, compared, and made into a file. No I/O.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace pgdiode {

struct ZonePeriod {
  int64_t from = 0;    // Seconds since 1970.
  int32_t offset = 0;  // Seconds east of UTC.
  std::string abbreviation;

  bool operator==(const ZonePeriod&) const = default;
};
using ZoneRules = std::vector<ZonePeriod>;  // In order, and never empty.

// SQL does not list a zone's changes. They are found by asking for the offset at every step, and halving each
// step in which it changes.
struct ZoneGrid {
  int64_t from;
  int64_t to;
  int64_t step;  // A power of two.
};
inline constexpr ZoneGrid kGridForRules{-4'102'444'800, 4'102'444'800, 1 << 19};  // 1840 to 2100, by 6 days.
// 1970 to 2040 by 24 days, 1840 to 1970 by 48, and 2040 to 2100 by 97. A zone's digest is of them in turn.
inline constexpr std::array<ZoneGrid, 3> kGridsForDigests = {{{0, 2'208'988'800, 1 << 21},
                                                              {-4'102'444'800, 1 << 22, 1 << 22},
                                                              {2'200'000'000, 4'102'444'800, 1 << 23}}};

// What that search would find of `rules`.
ZoneRules AsFound(const ZoneRules& rules, const ZoneGrid& grid);
// Equal rules give equal text.
std::string EncodeZone(const ZoneRules& rules);
std::optional<ZoneRules> ParseZone(std::string_view text);

// A file as in RFC 8536, of version 2 or later. Its rules for the future are written out up to 2100.
std::optional<ZoneRules> ParseZoneFile(std::string_view file);
// A file's last line, which has the rules for all later years.
std::string Footer(std::string_view file);
// `rules` are as found on kGridForRules. If they still change at its end, later years go on by the one of
// `footers` that gives their last years.
std::string MakeZoneFile(const ZoneRules& rules, const std::set<std::string>& footers);

// Whether PostgreSQL would read the name as a POSIX rule if it had no such file, as it does EST5EDT.
bool IsAlsoRule(std::string_view name);

}  // namespace pgdiode
