#include "hub/node/carried.h"

#include "base/embed.h"

EMBED(kInstallSql, HUB_SOURCE "/fdw/install.sql")
EMBED(kFamiliesSql, HUB_SOURCE "/fdw/families.sql")
EMBED(kStubSurveySql, HUB_SOURCE "/fdw/stub_survey.sql")
EMBED(kSurveySql, HUB_SOURCE "/fdw/survey.sql")
EMBED(kCollationsSql, HUB_SOURCE "/fdw/collations.sql")
EMBED(kPlantDefaultsSql, HUB_SOURCE "/fdw/plant_defaults.sql")
EMBED(kRoleSettingsSql, HUB_SOURCE "/fdw/role_settings.sql")
EMBED(kDomainsSql, HUB_SOURCE "/fdw/domains.sql")
EMBED(kDefinitionsSql, HUB_SOURCE "/fdw/definitions.sql")
EMBED(kSetAsideSql, HUB_SOURCE "/fdw/set_aside.sql")
EMBED(kNotesSql, HUB_SOURCE "/fdw/notes.sql")
EMBED(kSyncSql, HUB_SOURCE "/fdw/sync.sql")
EMBED(kStubsSql, HUB_SOURCE "/fdw/stubs.sql")
EMBED(kConfigureSql, HUB_SOURCE "/node/configure.sql")
EMBED(kSqlFilesSql, HUB_SOURCE "/node/sql_files.sql")
EMBED(kFileViewsSql, HUB_SOURCE "/node/file_views.sql")

// The build writes wrappers.inc, with a CARRY(major, path) for each library.
#define CARRY(major, path) EMBED(kWrapper##major, path)
#include "wrappers.inc"
#undef CARRY

#define BYTES_OF(name) std::string_view(&(name)[0], &name##End[0])

namespace pgdiode {

std::map<int, std::string_view> WrapperLibraries() {
  std::map<int, std::string_view> libraries;
#define CARRY(major, path) libraries[major] = BYTES_OF(kWrapper##major);
#include "wrappers.inc"
#undef CARRY
  return libraries;
}

std::vector<std::string_view> HubScripts() {
  return {BYTES_OF(kInstallSql),      BYTES_OF(kFamiliesSql),   BYTES_OF(kStubSurveySql),
          BYTES_OF(kSurveySql),       BYTES_OF(kCollationsSql), BYTES_OF(kPlantDefaultsSql),
          BYTES_OF(kRoleSettingsSql), BYTES_OF(kDomainsSql),    BYTES_OF(kDefinitionsSql),
          BYTES_OF(kSetAsideSql),     BYTES_OF(kNotesSql),      BYTES_OF(kSyncSql),
          BYTES_OF(kStubsSql),        BYTES_OF(kConfigureSql),  BYTES_OF(kSqlFilesSql),
          BYTES_OF(kFileViewsSql)};
}

}  // namespace pgdiode
