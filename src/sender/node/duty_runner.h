#pragma once

#include "primary/plant_config.h"
#include "sender/duty.h"

namespace pgdiode {

// Keeps the sender on the plant's roster until it is told to stop.
void RunDuty(Duty& duty, Troubles& troubles, const PrimaryConfig& config, const std::stop_token& stop);

}  // namespace pgdiode
