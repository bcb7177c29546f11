#pragma once

#include "past/vault/period.h"

namespace pgdiode::vault {

// Another way to the stop of `plan`, which owes nothing to its snapshot. It starts from the last signed copy,
// or else from the oldest snapshot. Nothing if there is none, or if `plan` itself starts from a signed copy.
Result<std::optional<RestorePlan>> FindReference(const Period& period, RestorePlan plan);

}  // namespace pgdiode::vault
