// The hub's own rows that travel with a part: those of a small local table, of VALUES or of a function. The
// hub works them out, and a mirror gets an array for each column.
#pragma once

#include "hub/fdw/historians.h"
#include "hub/fdw/types.h"

namespace pgdiode::hub {

// An item of FROM, while its part is planned.
struct LocalRows {
  static constexpr AttrNumber kUndecided = 0;
  static constexpr AttrNumber kNoKey = -1;

  // Whether the hub can work the entry out by itself, and a mirror could not.
  static bool AreIn(RangeTblEntry& entry);

  // Whether the planner expects few enough to send.
  bool AreFew() const;
  // An array of records, with those columns, which are Vars or constants.
  Node* AsValue(const List* columns) const;

  const Query* level;
  int place;               // In that query's range table.
  List* conditions = NIL;  // The hub applies these.
  // The column that says to which historian a row belongs, if the query ties one.
  AttrNumber key = kUndecided;
  bool needed = false;  // A historian that gets none of them has no row to give.
};

// How a statement takes them. Parameters are counted from 0.
struct LocalRowsUse {
  int rows_parameter;  // It has LocalRows::AsValue(), and is not sent. Those for the columns follow it.
  int columns;
  bool has_key;  // It comes before the columns in each record.
  bool needed;
};

// The values, while a scan runs.
class LocalArrays {
 public:
  // `historians` is sorted as by Historians().
  LocalArrays(const LocalRowsUse& use, Datum records, std::span<Historian*> historians);

  // Sets the arrays of the historian at that place. False if it need not be asked.
  // Call it once for each, always with the same `parameters`: arrays that all share are set only once.
  bool SetParameters(size_t historian, const Parameters& parameters) const;

 private:
  LocalRowsUse use_;
  std::span<std::span<ArrayBuildState*>>
      groups_;  // For each historian, or one for all. Empty if it has no rows.
};

}  // namespace pgdiode::hub
