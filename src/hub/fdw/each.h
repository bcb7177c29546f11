// pgdiode.each(), which runs a reader's own query on every historian. It is planned and scanned as a part.
#pragma once

#include "hub/fdw/statement.h"

namespace pgdiode::hub {

bool IsCallOfEach(Node* node);

// Whether the entry is a plain call of it.
bool IsRowsOfEach(const RangeTblEntry& entry);

// Null for any other entry. The part's one parameter is the query, which fills its one
// slot.
const Part* PartOfEach(const RangeTblEntry& entry);

// What fills the slot, given the parameter's value.
const char* ReadersQuerySql(NullableDatum query);

}  // namespace pgdiode::hub
