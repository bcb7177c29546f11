// Lets pgdiode write today's roles and privileges into the catalogs of a server of the past, which stays in
// recovery. docs/internals/restore.md says why that is safe.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Stands in for binary_upgrade_set_missing_value(oid, text, text), which does nothing but fail outside
// pg_upgrade, since no function can be created in recovery. It replaces, adds or deletes one row, and commits
// that at once. past/restore/catalog_editor.h makes the arguments:
// - the catalog;
// - the row's ctid, or "" to add a row;
// - in hexadecimal, "column=value", or "column" for NULL, each followed by a zero byte. With none, it
// deletes.
Datum EditCatalog(FunctionCallInfo call, PGFunction stock);

}  // namespace pgdiode
