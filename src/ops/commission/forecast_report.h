#pragma once

#include "ops/commission/forecast.h"

namespace pgdiode {

// What `pgdiode plan` prints.
std::string ForecastReport(const Demand& demand, const LinkBudget& link);

}  // namespace pgdiode
