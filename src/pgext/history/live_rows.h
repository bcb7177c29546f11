// The queries by which a scan looks at the plant's own rows of a kept table.
#pragma once

#include "pgext/history/bounds.h"

extern "C" {
#include <executor/tuptable.h>
}

namespace pgdiode::kept {

const char* TableSql(const Table& table);
const char* ColumnSql(const Table& table, AttrNumber number);
// The same, as a value of its base type.
const char* ColumnSql(const Table& table, AttrNumber number, Oid base);
// Adds each bound to a WHERE clause. They take the last of the query's parameters.
void AppendBounds(const Table& table, std::span<const Bound> bounds, StringInfo sql, std::span<Oid> types,
                  std::span<Datum> values);

struct LiveQuery {
  const char* sql;
  std::span<const Oid> types;  // Of its parameters.
  std::span<const Datum> values;
  Snapshot snapshot;

  // Runs it without history, as the table's owner and without its policies, as PostgreSQL checks a foreign
  // key.
  template <typename Take>
  void ForEachRow(const Table& table, const Take& take) const {
    Run(
        table, [](const void* context, TupleTableSlot& row) { (*As<Take>(context))(row); }, &take);
  }
  void Run(const Table& table, void (*take)(const void*, TupleTableSlot&), const void* context) const;
};

// Whether the planner has been given the text of one. No reader's can pass for it.
bool IsLiveQuery(const char* text);

}  // namespace pgdiode::kept
