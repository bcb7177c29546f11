// Sees every text that the hub reads as a date, a time or an interval: literals, parameters and columns.
// plant_defaults.sql puts it before those types' input functions.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// An input function. It fails if some plant's order of day and month, or its version, may give another value.
Datum ReadAsThePlantsDo(FunctionCallInfo call);

}  // namespace pgdiode::hub
