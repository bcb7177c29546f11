// The statement that each mirror runs for a scan: how the planner writes it, and how the executor finds it.
#pragma once

#include "hub/fdw/aggregates.h"
#include "hub/fdw/session_settings.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace pgdiode::hub {

// A foreign table in a query, with its conditions as lists of RestrictInfo. It is the RelOptInfo's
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
};

// Whether `node` has one value in all of a historian's rows, given that it refers to no other table.
bool DependsOnlyOnHistorian(Node* node, const FleetRelation& relation);

// In Statement::keys, the key that is compared with the column `historian`.
constexpr int kHistorianKey = -1;

struct Statement {
  // A plan may be copied, so it can hold only nodes.
  List* ToNodes() const;
  static Statement FromNodes(const List* nodes);

  const char* select_list = "";
  const char* clauses = "";
  Oid table = InvalidOid;
  List* zones = NIL;  // As Deparser::zones().
  // These are lists of integers.
  List* columns = NIL;      // The table's columns that the statement uses.
  List* targets = NIL;      // For each item of the select list, its column in the scan's rows.
  List* conversions = NIL;  // For each item, its Conversion.
  List* keys = NIL;         // For each column of the scan's outer plan, the parameter that lists its values.
  bool only = false;        // As FleetRelation::only.
  SettingSet settings = 0;  // Those that the whole query may depend on.
  const char* objections_sql = "";  // As Assumptions::ObjectionsSql().
  const char* call_sql = "";        // The call that stands in the table's place, if any.
  const char* functions_sql = "";   // FunctionsBehindSql() of all the stubs that it calls, if any.
};

// A finished statement, with what else a plan needs. It is the only item of a ForeignPath's fdw_private.
struct PlannedStatement {
  const FleetRelation* relation;
  Statement statement;
  List* parameters;   // Their expressions.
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
  // Selects each partial Aggref among `values`, and groups by the others.
  void SelectGroups(const List* values);
  // Keeps the rows that can be among the first that `query` asks for.
  void KeepFirstRows(const Query& query);
  // Keeps the rows whose `value` equals, by `op`, a value of type `key_type` in the outer plan's next column.
  // Call it last.
  void MatchKeys(Node* value, Oid op, Oid collation, Oid key_type);

  // Null if any part must stay on the hub.
  PlannedStatement* Finish();

 private:
  void Select(const char* sql, int target, Conversion conversion = Conversion::kNone);

  const FleetRelation& relation_;
  Deparser deparser_;
  Statement statement_;
  List* scan_values_ = NIL;
  SqlList select_list_;
  SqlList conditions_{" AND "};
  const char* last_clauses_ = "";
};

}  // namespace pgdiode::hub
