#pragma once

#include "base/text/json.h"

namespace pgdiode {

// A node's status in Prometheus's text format. docs/monitoring.md lists the metrics.
std::string Metrics(const Json& status);

}  // namespace pgdiode
