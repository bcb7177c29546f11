// An array of a type that the hub lacks is one opaque value here. XML and other arrays would take it apart on
// a plant.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Raises an error if `query` needs the items of such an array, or the plant's reading of a constant.
void RequireOpaqueUnopened(Query* query);

}  // namespace pgdiode::hub
