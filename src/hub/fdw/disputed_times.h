// The hub takes the name of its time zone from the plants, but has its own release of that zone's rules. A
// time is disputed if some plant gives it another offset. A query fails where it would use the zone at such a
// time, unless the session or the operator has chosen the zone.
#pragma once

#include "hub/fdw/server.h"

extern "C" {
#include <pgtime.h>
}

namespace pgdiode::hub {

struct DisputedSpan {
  pg_time_t from;
  pg_time_t until;
  int64 least_offset_s;  // Of those that the hub and the plants give it.
  int64 most_offset_s;
};

// Those of the session's zone, in order and apart. They last until the next statement.
std::span<const DisputedSpan> DisputedSpans();

[[noreturn]] void RefuseDisputedTime();

// Returns `input(call)`, which reads a value of that type from a text, unless it would differ on a plant.
Datum ReadUndisputedTime(Oid type, PGFunction input, FunctionCallInfo call);

// A query in which each time that the zone is applied to is checked first. It is `query` itself if no zone
// that the session may come to have is disputed.
Query* WithTimesChecked(Query* query);

// If `node` is such a check, the value that it passes on. ZoneRules has a mirror make the same check.
Node* CheckedTime(Node* node);

}  // namespace pgdiode::hub
