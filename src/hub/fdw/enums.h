// Checks that a plant's enum still is as the hub has declared it.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

struct ExpectedEnum {
  // Whether a plant with these labels, in their order, compares them as the hub does. It may have gained one,
  // since a row with that label fails by itself.
  bool Fits(const List* plants_labels) const;

  Oid table;
  AttrNumber column;
};

// The present labels of a column's enum as text[], whatever the snapshot. It fails with 42883 for another
// type.
const char* LabelsSql(const char* table_sql, const char* column_sql);

}  // namespace pgdiode::hub
