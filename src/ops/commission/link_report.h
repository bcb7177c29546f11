#pragma once

#include "ops/commission/link_survey.h"

namespace pgdiode {

// What `pgdiode linktest receive` prints. It is TOML: the findings are comments above the [link] settings.
std::string LinkReport(const LinkFindings& found);

}  // namespace pgdiode
