// The rule of pushdown: whether each row of a query's FROM and WHERE comes from one historian's tables alone.
// The query then gives the same rows on the mirrors, each by itself, as on the union of their tables.
//
// Each use of a plant's table is an origin. An equality of `historian` ties an origin to another, or pins it
// to a name. All must end up tied to each other, and each row must stem from a plant's row.
//
// - A condition ties only the rows that it filters. So an outer join's ON ties its nullable side, and a
//   subquery's WHERE ties that subquery.
// - A subquery that is not tied yet may group, number or deduplicate its rows only by a `historian` that
// cannot be
//   null, and may have no LIMIT.
// - The arms of UNION ALL are one origin.
// - Local rows are an origin if a column of theirs is tied. Otherwise every historian gets them all.
#pragma once

#include "hub/fdw/local_rows.h"

namespace pgdiode::hub {

struct RuleLevel;

// What the rule has found of a query that passes.
struct Verdict {
  // Whether `value`, which stands in the top query, is its row's historian and never null.
  bool IsHistorian(Node* value) const;
  // Whether `value`, likewise, is the same in all of a historian's rows.
  bool IsFixed(Node* value) const;
  LocalRows* LocalRowsIn(const RangeTblEntry& entry) const;

  RuleLevel* top = nullptr;
  List* tables = NIL;      // The OIDs of the foreign tables.
  List* local_rows = NIL;  // Of LocalRows.
  List* historians = NIL;  // The Vars, at any level, that are the historian and never null.
  // A historian that fails one of these has no row. Each uses only HistorianOfPart() and values of the hub's.
  List* tests = NIL;
  List* applied =
      NIL;  // The conditions that hold for all that a mirror sees, so that it need not be sent them.
  bool is_pinned = false;   // At most one historian answers.
  bool pairs_rows = false;  // It has a join, or a subquery in an expression.
  bool has_order = false;  // A subquery sorts its rows, and the mirrors' answers together will not be sorted.
  bool sorts_fleet = false;  // One sorts the rows of all historians.
};

// Null if the query fails the rule. The stages above its WHERE are the caller's to judge. `estimates` keeps
// those of local rows between calls.
const Verdict* ApplyRule(Query* query, List*& estimates);

// The column `historian` of the part's rows, in the query that takes its place.
Var* HistorianOfPart(Index levels_up = 0);

}  // namespace pgdiode::hub
