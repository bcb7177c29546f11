// Writes an expression as SQL that means the same on every mirror as on the hub, or finds that there is none.
//
// A mirror's session has the plant's search_path, time zone and collations, and any version of PostgreSQL. So
// every name is qualified, and every value is a parameter, as are the rules of each time zone.
#pragma once

#include "hub/fdw/encodings.h"
#include "hub/fdw/stubs.h"
#include "hub/fdw/zone_rules.h"

namespace pgdiode::hub {

// Every statement's first parameters, counted from 0.
constexpr int kHistorianParameter = 0;
constexpr int kFixedParameters = 1;

// Whether the hub can work `node` out once for a scan, as it can now() - interval '1 hour'.
bool IsScanConstant(Node* node);

// Whether `node` is the column `historian`, given that it refers to no other table.
bool IsHistorianColumn(Node* node);

Var* ColumnOfTable(Oid table, Index varno, AttrNumber number);

// Whether values under `collation`, which may be none, are equal only if their bytes are.
bool EqualsByBytes(Oid collation);

// Each method that returns SQL returns null if the expression must stay on the hub.
class Deparser {
 public:
  // `varno` is the foreign table's place in the range table.
  Deparser(Oid table, Index varno) : table_(table), varno_(varno), encodings_(table) {}

  const char* Sql(Node* node);
  // For a value that will only be tested for equality. An enum is then its label.
  const char* EquatedSql(Node* node);
  // For a value that will be ordered under `collation`, which may be none.
  const char* OrderedSql(Node* node, Oid collation);
  // `left operator right_sql`
  const char* OperatorSql(Oid op, Oid collation, Node* left, const char* right_sql);
  const char* ColumnSql(AttrNumber column);
  // A call of the plant's own function, operator or cast. Arguments beyond the stub's are left out.
  const char* StubSql(const Stub& stub, const List* arguments);
  // Adds a parameter that is null until the scan sets it. Returns its place, counted from 0.
  int ReserveParameter(Oid type);

  // Says that what is written next matters only if `condition` passes `test`. The hub then does not work out
  // 100 / $1 in CASE WHEN $1 <> 0 THEN value * (100 / $1) END if $1 is 0.
  void Assume(Node* condition, BoolTestType test);
  // Returns `write()`, and forgets what that assumed.
  template <typename Write>
  const char* Branch(const Write& write) {
    const int outer = list_length(assumptions_);
    const char* const sql = write();
    assumptions_ = list_truncate(assumptions_, outer);
    return sql;
  }

  List* parameters() const { return parameters_; }  // The expressions of those after the fixed ones.
  List* columns() const { return columns_; }        // The numbers of the plants' columns that were used.
  List* stubs() const { return stubs_; }            // The OIDs of those that were called.
  List* zones() const { return zones_; }            // DefElems of each time zone's name and first parameter.

 private:
  const char* NodeSql(Node* node);
  const char* ListSql(const List* nodes, const char* separator = ", ");
  const char* ParameterSql(Node* value);
  int AddParameter(Node* value);
  ZoneRules RulesOf(const char* zone);
  const char* LabelTestSql(Oid op, const List* sides, const char* quantifier);
  const char* OperationSql(const OpExpr& operation);
  const char* ZonedComparisonSql(const OpExpr& comparison);
  const char* StubArgumentSql(Node* argument, const char* type_sql);
  const char* FunctionSql(const FuncExpr& call);
  const char* ZonedFunctionSql(const FuncExpr& call);
  const char* AtTimeZoneSql(const char* zone, Node* time);
  const char* TruncatedSql(const char* zone, Node* unit, Node* instant);
  const char* LogicSql(const BoolExpr& logic);
  const char* CaseSql(const CaseExpr& choice);

  Oid table_;
  Index varno_;
  PlantEncodings encodings_;
  List* parameters_ = NIL;
  List* columns_ = NIL;
  List* stubs_ = NIL;
  List* zones_ = NIL;
  List* assumptions_ = NIL;           // Conditions that use no column.
  const char* case_value_ = nullptr;  // The x of the innermost CASE x WHEN.
  bool names_collation_ = false;      // Whether columns of text are written with a collation.
};

}  // namespace pgdiode::hub
