// Reads the hub's own tables in the schema pgdiode as PostgreSQL reads a catalog: as they are now, whatever
// the reader's rights, and without a query.
#pragma once

#include "hub/fdw/query_tree.h"

extern "C" {
#include <access/genam.h>
#include <access/table.h>
#include <catalog/namespace.h>
#include <utils/fmgroids.h>
#include <utils/rel.h>
}

namespace pgdiode::hub {

// Visits the columns of the rows whose first column equals `key` by the function `equals`, or of all rows if
// that is InvalidOid. The table's index on that column has its name and "_key". No column may be null.
inline void ReadOwnTable(const char* name, RegProcedure equals, Datum key, Callback<std::span<Datum>> visit) {
  const Oid schema = get_namespace_oid("pgdiode", false);
  Relation table = table_open(get_relname_relid(name, schema), AccessShareLock);
  ScanKeyData test;
  const bool keyed = OidIsValid(equals);
  if (keyed) ScanKeyInit(&test, 1, BTEqualStrategyNumber, equals, key);
  SysScanDesc scan = systable_beginscan(table, get_relname_relid(psprintf("%s_key", name), schema), keyed,
                                        nullptr, keyed ? 1 : 0, &test);
  const auto values = NewArray<Datum>(table->rd_att->natts);
  const auto nulls = NewArray<bool>(values.size());
  while (HeapTuple row = systable_getnext(scan)) {
    heap_deform_tuple(row, table->rd_att, values.data(), nulls.data());
    visit(values);
  }
  systable_endscan(scan);
  table_close(table, AccessShareLock);
}

}  // namespace pgdiode::hub
