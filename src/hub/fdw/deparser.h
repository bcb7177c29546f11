// Writes an expression as SQL that means the same on every mirror as on the hub, or finds that there is none.
//
// A mirror's session has the plant's search_path, time zone and collations, and any version of PostgreSQL. So
// every name is qualified, every value is a parameter, and the hub's time zone is an argument.
#pragma once

#include "hub/fdw/sql_text.h"

namespace pgdiode::hub {

// Every statement's first parameters, counted from 0.
constexpr int kHistorianParameter = 0;
constexpr int kZoneParameter = 1;
constexpr int kFixedParameters = 2;

// Whether the hub can work `node` out once for a scan, as it can now() - interval '1 hour'.
bool IsScanConstant(Node* node);

// Whether `node` is the column `historian`, given that it refers to no other table.
bool IsHistorianColumn(Node* node);

// Whether values under `collation`, which may be none, are equal only if their bytes are.
bool EqualsByBytes(Oid collation);

// Each method that returns SQL returns null if the expression must stay on the hub.
class Deparser {
 public:
  // `varno` is the foreign table's place in the range table.
  Deparser(Oid table, Index varno) : table_(table), varno_(varno) {}

  const char* Sql(Node* node);
  // For a value that will only be tested for equality. An enum is then its label.
  const char* EquatedSql(Node* node);
  // For a value that will be ordered under `collation`, which may be none.
  const char* OrderedSql(Node* node, Oid collation);
  // `left operator right_sql`
  const char* OperatorSql(Oid op, Oid collation, Node* left, const char* right_sql);
  const char* ColumnSql(AttrNumber column);
  // Returns the new parameter's place, counted from 0.
  int AddParameter(Node* value);

  List* parameters() const { return parameters_; }  // The expressions of those after the fixed ones.
  List* columns() const { return columns_; }        // The numbers of the plants' columns that were used.
  bool uses_zone() const { return uses_zone_; }

 private:
  const char* ListSql(const List* nodes, const char* separator = ", ");
  const char* ParameterSql(Node* value);
  const char* ZoneSql();
  const char* LabelTestSql(Oid op, const List* sides, const char* quantifier);
  const char* OperationSql(const OpExpr& operation);
  const char* ZonedComparisonSql(const OpExpr& comparison);
  const char* FunctionSql(const FuncExpr& call);
  const char* ZonedFunctionSql(const FuncExpr& call);
  const char* CaseSql(const CaseExpr& choice);

  Oid table_;
  Index varno_;
  List* parameters_ = NIL;
  List* columns_ = NIL;
  bool uses_zone_ = false;
  const char* case_value_ = nullptr;  // The x of the innermost CASE x WHEN.
};

}  // namespace pgdiode::hub
