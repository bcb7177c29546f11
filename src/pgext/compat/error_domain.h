// An error's domain says who raised it. See pgext/refusals.h. Include this after PostgreSQL's headers.
#pragma once

// Each error that this library raises by ereport() is a refusal.
#undef TEXTDOMAIN
#define TEXTDOMAIN "pgdiode"

namespace pgdiode {

// For ereport_domain(), to pass on an error that the plant raises too.
inline constexpr const char* kDomainOfPlant = "plant";

}  // namespace pgdiode
