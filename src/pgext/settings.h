// The extension's side of process/bulletin.h: the mirror's state as a setting.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Defines pgdiode.state, pgdiode.reason, pgdiode.runs, pgdiode.changes, pgdiode.zone_offsets and history's
// settings, and lets cluster_name be reloaded.
// The mirror sets pgdiode.plant_settings to a digest of the plant's settings. It shows "changed" for the rest
// of a transaction in which a reload has brought another.
void DefineSettings();

}  // namespace pgdiode
