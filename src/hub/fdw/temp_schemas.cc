// Finds the process that has a temporary schema, which SQL alone cannot do before PostgreSQL 16.

#include "hub/fdw/server.h"

extern "C" {
#include <catalog/namespace.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <storage/sinvaladt.h>
}

#pragma GCC visibility push(default)
extern "C" {

// Returns 0 if the schema is not temporary, or its session has ended.
PG_FUNCTION_INFO_V1(pgdiode_temp_schema_pid);
Datum pgdiode_temp_schema_pid(PG_FUNCTION_ARGS) {
#if PG_VERSION_NUM >= 170000
  const PGPROC* const process = ProcNumberGetProc(GetTempNamespaceProcNumber(PG_GETARG_OID(0)));
#else
  const PGPROC* const process = BackendIdGetProc(GetTempNamespaceBackendId(PG_GETARG_OID(0)));
#endif
  PG_RETURN_INT32(process != nullptr && process->tempNamespaceId == PG_GETARG_OID(0) ? process->pid : 0);
}

}  // extern "C"
#pragma GCC visibility pop
