// PostgreSQL lets any role leave things behind, such as its own password, settings and default privileges. On
// a hub, only the configuration decides what lasts.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Raises an error unless the current user may run that utility command on a hub.
void RequireAllowedCommand(const Node& command);

}  // namespace pgdiode::hub
