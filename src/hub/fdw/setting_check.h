// Refuses a query whose answer may depend on a setting in which the hub cannot follow the plants.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// The settings in question are those of pgdiode.unchosen_settings that the session has not set itself.
void RequireChosenSettings(Query* query);

}  // namespace pgdiode::hub
