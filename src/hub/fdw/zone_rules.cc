#include "hub/fdw/zone_rules.h"

extern "C" {
#include <pgtime.h>
#include <utils/timestamp.h>
}

namespace pgdiode::hub {
namespace {

constexpr pg_time_t kYear1800 = -5'364'662'400;
constexpr pg_time_t kYear2100 = 4'102'444'800;

// The session's time zone, as an argument of timezone() or date_trunc().
const char* SessionZoneArgument() {
  const char* const zone = pg_get_timezone_name(session_timezone);
  if (pg_strcasecmp(zone, "localtime") == 0) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("time zone \"localtime\" means another zone on each mirror"),
            errhint("SET TimeZone to the zone's name."));
  }
  // Those functions would take CET for an abbreviation, which has no summer time. A colon asks for the file.
  bool only_letters = true;
  for (const char* letter = zone; *letter != '\0'; ++letter)
    only_letters &= isalpha(static_cast<unsigned char>(*letter)) != 0;
  return only_letters && !IsOneOf(zone, {"UTC", "GMT"}) ? psprintf(":%s", zone) : zone;
}

}  // namespace

const char* ZoneRules::OffsetSql(const char* time, Parameter starts) const {
  if (time == nullptr) return nullptr;
  return psprintf("$%d[pg_catalog.width_bucket(%s, $%d)]", first_ + kOffsets + 1, time, first_ + starts + 1);
}

void ZoneRules::SetParameters(const char* zone_name, const Parameters& parameters) const {
  const bool of_session = strcmp(zone_name, kSessionZone) == 0;
  pg_tz* const zone = of_session ? session_timezone : pg_tzset(zone_name);
  if (zone == nullptr) elog(ERROR, "time zone \"%s\" is gone", zone_name);
  parameters.Set(first_ + kName, TEXTOID, CStringGetTextDatum(of_session ? SessionZoneArgument() : zone_name),
                 false);
  if (IsOneOf(pg_get_timezone_name(zone), {"UTC", "Etc/UTC", "GMT"})) return;

  std::array<ArrayBuildState*, kParameterTypes.size()> arrays{};
  const auto append = [&](Parameter array, Oid type, Datum value) {
    arrays[array] = accumArrayResult(arrays[array], value, false, type, CurrentMemoryContext);
  };
  // PostgreSQL reads a skipped local time by the earlier offset, and a repeated one by the later. So in both
  // cases an offset applies from the first local time that it gives.
  const auto append_start = [&](pg_time_t start, int64 offset_s) {
    append(kStarts, TIMESTAMPTZOID, TimestampTzGetDatum(time_t_to_timestamptz(start)));
    append(kLocalStarts, TIMESTAMPOID, TimestampGetDatum(time_t_to_timestamptz(start + offset_s)));
  };
  int64 offset_s = 0;
  for (pg_time_t start = kYear1800; start < kYear2100;) {
    int64 next_offset_s = 0;
    int is_summer = 0;
    pg_time_t next_start = 0;
    const int found =
        pg_next_dst_boundary(&start, &offset_s, &is_summer, &next_start, &next_offset_s, &is_summer, zone);
    if (found < 0) elog(ERROR, "could not read the rules of a time zone");
    const Interval offset{.time = offset_s * USECS_PER_SEC};
    append(kOffsets, INTERVALOID, IntervalPGetDatum(&offset));
    append_start(start, offset_s);
    start = found == 0 ? kYear2100 : next_start;
  }
  append_start(kYear2100, offset_s);
  for (const Parameter array : {kOffsets, kStarts, kLocalStarts}) {
    parameters.Set(first_ + array, kParameterTypes[array],
                   makeArrayResult(arrays[array], CurrentMemoryContext), false);
  }
}

}  // namespace pgdiode::hub
