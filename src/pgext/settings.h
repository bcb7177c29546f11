// The extension's side of process/bulletin.h: the mirror's state as a setting.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Defines pgdiode.state, pgdiode.reason, pgdiode.runs, pgdiode.changes, pgdiode.zone_offsets and history's
// settings, and lets cluster_name be reloaded.
void DefineSettings();

}  // namespace pgdiode
