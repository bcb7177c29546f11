#include "pgext/closed_objects.h"

#include <array>

#include "pgext/shared/shim.h"

extern "C" {
#include <catalog/pg_init_privs.h>
#include <executor/spi.h>
}

namespace pgdiode {
namespace {

bool IsClosedToUser(char kind, Oid object) {
  Relation catalog = table_open(InitPrivsRelationId, AccessShareLock);
  std::array<ScanKeyData, 3> keys{};
  ScanKeyInit(keys.data(), Anum_pg_init_privs_objoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(object));
  ScanKeyInit(&keys[1], Anum_pg_init_privs_classoid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(0));
  ScanKeyInit(&keys[2], Anum_pg_init_privs_objsubid, BTEqualStrategyNumber, F_INT4EQ, Int32GetDatum(kind));
  SysScanDesc scan =
      systable_beginscan(catalog, InitPrivsObjIndexId, true, nullptr, keys.size(), keys.data());
  bool closed = false;
  if (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    const Datum users = SPI_getbinval(row, catalog->rd_att, Anum_pg_init_privs_initprivs, &is_null);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    closed = aclmask(DatumGetAclP(users), GetUserId(), BOOTSTRAP_SUPERUSERID, ACL_SELECT, ACLMASK_ANY) == 0;
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return closed;
}

void RefuseIfClosed(char kind, Oid object, char* (*name_of)(Oid)) {
  if (StopOfThePast() == 0 || superuser() || !IsClosedToUser(kind, object)) return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg_internal("permission denied for %s on a server of the past", name_of(object)),
          errdetail_internal("It may show what the plant hides today."),
          errhint("The operator can open it with pgdiode restore --allow."));
}

// What is read through a view, with its owner's rights, is open if that view is.
template <typename Entry>
void RefuseClosedEntries(List* entries) {
  for (int index = 0; index < list_length(entries); ++index) {
    const auto& entry = *static_cast<Entry*>(list_nth(entries, index));
    if (entry.relid != InvalidOid && entry.requiredPerms != 0 && entry.checkAsUser == InvalidOid)
      RefuseIfClosed('r', entry.relid, get_rel_name);
  }
}

}  // namespace

#if PG_VERSION_NUM >= 160000
void RefuseClosedRelations(List* /*range_table*/, List* permissions, bool /*report*/) {
  RefuseClosedEntries<RTEPermissionInfo>(permissions);
}
#else
void RefuseClosedRelations(List* range_table, bool /*report*/) {
  RefuseClosedEntries<RangeTblEntry>(range_table);
}
#endif

void RefuseClosedFunction(Oid function) { RefuseIfClosed('f', function, get_func_name); }

}  // namespace pgdiode
