#include "hub/fdw/zone_rules.h"

#include <algorithm>
#include <optional>

#include "hub/fdw/disputed_times.h"
#include "pgext/zone_offsets.h"

extern "C" {
#include <utils/timestamp.h>
}

namespace pgdiode::hub {
namespace {

constexpr pg_time_t kYear10001 = 253'433'923'200;
// A timestamp can hold this instant's local time in every zone.
constexpr pg_time_t kEarliest = (DATETIME_MIN_JULIAN + 8 - UNIX_EPOCH_JDATE) * pg_time_t{SECS_PER_DAY};

constexpr const char* kNoOffset = "pgdiode sent no offset for this year";

}  // namespace

// SQL cannot raise an error by itself, so this casts a text that is no interval. A null time gives null.
const char* ZoneRules::OffsetSql(const char* time, Parameter starts) const {
  if (time == nullptr) return nullptr;
  return psprintf(
      "COALESCE($%d[pg_catalog.width_bucket(%s, $%d)], "
      "(CASE WHEN pg_catalog.isfinite(%s) THEN '%s' END)::pg_catalog.interval)",
      first_ + kOffsets + 1, time, first_ + starts + 1, time, kNoOffset);
}

bool ZoneRules::LacksOffset(int sqlstate, const char* message) {
  return sqlstate == ERRCODE_INVALID_DATETIME_FORMAT && strstr(message, kNoOffset) != nullptr;
}

void ZoneRules::SetParameters(const char* zone_name, ZoneYears years, const Parameters& parameters) const {
  const pg_tz* const zone = strcmp(zone_name, kSessionZone) == 0 ? session_timezone : pg_tzset(zone_name);
  if (zone == nullptr) elog(ERROR, "time zone \"%s\" is gone", zone_name);

  std::array<ArrayBuildState*, kParameterTypes.size()> arrays{};
  const auto append = [&](TimestampTz start, std::optional<int64> offset_s,
                          int64 least_s = -7 * SECS_PER_DAY) {
    const auto to = [&](Parameter array, Oid type, Datum value, bool is_null = false) {
      arrays[array] = accumArrayResult(arrays[array], value, is_null, type, CurrentMemoryContext);
    };
    const Interval offset{.time = offset_s.value_or(0) * USECS_PER_SEC};
    to(kOffsets, INTERVALOID, IntervalPGetDatum(&offset), !offset_s);
    to(kStarts, TIMESTAMPTZOID, TimestampTzGetDatum(start));
    // PostgreSQL reads a skipped local time by the earlier offset, and a repeated one by the later. So in
    // both cases an offset applies from the first local time that it gives. None is over 7 days.
    const int64 to_local = offset_s.value_or(least_s) * USECS_PER_SEC;
    to(kLocalStarts, TIMESTAMPOID,
       TimestampGetDatum(TIMESTAMP_NOT_FINITE(start) ? start : Max(start + to_local, MIN_TIMESTAMP)));
  };

  const bool all = years == ZoneYears::kAllTo10000;
  const pg_time_t first = all ? kEarliest : kYear1800;
  const pg_time_t limit = all ? kYear10001 : kYear2100;
  // Most zones had only one offset until after 1800. One that is given as a POSIX rule has no beginning.
  const OffsetPeriod oldest = OffsetPeriodFrom(kEarliest - 366 * pg_time_t{SECS_PER_DAY}, zone);
  append(DT_NOBEGIN, oldest.offset_s);
  auto disputes = strcmp(zone_name, kSessionZone) == 0 ? DisputedSpans() : std::span<const DisputedSpan>();
  if ((oldest.end && *oldest.end < first) || (!disputes.empty() && disputes[0].from < first))
    append(MIN_TIMESTAMP, std::nullopt);
  std::optional<pg_time_t> start = first;
  while (start && *start < limit) {
    if (!disputes.empty() && disputes[0].from <= *start) {
      append(time_t_to_timestamptz(*start), std::nullopt, disputes[0].least_offset_s);
      for (; !disputes.empty() && disputes[0].from <= *start; disputes = disputes.subspan(1))
        start = disputes[0].until;
      if (*start >= limit) start.reset();
      continue;
    }
    const OffsetPeriod period = OffsetPeriodFrom(*start, zone);
    append(time_t_to_timestamptz(*start), period.offset_s);
    start = disputes.empty() ? period.end : std::min(period.end.value_or(limit), disputes[0].from);
  }
  if (start) append(time_t_to_timestamptz(*start), std::nullopt);
  append(DT_NOEND, 0);
  for (const Parameter array : {kOffsets, kStarts, kLocalStarts}) {
    parameters.Set(first_ + array, kParameterTypes[array],
                   makeArrayResult(arrays[array], CurrentMemoryContext), false);
  }
}

}  // namespace pgdiode::hub
