// Refuses a query whose meaning has changed between the hub's version of PostgreSQL and a plant's.
#pragma once

#include "hub/fdw/session_settings.h"

namespace pgdiode::hub {

// `text` is the query's source, or null. `used` has the settings of its values, which tell their kinds.
void RequireSameMeaningInVersions(Query* query, const char* text, SettingSet used);

}  // namespace pgdiode::hub
