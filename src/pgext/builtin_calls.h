// Replacements for SQL functions whose result on a stock standby differs from the plant's. hooks.cc puts
// each in PostgreSQL's table of built-in functions, and passes it the function that it replaces.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// pg_last_xact_replay_timestamp() knows the commits that were replayed before this start.
Datum ReplayTime(FunctionCallInfo call, PGFunction stock);
// pg_timezone_names fails if this machine lacks some of the plant's zones.
Datum ZoneNames(FunctionCallInfo call, PGFunction stock);
// current_setting(name, missing_ok) gives NULL for a custom setting that the plant has removed.
Datum SettingOrNull(FunctionCallInfo call, PGFunction stock);
// pg_current_snapshot() lists the running transactions.
Datum CurrentSnapshot(FunctionCallInfo call, PGFunction stock);
// pg_export_snapshot() keeps the running transactions of an overflowed snapshot.
Datum ExportSnapshot(FunctionCallInfo call, PGFunction stock);

// Call after each SET. If that was SET TRANSACTION SNAPSHOT, this undoes ExportSnapshot()'s changes.
void RestoreImportedSnapshot();

// Call before a function is prepared or run. It fails a reader's statement if the function is in a library
// whose version is not known to be the plant's.
void RefuseOtherLibrary(Oid function);

// A JIT-compiled expression bypasses the table of built-in functions. Returns whether it must call `function`
// through PostgreSQL's wrapper instead, which finds the replacement.
bool IsKeptFromJit(Oid function);

}  // namespace pgdiode
