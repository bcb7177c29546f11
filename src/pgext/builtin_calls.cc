#include "pgext/builtin_calls.h"

#include <string_view>
#include <utility>

#include "pgext/file_events.h"
#include "pgext/refusals.h"
#include "pgext/shared/shim.h"
#include "pgext/stand_in.h"

extern "C" {
#include <access/amapi.h>
#include <access/genam.h>
#include <access/table.h>
#include <catalog/dependency.h>
#include <catalog/pg_amproc.h>
#include <catalog/pg_opfamily.h>
#include <catalog/pg_proc.h>
#include <commands/extension.h>
}

namespace pgdiode {
namespace {

const char* StringOf(Datum value) { return TextDatumGetCString(value); }  // NOLINT(performance-no-int-to-ptr)

// Whether it only lists the options of an operator class. The planner calls that for each of a table's
// indexes.
bool ListsIndexOptions(Oid function) {
  bool lists = false;
  Relation table = table_open(AccessMethodProcedureRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(table, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    const auto& support = *reinterpret_cast<Form_pg_amproc>(GETSTRUCT(row));
    if (support.amproc != function) continue;
    HeapTuple family = SearchSysCache1(OPFAMILYOID, ObjectIdGetDatum(support.amprocfamily));
    if (family == nullptr) continue;
    const Oid method = reinterpret_cast<Form_pg_opfamily>(GETSTRUCT(family))->opfmethod;
    ReleaseSysCache(family);
    lists |= std::cmp_equal(GetIndexAmRoutineByAmId(method, false)->amoptsprocnum, support.amprocnum);
  }
  systable_endscan(scan);
  table_close(table, AccessShareLock);
  return lists;
}

// The plant can install a package and create its extension before the sender has looked again.
bool IsOfUncomparedExtension(Oid function) {
  if (ReadList("compared_extensions").empty()) return false;
  const Oid extension = getExtensionOfObject(ProcedureRelationId, function);
  const char* const name = extension == InvalidOid ? nullptr : get_extension_name(extension);
  return name != nullptr && !IsListed(ReadList("compared_extensions"), name);
}

// Calls `stock` while the active snapshot is a copy that `change` has changed.
Datum WithChangedSnapshot(FunctionCallInfo call, PGFunction stock, auto change) {
  PushCopiedSnapshot(GetActiveSnapshot());
  change(*GetActiveSnapshot());
  const Datum result = stock(call);
  PopActiveSnapshot();
  return result;
}

}  // namespace

Datum ReplayTime(FunctionCallInfo call, PGFunction stock) {
  if (const TimestampTz known = LastReplayedCommitTime(); known != 0) return TimestampTzGetDatum(known);
  const Datum time = stock(call);
  const int64 earlier = BulletinOfMirror() != nullptr ? BulletinOfMirror()->earlier_commit.load() : 0;
  if (!call->isnull || earlier == 0) return time;
  call->isnull = false;
  return TimestampTzGetDatum(earlier - (POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * USECS_PER_DAY);
}

Datum ZoneNames(FunctionCallInfo call, PGFunction stock) {
  if (!ReadList("incomplete").empty()) {
    ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR),
            errmsg_internal("pg_timezone_names would not be as on the plant"), errhint("%s", kCureOfZones));
  }
  return stock(call);
}

// PostgreSQL keeps a custom setting that was removed as an empty string, until a restart.
Datum SettingOrNull(FunctionCallInfo call, PGFunction stock) {
  const Datum value = stock(call);
  if (!call->isnull)
    call->isnull = *StringOf(value) == 0 && IsListed(ReadList("removed"), StringOf(call->args[0].value));
  return value;
}

// A standby's snapshot has all running transactions in `subxip`, and pg_current_snapshot() reads only
// `xip`. Nothing tells the real subtransactions apart, so those are listed too.
Datum CurrentSnapshot(FunctionCallInfo call, PGFunction stock) {
  if (!ActiveSnapshotSet() || !GetActiveSnapshot()->takenDuringRecovery) return stock(call);
  return WithChangedSnapshot(call, stock, [](SnapshotData& copy) {
    copy.xip = copy.subxip;
    copy.xcnt = copy.subxcnt;
  });
}

// PostgreSQL exports an overflowed snapshot without `subxip`, so an importer would see the running
// transactions commit. So this exports it as not overflowed. An entry in `xip`, which a standby neither
// fills nor searches, marks it for RestoreImportedSnapshot().
Datum ExportSnapshot(FunctionCallInfo call, PGFunction stock) {
  if (!GetActiveSnapshot()->takenDuringRecovery || !GetActiveSnapshot()->suboverflowed) return stock(call);
  return WithChangedSnapshot(call, stock, [](SnapshotData& copy) {
    copy.suboverflowed = false;
    copy.xip = &copy.xmin;
    copy.xcnt = 1;
  });
}

void RestoreImportedSnapshot() {
  if (!FirstSnapshotSet || !IsolationUsesXactSnapshot()) return;  // Or the next line would take a snapshot.
  SnapshotData& snapshot = *GetTransactionSnapshot();
  if (!snapshot.takenDuringRecovery || snapshot.xcnt == 0) return;
  snapshot.xcnt = 0;
  snapshot.suboverflowed = true;
}

void RefuseOtherLibrary(Oid function) {
  if (!WorksForReader() || function < FirstNormalObjectId) return;
  HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return;
  bool has_none = false;
  const Datum file = SysCacheGetAttr(PROCOID, row, Anum_pg_proc_probin, &has_none);
  const char* const path = has_none ? nullptr : StringOf(file);
  ReleaseSysCache(row);
  if (path == nullptr) return;
  const char* const slash = strrchr(path, '/');
  const char* const library = slash == nullptr ? path : slash + 1;
  const bool differs = IsListed(ReadList("libraries"), library);
  if (!differs && !IsOfUncomparedExtension(function)) return;
  // A worker cannot see its leader's socket, but no reader logs in as a superuser.
  if (IsParallelWorker() && superuser_arg(GetAuthenticatedUserId())) return;
  if (ListsIndexOptions(function)) return;
  if (!differs) {
    ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR),
            errmsg_internal("library \"%s\" is new on the plant, and has yet to be compared", library),
            errhint("Try again in a few seconds."));
  }
  ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR),
          errmsg_internal("library \"%s\" has another version than on the plant", library),
          errhint("Give this mirror's machine and the plant's the same package of that extension."));
}

bool IsKeptFromJit(Oid function) {
  return function == F_TXID_CURRENT_SNAPSHOT || function == F_PG_CURRENT_SNAPSHOT ||
         function == F_PG_EXPORT_SNAPSHOT || function == F_PG_STAT_GET_BACKEND_ACTIVITY ||
         function == F_PG_CANCEL_BACKEND || function == F_PG_TERMINATE_BACKEND;
}

}  // namespace pgdiode
