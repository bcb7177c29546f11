// A foreign table, which stands for the table or the family that its options name at every plant.
#pragma once

#include "hub/fdw/encodings.h"
#include "hub/fdw/families.h"
#include "hub/fdw/question.h"
#include "hub/fdw/settings.h"
#include "hub/fdw/sql_text.h"

namespace pgdiode::hub {

// The column `historian` comes first, in a foreign table and in the rows of every scan.
constexpr AttrNumber kHistorianColumn = 1;

// One use of a foreign table in a statement.
struct TableUse {
  // The name of that column in the table's slot, which then has it.
  const char* ColumnSql(AttrNumber column);

  Oid table;
  bool only = false;          // The rows of the table's children are left out.
  const char* call_sql = "";  // Empty unless the table has the rows of a plant's function.
  // The numbers of the plants' columns that are used. No other is named, since the reader may have no right
  // to it.
  List* columns = NIL;
  bool names_historian = false;
  bool is_readers_query = false;  // It is pgdiode.plants, in whose place pgdiode.each() has a query.
  List* key = NIL;     // The numbers of the plants' columns in the primary key, if a GROUP BY rests on that.
  List* needed = NIL;  // Those of the columns for which no null may stand in, as NeededColumns finds them.
};

// Stands in a statement's text for a query of the table that is used at that place among its uses. That query
// differs between historians.
const char* TableSlotSql(int place);

// What EXPLAIN shows for the query of pgdiode.each(), which is known only as the scan runs.
constexpr const char* kUnknownQuery = "...";

class FleetTable {
 public:
  explicit FleetTable(const TableUse& use);

  // Asks for `sql`, whose slots stand for `tables`. A null `historian` is one that lacks nothing.
  static Question QuestionFor(Historian* historian, const char* sql, std::span<FleetTable* const> tables);
  // Completes a question that has `members_sql`, given that query's result.
  static Question WithMembers(Question question, const PGresult* members);

  void SetReadersQuery(const char* sql) { readers_sql_ = sql; }

  // A query of the OIDs of the tables that it reads. The search path must be pg_catalog.
  const char* OidsSql() const;
  const char* name_sql() const { return name_sql_; }
  bool IsAt(const Historian& historian) const;

 private:
  // The historians without a table or a column, as pgdiode.lacks() gives them.
  struct Lacks {
    static Lacks In(const List* options);
    // Whether may_lack says that the historian may be without it.
    bool Excuses(const Historian* historian) const;

    const List* absent_at;
    const List* excused_at;
    const List* missing_at;
  };

  struct Column {
    AttrNumber number;
    const char* plant_name;
    const char* value_sql;
    const char* described_sql;   // The column, or else its fields.
    List* expected;              // An ExpectedColumn for each of those.
    const char* conversion_sql;  // Follows the value, and gives it the hub's type and name.
    Lacks lacks;
    const List* collations;       // As in definitions.sql. NIL if the type has none.
    ExpectedEnum* expected_enum;  // Null for any other type.
  };

  static Column ColumnOf(Oid table, AttrNumber number);
  SqlList NewSelectList() const;
  const char* CallSql() const;
  static void Fill(Question& question, const char* sql, std::span<FleetTable* const> tables);
  // The `rows_sql` of these two is for the table's slot.
  Question QuestionOfTable(const Historian* historian) const;
  Question QuestionOfFamily(const Historian& historian) const;
  // It checks the columns of the table itself, or else of `members`. Its `rows_sql` has no FROM.
  Question QuestionOfColumns(const Historian* historian, const AlikeMembers* members) const;
  const char* NoRowsSql() const;
  const char* NameInMayLack(const char* column) const;
  const char* OtherCollationSql(const Column& column, const Historian& historian,
                                const char* table_sql) const;
  const char* LostKeySql() const;
  const char* AbsenceSql(const char* column_literals) const;

  TableUse use_;
  const char* schema_;
  const char* name_;
  const char* name_sql_;
  const List* patterns_;       // NIL unless it is a family.
  const List* members_ = NIL;  // Of AlikeMembers, within WithMembers().
  const char* call_sql_;       // Null for a plant's table.
  const char* readers_sql_;    // Null unless it stands for pgdiode.each().
  Lacks lacks_;
  const List* unlike_at_;
  PlantEncodings encodings_;
  std::span<Column> columns_;
  bool history_ = settings.history;  // As the statement starts.
};

// Sets `locks_sql` of each question that begins a transaction. `tables` has the OIDs of foreign tables.
void SetLocksSql(std::span<Question> questions, const List* tables);

}  // namespace pgdiode::hub
