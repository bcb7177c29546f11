// A report is a node's status with its `address` added. A node that gives none is reported as unreachable.
#pragma once

#include <stop_token>

#include "base/clock.h"
#include "base/text/json.h"
#include "ops/fleet/fleet_file.h"

namespace pgdiode {

inline constexpr Duration kStatusPatience = 2s;

// `answer` may be anything at all. Another node's is refused, lest it vouch for the one that was meant.
Json ReportOf(const Fleet::Member& member, const Result<std::string>& answer);

// The members, and then the balancers.
std::vector<Fleet::Member> ListReporters(const Fleet& fleet);
// Asks all members at once: again at each `interval`, if there is one. `heard` gets a report, and its index
// in ListReporters().
void PollReports(const Fleet& fleet, Duration patience, std::optional<Duration> interval,
                 const std::function<void(size_t, Json)>& heard, const std::stop_token& stop = {});

}  // namespace pgdiode
