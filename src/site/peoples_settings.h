#pragma once

#include "site/site_plan.h"

namespace pgdiode {

// Fails if a hub would refuse a setting of a person or a group. This machine's PostgreSQL judges them, so
// without one that could run the hub, it only warns.
Result<> CheckPeoplesSettings(const SitePlan& plan);

}  // namespace pgdiode
