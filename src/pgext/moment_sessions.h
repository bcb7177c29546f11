// The two logins by which a hub reaches a moment of the past. The first asks a live mirror for a server, and
// the second enters that server.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

void DefineMomentSettings();

// Ends the process unless this server takes sessions of that kind, as hub_login.h names them. `kind` is null
// for a client that is no hub.
void CheckKindOfSession(const char* kind);

// Empty unless this is a server of the past that a mirror has started for hubs.
const char* TicketOfServer();

// The login ends only once the mirror has a server for the moment in its options, whose ticket it reports.
// `person` must last.
void AskForMomentAtLogin(const char* person);

// Such a server ends sessions by a signal, which cannot say why.
void ExplainEndOfPastSession(ErrorData& message);

}  // namespace pgdiode
