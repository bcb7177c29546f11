// The aggregates and window functions that mean the same on every mirror as on the hub.
#pragma once

#include "hub/fdw/deparser.h"

namespace pgdiode::hub {

// As in Deparser, these return null for what must stay on the hub.
const char* AggregateSql(const Aggref& call, Deparser& deparser);
// `targets` is the select list that the window's keys refer to.
const char* WindowCallSql(const WindowFunc& call, const WindowClause& window, List* targets,
                          Deparser& deparser);

// `value_sql` with the direction of `key`, which sorts values of `type`.
const char* SortKeySql(const char* value_sql, const SortGroupClause& key, Oid type);
// For a key of GROUP BY, DISTINCT or PARTITION BY.
const char* GroupedSql(Node* value, Deparser& deparser);

}  // namespace pgdiode::hub
