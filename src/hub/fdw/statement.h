// The statement that each mirror runs for a scan: how the planner writes it, and how the executor finds it.
#pragma once

#include "hub/fdw/deparser.h"
#include "hub/fdw/fleet_table.h"
#include "hub/fdw/session_settings.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace pgdiode::hub {

// A query that runs whole on the mirrors. Its columns are c2, c3 and so on, since `historian` comes first.
struct Part {
  const char* sql;
  Needs needs;
  List* ctes = NIL;  // The CommonTableExprs that it has a copy of.
  int stages = 0;    // How much of the query's work it does.
};

// A foreign table or a part in a query, with its conditions as lists of RestrictInfo. It is the RelOptInfo's
// fdw_private.
struct FleetRelation {
  Oid table = InvalidOid;
  Index varno = 0;
  bool names_whole_row = false;    // The query itself does so, and not only PostgreSQL's plan for it.
  bool only = false;               // The plants' children of the table are left out.
  bool volatile_subplans = false;  // A subquery in an expression may give another result each time.
  List* on_mirrors = NIL;
  List* on_hub = NIL;
  List* historian_tests = NIL;  // Expressions that choose whom to ask. They use no column but `historian`.
  List* arguments = NIL;        // As ArgumentsGivenBy(), if the table has the rows of a plant's function.
  const Part* part = nullptr;
  List* part_columns = NIL;  // Vars.
};

// For expressions over the relation's rows.
class ScanDeparser : public Deparser {
 public:
  explicit ScanDeparser(const FleetRelation& relation);

  const char* ColumnSql(AttrNumber column);
  // The item of FROM that has those columns.
  const char* SourceSql();

 private:
  const char* ReferenceSql(Node* node) override;
  bool HasOwnCollation(Node* /*reference*/) override { return true; }

  FleetRelation relation_;
  TableUse* table_ = nullptr;  // Null for a part.
};

// Whether `node` has one value in all of a historian's rows, given that it refers to no other table.
bool DependsOnlyOnHistorian(Node* node, const FleetRelation& relation);

// In Statement::keys, the key that is compared with the column `historian`.
constexpr int kHistorianKey = -1;

struct Statement {
  // A plan may be copied, so it can hold only nodes.
  List* ToNodes() const;
  static Statement FromNodes(const List* nodes);

  const char* sql = "";  // It has a slot for each of the tables.
  Needs needs;           // A plan keeps only its zones, tables and local rows here.
  // These are lists of integers.
  List* targets = NIL;      // For each item of the select list, its column in the scan's rows.
  List* keys = NIL;         // For each column of the scan's outer plan, the parameter that lists its values.
  SettingSet settings = 0;  // Those that the whole query may depend on.
  const char* objections_sql = "";  // As Assumptions::ObjectionsSql().
  const char* functions_sql = "";   // FunctionsBehindSql() of all the stubs that it calls, if any.
};

// A finished statement, with what else a plan needs. It is the only item of a ForeignPath's fdw_private.
struct PlannedStatement {
  const FleetRelation* relation;
  Statement statement;
  List* scan_values;  // The expressions of the scan's rows. NIL if those are the table's rows.
};

// Starts with the relation's conditions.
class StatementWriter {
 public:
  explicit StatementWriter(const FleetRelation& relation);

  // Selects those of the table's columns that the hub needs.
  void SelectRows(const RelOptInfo& rel);
  // Then also selects these expressions, which call stubs.
  void SelectCalls(const RelOptInfo& rel, const List* calls);
  // Keeps the rows whose `value` equals, by `op`, a value of type `key_type` in the outer plan's next column.
  // Call it last.
  void MatchKeys(Node* value, Oid op, Oid collation, Oid key_type);

  // Null if any part must stay on the hub.
  PlannedStatement* Finish();

 private:
  void Select(const char* sql, int target);

  const FleetRelation& relation_;
  ScanDeparser deparser_;
  Statement statement_;
  List* scan_values_ = NIL;
  SqlList select_list_;
  SqlList conditions_{" AND "};
};

}  // namespace pgdiode::hub
