#include "hub/fdw/statement.h"

#include "hub/fdw/local_rows.h"
#include "hub/fdw/plant_rules.h"
#include "hub/fdw/stub_check.h"

extern "C" {
#include <access/sysattr.h>
#include <catalog/pg_operator.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
}

namespace pgdiode::hub {

bool DependsOnlyOnHistorian(Node* node, const FleetRelation& relation) {
  Bitmapset* used = nullptr;
  pull_varattnos(node, relation.varno, &used);
  return bms_is_subset(used, bms_make_singleton(kHistorianColumn - FirstLowInvalidHeapAttributeNumber)) &&
         !IsA(node, Aggref) && !IsA(node, GroupingFunc) && !contain_volatile_functions(node) &&
         !(relation.volatile_subplans && contain_subplans(node)) && !expression_returns_set(node) &&
         !ContainsStub(node);
}

ScanDeparser::ScanDeparser(const FleetRelation& relation)
    : Deparser(relation.part != nullptr ? relation.part->needs : Needs{}), relation_(relation) {
  if (relation.part != nullptr) return;
  table_ = New<TableUse>(TableUse{relation.table, relation.only});
  needs_.tables = lappend(NIL, table_);
  needs_.encodings.Add(relation.table);
}

const char* ScanDeparser::ColumnSql(AttrNumber column) {
  if (column == kHistorianColumn) return kHistorianSql;
  return table_ == nullptr ? psprintf("t.c%d", column) : psprintf("t.%s", table_->ColumnSql(column));
}

const char* ScanDeparser::SourceSql() {
  if (table_ == nullptr) return psprintf("(%s) t", relation_.part->sql);
  if (const Stub* stub = StubBehind(relation_.table))
    table_->call_sql = StubSql(*stub, list_copy_tail(relation_.arguments, 1));
  return psprintf("(%s) t", TableSlotSql(0));
}

const char* ScanDeparser::ReferenceSql(Node* node) {
  const auto* const column = As<Var>(node);
  const bool ours = IsA(node, Var) && static_cast<Index>(column->varno) == relation_.varno &&
                    column->varlevelsup == 0 && column->varattno > 0;
  return ours ? ColumnSql(column->varattno) : nullptr;
}

List* Statement::ToNodes() const {
  List* tables = NIL;
  for (const TableUse* use : Each<TableUse>(needs.tables)) {
    tables = lappend(
        tables, ListOf({lappend_oid(NIL, use->table), makeBoolean(use->only),
                        makeString(pstrdup(use->call_sql)), use->columns, makeBoolean(use->names_historian),
                        makeBoolean(use->is_readers_query), use->key, use->needed}));
  }
  List* local_rows = NIL;
  for (const LocalRowsUse* use : Each<LocalRowsUse>(needs.local_rows)) {
    local_rows = lappend(local_rows, ListOf({makeInteger(use->rows_parameter), makeInteger(use->columns),
                                             makeBoolean(use->has_key), makeBoolean(use->needed)}));
  }
  return ListOf({makeString(pstrdup(sql)), needs.zones, tables, local_rows, targets, keys,
                 makeInteger(static_cast<int>(settings)), makeString(pstrdup(objections_sql)),
                 makeString(pstrdup(functions_sql))});
}

Statement Statement::FromNodes(const List* nodes) {
  const auto list = [&](int place) { return As<List>(list_nth(nodes, place)); };
  Needs needs{.zones = list(1)};
  for (const List* use : Each<List>(list(2))) {
    const Oid table = linitial_oid(As<List>(linitial(use)));
    needs.tables = lappend(
        needs.tables,
        New<TableUse>(TableUse{table, boolVal(lsecond(use)), strVal(lthird(use)), As<List>(lfourth(use)),
                               boolVal(list_nth(use, 4)), boolVal(list_nth(use, 5)),
                               As<List>(list_nth(use, 6)), As<List>(llast(use))}));
    needs.encodings.Add(table);
  }
  for (const List* use : Each<List>(list(3))) {
    needs.local_rows = lappend(needs.local_rows,
                               New<LocalRowsUse>(LocalRowsUse{intVal(linitial(use)), intVal(lsecond(use)),
                                                              boolVal(lthird(use)), boolVal(lfourth(use))}));
  }
  return {strVal(linitial(nodes)),
          needs,
          list(4),
          list(5),
          static_cast<SettingSet>(intVal(list_nth(nodes, 6))),
          strVal(list_nth(nodes, 7)),
          strVal(list_nth(nodes, 8))};
}

StatementWriter::StatementWriter(const FleetRelation& relation)
    : relation_(relation), deparser_(relation), scan_values_(list_copy(relation.part_columns)) {
  for (const RestrictInfo* condition : Each<RestrictInfo>(relation.on_mirrors))
    conditions_.Add(deparser_.Sql(As(condition->clause)));
}

void StatementWriter::Select(const char* sql, int target) {
  select_list_.Add(sql);
  statement_.targets = lappend_int(statement_.targets, target);
}

void StatementWriter::SelectRows(const RelOptInfo& rel) {
  Bitmapset* used = nullptr;
  pull_varattnos(As(rel.reltarget->exprs), rel.relid, &used);
  for (const RestrictInfo* condition : Each<RestrictInfo>(relation_.on_hub))
    pull_varattnos(As(condition->clause), rel.relid, &used);
  const auto uses = [&](int column) {
    return bms_is_member(column - FirstLowInvalidHeapAttributeNumber, used);
  };
  for (int column = FirstLowInvalidHeapAttributeNumber + 1; column < 0; ++column) {
    if (column != TableOidAttributeNumber && uses(column))
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("the hub does not show the plants' system columns"));
  }
  if (uses(InvalidAttrNumber) && relation_.part != nullptr) {
    for (AttrNumber column = kHistorianColumn + 1; column <= rel.max_attr; ++column)
      Select(deparser_.ColumnSql(column), column);
    scan_values_ = lappend(
        scan_values_, makeVar(static_cast<int>(rel.relid), InvalidAttrNumber, RECORDOID, -1, InvalidOid, 0));
    return;
  }
  // UPDATE and FOR UPDATE keep a copy of the row to test it again, which needs no further column.
  const bool whole_row = uses(InvalidAttrNumber) && relation_.names_whole_row;
  for (AttrNumber column = kHistorianColumn + 1; column <= rel.max_attr; ++column) {
    const bool wanted =
        uses(column) || (whole_row && OidIsValid(get_atttype(relation_.table, column)));  // Not dropped.
    if (wanted) Select(deparser_.ColumnSql(column), column);
  }
}

