#include "hub/fdw/statement.h"

#include "hub/fdw/fleet_table.h"
#include "hub/fdw/plant_rules.h"
#include "hub/fdw/stub_check.h"

extern "C" {
#include <access/sysattr.h>
#include <catalog/pg_operator.h>
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <utils/typcache.h>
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

List* Statement::ToNodes() const {
  List* nodes = NIL;
  for (void* node : std::initializer_list<void*>{
           makeString(pstrdup(select_list)), makeString(pstrdup(clauses)), lappend_oid(NIL, table), zones,
           columns, targets, conversions, keys, makeBoolean(only), makeInteger(static_cast<int>(settings)),
           makeString(pstrdup(objections_sql)), makeString(pstrdup(call_sql)),
           makeString(pstrdup(functions_sql))}) {
    nodes = lappend(nodes, node);
  }
  return nodes;
}

Statement Statement::FromNodes(const List* nodes) {
  const auto list = [&](int place) { return As<List>(list_nth(nodes, place)); };
  return {strVal(list_nth(nodes, 0)),
          strVal(list_nth(nodes, 1)),
          linitial_oid(list(2)),
          list(3),
          list(4),
          list(5),
          list(6),
          list(7),
          boolVal(list_nth(nodes, 8)),
          static_cast<SettingSet>(intVal(list_nth(nodes, 9))),
          strVal(list_nth(nodes, 10)),
          strVal(list_nth(nodes, 11)),
          strVal(list_nth(nodes, 12))};
}

StatementWriter::StatementWriter(const FleetRelation& relation)
    : relation_(relation), deparser_(relation.table, relation.varno) {
  if (const Stub* stub = StubBehind(relation.table))
    statement_.call_sql = deparser_.StubSql(*stub, list_copy_tail(relation.arguments, 1));
  for (const RestrictInfo* condition : Each<RestrictInfo>(relation.on_mirrors))
    conditions_.Add(deparser_.Sql(As(condition->clause)));
}

void StatementWriter::Select(const char* sql, int target, Conversion conversion) {
  select_list_.Add(sql);
  statement_.targets = lappend_int(statement_.targets, target);
  statement_.conversions = lappend_int(statement_.conversions, static_cast<int>(conversion));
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
  for (AttrNumber column = kHistorianColumn; column <= rel.max_attr; ++column)
    scan_values_ = lappend(scan_values_, ColumnOfTable(relation_.table, relation_.varno, column));
  for (Node* call : Each<Node>(calls)) {
    scan_values_ = lappend(scan_values_, call);
    Select(deparser_.Sql(call), list_length(scan_values_));
  }
}

void StatementWriter::SelectGroups(const List* values) {
  scan_values_ = lappend(NIL, ColumnOfTable(relation_.table, relation_.varno, kHistorianColumn));
  SqlList groups;
  for (Node* value : Each<Node>(values)) {
    // The hub must compute these. PostgreSQL would make an equal parameter or test of the historian read the
    // scan's
    // column, and those are evaluated before there is a row.
    if (DependsOnlyOnHistorian(value, relation_) || list_member(scan_values_, value)) continue;
    scan_values_ = lappend(scan_values_, value);
    if (IsA(value, Aggref)) {
      const PartialAggregate partial = DeparseAggregate(*As<Aggref>(value), deparser_);
      Select(partial.sql, list_length(scan_values_), partial.conversion);
    } else {
      Select(deparser_.EquatedSql(value), list_length(scan_values_));
      groups.Add(psprintf("%d", list_length(statement_.targets)));
    }
  }
  // A historian without rows must not make a group.
  last_clauses_ =
      groups.empty() ? " HAVING pg_catalog.count(*) OPERATOR(pg_catalog.>) 0" : groups.Clause("GROUP BY");
}

void StatementWriter::KeepFirstRows(const Query& query) {
  SqlList order;
  for (SortGroupClause* key : Each<SortGroupClause>(query.sortClause)) {
    Node* const value = get_sortgroupclause_expr(key, query.targetList);
    if (DependsOnlyOnHistorian(value, relation_)) continue;
    const TypeCacheEntry* const type =
        lookup_type_cache(exprType(value), TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
    const char* const direction = key->sortop == type->lt_opr   ? "ASC"
                                  : key->sortop == type->gt_opr ? "DESC"
                                                                : nullptr;
    order.Add(Compose("%s %s NULLS %s", deparser_.OrderedSql(value, exprCollation(value)), direction,
                      key->nulls_first ? "FIRST" : "LAST"));
  }
  const char* count = deparser_.Sql(query.limitCount);
  if (query.limitOffset != nullptr) {
    const char* const sum = Compose("(%s::pg_catalog.numeric OPERATOR(pg_catalog.+) COALESCE(%s, 0))", count,
                                    deparser_.Sql(query.limitOffset));
    count =
        Compose("CASE WHEN %s OPERATOR(pg_catalog.<) 1e18 THEN %s END", sum, sum);  // Or it might overflow.
  }
  last_clauses_ = Compose("%s LIMIT %s", order.Clause("ORDER BY"), count);
}

void StatementWriter::MatchKeys(Node* value, Oid op, Oid collation, Oid key_type) {
  if (IsHistorianColumn(value) && op == TextEqualOperator && EqualsByBytes(collation)) {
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
  statement_.select_list = select_list_.sql();
  statement_.clauses = Compose("%s%s", conditions_.Clause("WHERE"), last_clauses_);
  if (statement_.select_list == nullptr || statement_.clauses == nullptr) return nullptr;
  if (list_length(statement_.targets) >= MaxTupleAttributeNumber) return nullptr;  // RowStore adds a column.
  statement_.table = relation_.table;
  statement_.only = relation_.only;
  statement_.settings = SettingsOfPlannedQuery();
  statement_.zones = deparser_.zones();
  statement_.columns = deparser_.columns();
  statement_.objections_sql = ObjectionsToPlannedScanSql(relation_.table, statement_.columns);
  SqlList functions(" UNION ALL ");
  for (int i = 0; i < list_length(deparser_.stubs()); ++i)
    functions.Add(FunctionsBehindSql(*FindStub(list_nth_oid(deparser_.stubs(), i))));
  statement_.functions_sql = functions.sql();
  return New<PlannedStatement>(
      PlannedStatement{&relation_, statement_, deparser_.parameters(), scan_values_});
}

}  // namespace pgdiode::hub
