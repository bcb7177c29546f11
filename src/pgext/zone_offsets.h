// A time zone's rules as a text, by which a hub compares its own with those that a mirror has from its plant.
// PostgreSQL's postgres.h must be included first.
#pragma once

#include <optional>

extern "C" {
#include <lib/stringinfo.h>
#include <pgtime.h>
}

namespace pgdiode {

constexpr pg_time_t kYear1800 = -5'364'662'400;
constexpr pg_time_t kYear2100 = 4'102'444'800;

// The stretch from some instant in which a zone's offset stays the same.
struct OffsetPeriod {
  int64 offset_s = 0;
  std::optional<pg_time_t> end;
};

inline OffsetPeriod OffsetPeriodFrom(pg_time_t start, const pg_tz* zone) {
  // At the very instant of the last change that it has stored, PostgreSQL overlooks that the rules go on.
  const pg_time_t within = start + 1;
  OffsetPeriod period;
  int64 next_offset_s = 0;
  int is_summer = 0;
  pg_time_t end = 0;
  const int found =
      pg_next_dst_boundary(&within, &period.offset_s, &is_summer, &end, &next_offset_s, &is_summer, zone);
  if (found < 0) elog(ERROR, "could not read the rules of a time zone");
  if (found > 0) period.end = end;
  return period;
}

// For each offset from 1800 to 2099, its first second since 1970 and then the offset, with commas between
// all.
inline const char* ZoneOffsets(const pg_tz* zone) {
  StringInfo text = makeStringInfo();
  std::optional<int64> last_s;
  for (std::optional<pg_time_t> start = kYear1800; start && *start < kYear2100;) {
    const OffsetPeriod period = OffsetPeriodFrom(*start, zone);
    if (period.offset_s != last_s)
      appendStringInfo(text, "%s" INT64_FORMAT "," INT64_FORMAT, last_s ? "," : "", *start, period.offset_s);
    last_s = period.offset_s;
    start = period.end;
  }
  return text->data;
}

}  // namespace pgdiode
