// The conditions of a query by which a scan passes over days, row groups and rows. The executor still checks
// each condition on the rows that are left.
#pragma once

#include <string_view>

#include "lake/parquet/decoder.h"
#include "pgext/history/tables.h"

namespace pgdiode::kept {

// A whole number or a time, as files have it.
int64 InFiles(Datum value, Oid type);
// Whether what a file has of the type `field` compares with such values of a column.
bool AreAlike(Oid column, Oid field);

// If the clause compares a column of `rel` with a value in a way that files can be searched for, gives the
// clause with that column on its left. Otherwise null.
Expr* AsBound(PlannerInfo* root, const RelOptInfo& rel, Expr* clause);
const Var& ColumnOfBound(const Expr* clause);
Expr* ValueOfBound(const Expr* clause);

struct Bound {
  // Call at the start of each scan. What it keeps is in the current memory context.
  void Evaluate(ExprContext* context);

  // Whether the field's values compare as the column's do. The next three need that.
  bool Fits(const parquet::Field& field) const;
  bool MayHoldIn(const parquet::Chunk& chunk) const;
  bool HoldsThroughout(const parquet::Chunk& chunk) const;
  // Moves the rows for which it may hold to the front, and returns those.
  std::span<uint32> Filter(const parquet::Column& values, std::span<uint32> rows) const;
  bool MayHoldIn(int64 least, int64 greatest) const;

  AttrNumber column;
  Oid column_type;  // Both are base types, with text for varchar.
  Oid value_type;
  Oid comparison;
  int strategy;
  bool any;  // The value is an array.
  ExprState* expression;
  // An OR has only these, and the column -1. It passes over slices, and not over rows.
  std::span<std::span<Bound>> arms;

  NullableDatum value;
  int64 low;  // As files have their numbers. Both ends are included.
  int64 high;
  bool listed;  // Only these will do. They are sorted.
  std::span<int64> numbers;
  std::span<std::string_view> strings;
};

// Bounds as a plan holds them, which is only as nodes. An OR has a list for each of its arms in both.
struct PlannedBounds {
  List* descriptions;
  List* values;
};
PlannedBounds PlanBounds(PlannerInfo* root, const RelOptInfo& rel, const List* clauses);
std::span<Bound> PrepareBounds(const PlannedBounds& planned, PlanState* parent);

// Whether rows of those times can meet all the bounds. The first and the last slice have no outer end.
bool MayTouch(const Table& table, std::span<const Bound> bounds, int64 from, int64 to);

}  // namespace pgdiode::kept
