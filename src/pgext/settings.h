// The extension's side of process/bulletin.h: the mirror's state as a setting, and failed reloads.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Defines pgdiode.state and pgdiode.reason, and lets cluster_name be reloaded.
void DefineSettings();

// Call before each message is written to the server's log.
void NoteLogged(const ErrorData& message);

}  // namespace pgdiode
