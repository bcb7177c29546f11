// Writes an expression as SQL that means the same on every mirror as on the hub, or finds that there is none.
//
// A mirror's session has the plant's search_path, time zone and collations, and any version of PostgreSQL. So
// every name is qualified, and every value is a parameter, as are the rules of each time zone.
#pragma once

#include <utility>

#include "hub/fdw/encodings.h"
#include "hub/fdw/stubs.h"
#include "hub/fdw/zone_rules.h"

namespace pgdiode::hub {

// Every statement's first parameters, counted from 0.
constexpr int kHistorianParameter = 0;
constexpr int kFixedParameters = 1;
constexpr const char* kHistorianSql = "$1";

// An expression for the hub to work out once for a scan, as it can now() - interval '1 hour', or null. `node`
// stands `depth` levels below the query that has the scan, and the result stands in that query.
Node* HubValue(Node* node, Index depth = 0);

// Whether it is a constant that moves an instant by the same time in every zone.
bool IsFixedInterval(Node* node);

// Whether values under `collation`, which may be none, are equal only if their bytes are.
bool EqualsByBytes(Oid collation);

// What a statement needs besides its text.
struct Needs {
  List* parameters = NIL;  // The expressions of those after the fixed ones.
  List* stubs = NIL;       // The OIDs of those that it calls.
  List* zones = NIL;       // DefElems of each time zone's name and first parameter.
  List* tables = NIL;      // Of TableUse.
  List* local_rows = NIL;  // Of LocalRowsUse.
  PlantEncodings encodings;
  // A subquery's column may have lost the plant's collation, by which a stub would go.
  bool recollates = false;
  bool gives_stub_text = false;
};

// Each method that returns SQL returns null if the expression must stay on the hub. A subclass knows the
// query around the expression.
class Deparser {
 public:
  const char* Sql(Node* node);
  // For a value that will only be tested for equality. An enum is then its label.
  const char* EquatedSql(Node* node);
  // For a value that will be ordered under `collation`, which may be none.
  const char* OrderedSql(Node* node, Oid collation);
  // `left operator right_sql`
  const char* OperatorSql(Oid op, Oid collation, Node* left, const char* right_sql);
  // The two sides of a comparison, and its operator, for a caller that puts them together.
  struct Comparison {
    const char* left;
    const char* op;
    const char* right;
  };
  Comparison SidesSql(OpExpr& comparison);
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

  const Needs& needs() const { return needs_; }

 protected:
  explicit Deparser(const Needs& needs);

  // For what only the query can tell: a column, a subquery, an aggregate or a window function.
  virtual const char* ReferenceSql(Node* node) = 0;
  // Whether a text that ReferenceSql() gives may have a collation other than the plant's default.
  virtual bool HasOwnCollation(Node* reference) = 0;
  // If the query groups by `node`, the one way to write that.
  virtual const char* GroupKeySql(Node* /*node*/) { return nullptr; }
  virtual Node* ValueOnHub(Node* node) { return HubValue(node); }

  // Returns `write()`, for a subquery, whose collations do not meet those around it.
  template <typename Write>
  const char* Apart(const Write& write) {
    const bool outer = std::exchange(names_collation_, false);
    const char* const sql = write();
    names_collation_ = outer;
    return sql;
  }
  int AddParameter(Node* value);

  Needs needs_;

 private:
  const char* CollatedSql(Node* reference, const char* sql);
  const char* NodeSql(Node* node);
  const char* ListSql(const List* nodes, const char* separator = ", ");
  const char* ParameterSql(Node* value);
  ZoneRules RulesOf(const char* zone);
  const char* LabelTestSql(Oid op, const List* sides, const char* quantifier);
  const char* OperationSql(const OpExpr& operation);
  const char* ZonedComparisonSql(const OpExpr& comparison);
  const char* StubArgumentSql(Node* argument, const char* type_sql);
  const char* FunctionSql(const FuncExpr& call);
  const char* ZonedFunctionSql(const FuncExpr& call);
  const char* AtTimeZoneSql(const char* zone, Node* time);
  const char* MovedSql(Node* instant, const char* op, Node* interval);
  const char* TruncatedSql(const char* zone, Node* unit, Node* instant);
  const char* ExtremeSql(const MinMaxExpr& extreme);
  const char* LogicSql(const BoolExpr& logic);
  const char* CaseSql(const CaseExpr& choice);

  List* assumptions_ = NIL;           // Conditions that use no column.
  const char* case_value_ = nullptr;  // The x of the innermost CASE x WHEN.
  bool names_collation_ = false;      // Whether a text with a collation of its own is written with C.
};

}  // namespace pgdiode::hub
