// Plants add a column in turn. Until each has it, a null may stand for it in a query's result, so that
// SELECT * goes on working. It may not in a condition, a calculation or an order, where nobody would see it.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// The plants' columns that a query does more with than show.
class NeededColumns {
 public:
  // `tables` has the OIDs of the foreign tables that the query reads.
  void AddFrom(Query* query, const List* tables);
  // Their numbers. It may be NIL for a table that has all its columns at every plant.
  List* Of(Oid table) const;

 private:
  List* columns_ = NIL;  // Of PlantColumn.
};

}  // namespace pgdiode::hub
