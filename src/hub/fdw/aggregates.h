// The first half of an aggregate, as a parallel worker would compute it.
//
// SQL cannot ask a server for an aggregate's transition state. So a mirror computes the counts and sums that
// the state consists of, and PostgreSQL on the hub combines and finishes the states.
#pragma once

#include "hub/fdw/deparser.h"

namespace pgdiode::hub {

// How a value from a mirror becomes what the hub's plan expects. Each but the first is an array of numerics,
// {count, sum} or {count, sum, sum of squares}, and is named for PostgreSQL's state that it is serialized as.
enum class Conversion { kNone, kIntegerSum, kIntegerSquares, kNumericSum, kNumericSquares };

struct PartialAggregate {
  const char* sql = nullptr;  // Null if the aggregate must stay on the hub.
  Conversion conversion = Conversion::kNone;
};

PartialAggregate DeparseAggregate(const Aggref& aggregate, Deparser& deparser);

// Returns the bytea that the aggregate's deserialization function takes.
Datum SerializeState(Conversion conversion, Datum sums);

}  // namespace pgdiode::hub
