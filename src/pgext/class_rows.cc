#include "pgext/class_rows.h"

namespace pgdiode {
namespace {

std::optional<ClassRow> RowOf(HeapTuple tuple) {
  if (tuple == nullptr) return std::nullopt;
  const auto* const row = reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple));
  return ClassRow{HeapTupleHeaderGetRawXmin(tuple->t_data), row->relfilenode,
                  row->relkind == RELKIND_RELATION && row->relpersistence == RELPERSISTENCE_PERMANENT,
                  row->relpersistence == RELPERSISTENCE_TEMP};
}

}  // namespace

std::optional<ClassRow> CurrentClassRow(Oid relation) {
  HeapTuple tuple = SearchSysCache1(RELOID, ObjectIdGetDatum(relation));
  const std::optional<ClassRow> row = RowOf(tuple);
  if (tuple != nullptr) ReleaseSysCache(tuple);
  return row;
}

std::optional<ClassRow> SnapshotClassRow(Oid relation) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_class_oid, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(relation));
  Relation catalog = table_open(RelationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, ClassOidIndexId, true, GetActiveSnapshot(), 1, &key);
  const std::optional<ClassRow> row = RowOf(systable_getnext(scan));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return row;
}

}  // namespace pgdiode