// The scan's rows have all the table's columns first, in their places. They cannot have a whole row or a
// tableoid.
void StatementWriter::SelectCalls(const RelOptInfo& rel, const List* calls) {
  if (calls == NIL) return;
  List* needed = list_copy(rel.reltarget->exprs);
  for (const RestrictInfo* condition : Each<RestrictInfo>(relation_.on_hub))
    needed = lappend(needed, condition->clause);
  for (const Var* column : Each<Var>(pull_var_clause(As(needed), PVC_RECURSE_PLACEHOLDERS))) {
    if (column->varattno <= 0) return;
  }
  for (AttrNumber column = kHistorianColumn; relation_.part == nullptr && column <= rel.max_attr; ++column) {
    Var* const value = makeVar(static_cast<int>(relation_.varno), column, InvalidOid, -1, InvalidOid, 0);
    get_atttypetypmodcoll(relation_.table, column, &value->vartype, &value->vartypmod, &value->varcollid);
    scan_values_ = lappend(scan_values_, value);
  }
  for (Node* call : Each<Node>(calls)) {
    scan_values_ = lappend(scan_values_, call);
    Select(deparser_.Sql(call), list_length(scan_values_));
  }
}

void StatementWriter::MatchKeys(Node* value, Oid op, Oid collation, Oid key_type) {
  Node* bare = value;
  while (IsA(bare, RelabelType)) bare = As(As<RelabelType>(bare)->arg);
  if (IsA(bare, Var) && As<Var>(bare)->varattno == kHistorianColumn && op == TextEqualOperator &&
      EqualsByBytes(collation)) {
    statement_.keys = lappend_int(statement_.keys, kHistorianKey);
    return;
  }
  const Oid array_type = get_array_type(key_type);
  if (!OidIsValid(op) || !IsPortable(array_type)) return conditions_.Add(nullptr);
  // The parameter stays null if there are too many keys.
  const int parameter = deparser_.ReserveParameter(array_type);
  const char* const keys = psprintf("$%d", parameter + 1);
  conditions_.Add(Compose("(%s IS NULL OR %s)", keys,
                          deparser_.OperatorSql(op, collation, value, Compose("ANY (%s)", keys))));
  statement_.keys = lappend_int(statement_.keys, parameter);
}

PlannedStatement* StatementWriter::Finish() {
  statement_.sql =
      Compose("SELECT %s FROM %s%s", select_list_.sql(), deparser_.SourceSql(), conditions_.Clause("WHERE"));
  if (statement_.sql == nullptr) return nullptr;
  if (list_length(statement_.targets) >= MaxTupleAttributeNumber) return nullptr;  // RowStore adds a column.
  const Needs& needs = statement_.needs = deparser_.needs();
  for (TableUse* use : Each<TableUse>(needs.tables)) {
    use->key = KeyOfPlannedQuery(use->table);
    use->needed = ColumnsNeededByPlannedQuery(use->table);
  }
  statement_.settings = SettingsOfPlannedQuery();
  statement_.objections_sql = ObjectionsToPlannedScanSql(needs.tables, needs.stubs);
  SqlList functions(" UNION ALL ");
  for (int i = 0; i < list_length(needs.stubs); ++i)
    functions.Add(FunctionsBehindSql(*FindStub(list_nth_oid(needs.stubs, i))));
  statement_.functions_sql = functions.sql();
  return New<PlannedStatement>(PlannedStatement{&relation_, statement_, scan_values_});
}

}  // namespace pgdiode::hub
