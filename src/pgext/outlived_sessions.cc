#include "pgext/outlived_sessions.h"

#include "pgext/compat/server.h"
#include "pgext/shared/shim.h"

namespace pgdiode {
namespace {

uint64_t checked_plant_starts = 0;  // StandbyBoard::plant_starts at this session's last check.

bool TablespaceCheckIsDue() {
  return BoardOfMirror() != nullptr && MyDatabaseId != InvalidOid &&
         BoardOfMirror()->plant_starts != checked_plant_starts;
}

}  // namespace

void AnnouncePlantStart() {
  const SharedInvalidationMessage every_relation = {.rc = {SHAREDINVALRELCACHE_ID, InvalidOid, InvalidOid}};
  SendSharedInvalidMessages(&every_relation, 1);
  if (StandbyBoard* board = BoardOfMirror()) ++board->plant_starts;
}

void EndIfDatabaseMoved() {
  if (!TablespaceCheckIsDue()) return;
  const uint64_t starts = BoardOfMirror()->plant_starts;
  AcceptInvalidationMessages();
  if (GetSysCacheOid1(DATABASEOID, Anum_pg_database_dattablespace, ObjectIdGetDatum(MyDatabaseId)) !=
      MyDatabaseTableSpace) {
    ereport(FATAL, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg_internal(
                "terminating connection because the plant has moved this database to another tablespace"));
  }
  checked_plant_starts = starts;
}

// PostgreSQL answers this interrupt with an empty transaction.
bool ScheduleTablespaceCheck() {
  if (!TablespaceCheckIsDue()) return false;
  catchupInterruptPending = 1;
  SetLatch(MyLatch);
  return true;
}

}  // namespace pgdiode
