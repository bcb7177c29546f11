// A family is a foreign table that stands for all of a plant's tables whose names match its patterns.
//
// The hub keeps no list of those members. Each scan asks the mirror for them, by the snapshot with which it
// then reads their union. See journal/families-of-tables.md.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// These two are queries for a mirror whose search path is pg_catalog. A pattern is SCHEMA.TABLE, with
// asterisks for any characters.

// Gives the oid, nspname and relname of each member. A table that is read through another member, as its
// partition or child, is none.
const char* MembersSql(const List* patterns);
// Gives what AlikeMembersIn() reads. `place` tells the families of one statement apart.
const char* AlikeMembersSql(const List* patterns, int place);

constexpr int kAlikeMembersColumns = 4;

// Members whose columns are the same. Both are lists of C strings.
struct AlikeMembers {
  const List* names_sql;
  const List* columns;
};

// A list of the AlikeMembers of the family at that place.
List* AlikeMembersIn(const PGresult* result, int place);

// The queries, which are C strings, with UNION ALL between them. There must be one.
const char* UnionSql(const List* queries);

}  // namespace pgdiode::hub
