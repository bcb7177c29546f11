#pragma once

#include "sender/sender.h"

namespace pgdiode {

// Until `stop`, tells the mirrors who may read what on the plant: what changes at once, and all of it each
// minute.
void ReportRights(Sender& sender, const PrimaryConfig& config, const std::stop_token& stop);

}  // namespace pgdiode
