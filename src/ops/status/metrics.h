#pragma once

#include "base/text/json.h"

namespace pgdiode {

// A node's status in Prometheus's text format. fields.cc names the metrics.
std::string Metrics(const Json& status);

}  // namespace pgdiode
