#include "pgext/file_events.h"

#include <string_view>

#include "pgext/compat/server.h"
#include "pgext/shared/every_version.h"
#include "pgext/shared/shim.h"

namespace pgdiode {

namespace {

enum class ZoneSearch { kNone, kQuiet, kMissed };
ZoneSearch zone_search = ZoneSearch::kNone;

}  // namespace

const pg_tz* FindZoneUnlessMissing(const char* name) {
  const pg_tz* volatile zone = nullptr;
  zone_search = ZoneSearch::kQuiet;
  PG_TRY();
  zone = pg_tzset(name);
  if (zone_search == ZoneSearch::kMissed) zone = nullptr;
  PG_FINALLY();
  zone_search = ZoneSearch::kNone;
  PG_END_TRY();
  return zone;
}

void RefuseMissingZone(const char* name) {
  if (zone_search != ZoneSearch::kNone) {
    zone_search = ZoneSearch::kMissed;
    return;
  }
  // An error would end the postmaster, or a login of the mirror's own.
  if (!IsTransactionState() || (!IsNormalProcessingMode() && !IsReader())) return;
  // The mirror's own checks must see PostgreSQL reject the setting that names it.
  if (IsOwnSession() && std::string_view(application_name) == "pgdiode" &&
      ReadList("named_zones").find(psprintf("\n%s\n", name)) != std::string_view::npos)
    return;
  ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR),
          errmsg_internal("time zone \"%s\" is not as on the plant", name), errhint("%s", kCureOfZones));
}

void RefuseWithheldAbbreviation(const char* directory) {
  if (!std::string_view(directory).ends_with("/UTC") || ReadList("abbreviations").empty()) return;
  if (!IsTransactionState()) return;
  ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR),
          errmsg_internal("a time zone abbreviation is not as on the plant"),
          errhint("Copy the plant's files of timezonesets to this mirror's machine."));
}

void FailForUnopenedSegment(const char* path) {
  if (!IsTransactionState() && !InRecovery) return;  // No other process asks how long a relation is.
  ereport(ERROR, errcode(ERRCODE_IO_ERROR), errmsg_internal("could not open file \"%s\": %m", path));
}

void RefuseNamedWrite() {
  if (!IsTransactionState()) return;
  ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg_internal("a mirror cannot write a file"),
          errhint("Use COPY TO STDOUT, or psql's \\copy or \\lo_export."));
}

void AdvanceMinRecoveryPoint(const char* removed_path) {
  const std::string_view path = removed_path;
  // Until it is consistent, pg_control is past the record already. A cache of the catalogs is made anew.
  if (InRecovery && reachedConsistency &&
      (path.starts_with("base/") || path.starts_with("global/") || path.starts_with("pg_tblspc/")) &&
      path.find("/pg_internal.init") == std::string_view::npos)
    XLogFlush(GetXLogReplayRecPtr(nullptr) + 1);
}

// The active snapshot is the statement's own copy.
void ShowEveryVersionIfAsked(const char* path) {
  if (std::string_view(path) == kEveryVersion && IsOwnSession())
    GetActiveSnapshot()->snapshot_type = SNAPSHOT_ANY;
}

}  // namespace pgdiode
