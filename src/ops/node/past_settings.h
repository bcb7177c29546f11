#pragma once

#include "past/vault/past_config.h"

namespace pgdiode {

// The [past] table of a mirror's configuration file. Nothing if the mirror keeps no vault.
Result<std::optional<PastConfig>> LoadPastConfig(const Path& path);

}  // namespace pgdiode
