// Functions of SQL that a stock standby would answer otherwise than the plant, or not at all. hooks.cc puts
// each in PostgreSQL's table of built-in functions, and passes it the function that it replaces.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// pg_last_xact_replay_timestamp() knows the commits that were replayed before this start.
Datum ReplayTime(FunctionCallInfo call, PGFunction stock);
// pg_timezone_names fails if this machine lacks some of the plant's zones.
Datum ZoneNames(FunctionCallInfo call, PGFunction stock);
// current_setting(name, missing_ok) gives NULL for a custom setting that the plant has no more.
Datum SettingOrNull(FunctionCallInfo call, PGFunction stock);
// pg_current_snapshot() lists the running transactions.
Datum CurrentSnapshot(FunctionCallInfo call, PGFunction stock);
// pg_export_snapshot() keeps the running transactions of an overflowed snapshot.
Datum ExportSnapshot(FunctionCallInfo call, PGFunction stock);

// Call after each SET. It undoes what was done to an overflowed snapshot for its export.
void RestoreImportedSnapshot();

// An expression that JIT has compiled bypasses the table. For these functions it must call PostgreSQL's
// wrapper instead, which finds the replacement.
bool IsKeptFromJit(Oid function);

}  // namespace pgdiode
