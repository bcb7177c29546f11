#include "pgext/member_bounds.h"

#include <utility>

#include "pgext/hub_sessions.h"
#include "pgext/shared/hub_login.h"

extern "C" {
#include <catalog/pg_am.h>
#include <catalog/pg_inherits.h>
#include <nodes/makefuncs.h>
#include <optimizer/optimizer.h>
#include <optimizer/paths.h>
}

namespace pgdiode {
namespace {

set_rel_pathlist_hook_type next_paths_hook = nullptr;

bool MayHoldTime(Oid type) {
  return type == INT4OID || type == INT8OID || type == FLOAT8OID || type == DATEOID || type == TIMESTAMPOID ||
         type == TIMESTAMPTZOID;
}

// The first key in that direction that is not null. It may be a dead row's, which only widens the bounds.
NullableDatum EndOfIndex(Relation table, Relation index, ScanDirection direction) {
  ScanKeyData key;
  ScanKeyEntryInitialize(&key, SK_ISNULL | SK_SEARCHNOTNULL, 1, InvalidStrategy, InvalidOid, InvalidOid,
                         InvalidOid, 0);
#if PG_VERSION_NUM >= 190000
  IndexScanDesc scan = index_beginscan(table, index, GetActiveSnapshot(), nullptr, 1, 0, SO_NONE);
#elif PG_VERSION_NUM >= 180000
  IndexScanDesc scan = index_beginscan(table, index, GetActiveSnapshot(), nullptr, 1, 0);
#else
  IndexScanDesc scan = index_beginscan(table, index, GetActiveSnapshot(), 1, 0);
#endif
  scan->xs_want_itup = true;
  index_rescan(scan, &key, 1, nullptr, 0);
  NullableDatum end{0, true};
  if (index_getnext_tid(scan, direction) != nullptr)
    end.value = index_getattr(scan->xs_itup, 1, scan->xs_itupdesc, &end.isnull);
  index_endscan(scan);
  return end;
}

// What a CHECK constraint could say of the index's first column. NIL if that has only nulls.
List* BoundsBy(Relation table, const IndexOptInfo& about) {
  const Oid type = about.opcintype[0];
  Relation index = index_open(about.indexoid, NoLock);
  List* bounds = NIL;
  for (const ScanDirection direction : {ForwardScanDirection, BackwardScanDirection}) {
    const NullableDatum end = EndOfIndex(table, index, direction);
    if (end.isnull) break;
    const bool least = (direction == ForwardScanDirection) != about.reverse_sort[0];
    const Oid op = get_opfamily_member(about.opfamily[0], type, type,
                                       least ? BTGreaterEqualStrategyNumber : BTLessEqualStrategyNumber);
    Const* const value = makeConst(type, -1, InvalidOid, get_typlen(type), end.value, false, true);
    bounds =
        lappend(bounds, make_opclause(op, BOOLOID, false, linitial_node(TargetEntry, about.indextlist)->expr,
                                      &value->xpr, InvalidOid, InvalidOid));
  }
  index_close(index, NoLock);
  return bounds;
}

bool IsRuledOut(Relation table, const RelOptInfo& rel) {
  // An extension may keep the rows of a parent or a child elsewhere, as TimescaleDB does when it compresses.
  const FormData_pg_class& row = *table->rd_rel;
  if (row.relam != HEAP_TABLE_AM_OID || row.relhassubclass ||
      (!row.relispartition && has_superclass(row.oid)))
    return false;
  List* conditions = NIL;
  Bitmapset* columns = nullptr;
  for (int i = 0; i < list_length(rel.baserestrictinfo); ++i) {
    auto* const condition =
        reinterpret_cast<Node*>(list_nth_node(RestrictInfo, rel.baserestrictinfo, i)->clause);
    if (contain_mutable_functions(condition)) continue;
    conditions = lappend(conditions, condition);
    pull_varattnos(condition, rel.relid, &columns);
  }
  for (int i = 0; i < list_length(rel.indexlist); ++i) {
    const IndexOptInfo& index = *list_nth_node(IndexOptInfo, rel.indexlist, i);
    if (index.relam == BTREE_AM_OID && index.indpred == NIL && !index.hypothetical &&
        index.indexkeys[0] > 0 && index.opfamily[0] < FirstNormalObjectId &&
        MayHoldTime(index.opcintype[0]) &&
        bms_is_member(index.indexkeys[0] - FirstLowInvalidHeapAttributeNumber, columns) &&
        predicate_refuted_by(BoundsBy(table, index), conditions, /*weak=*/false))
      return true;
  }
  return false;
}

// Each row that the snapshot sees is in the index by now. A hub runs the plan once, by that snapshot.
void PassOverMember(PlannerInfo* root, RelOptInfo* rel, Index place, RangeTblEntry* entry) {
  if (next_paths_hook != nullptr) next_paths_hook(root, rel, place, entry);
  if (entry->rtekind != RTE_RELATION || entry->relkind != RELKIND_RELATION || rel->indexlist == NIL ||
      strcmp(entry->eref->aliasname, kMemberAlias) != 0 || !IsInStatementOfHub())
    return;
  Relation table = table_open(entry->relid, NoLock);
  if (IsRuledOut(table, *rel)) mark_dummy_rel(rel);
  table_close(table, NoLock);
}

}  // namespace

void InstallMemberBounds() { next_paths_hook = std::exchange(set_rel_pathlist_hook, PassOverMember); }

}  // namespace pgdiode
