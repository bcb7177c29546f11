// `pgdiode site add`: the corporate side's one command for a new substation.
#pragma once

#include "site/site_service.h"

namespace pgdiode {

// Enrols the keys, adds the historian to the site file if it is new, applies the file and deletes the
// enrolment. It prints what it does, and can be run again after a failure.
Result<> AddHistorian(const Path& enrolment, const SiteOptions& options);

}  // namespace pgdiode
