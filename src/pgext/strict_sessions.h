// A session of the strict port gets data at most 5 s old. A balancer's checks can be late, so the server that
// answers keeps that limit itself. The balancer marks such a connection by sending a line of the PROXY
// protocol first. The line's content is ignored, so a client that sends one gains nothing.
#pragma once

#include <sys/types.h>

namespace pgdiode {

// Takes that line from the start of the client's stream. Returns false while it needs more bytes.
bool TakeStrictMark(int socket);
// Gives this session the same promise, for a hub's route. Returns false if the data is too old now.
bool MakeSessionStrict();
// Ends a strict session that has sent something while the data is too old. That is before any snapshot is
// taken for it.
void EndStrictSessionIfOld(int socket, ssize_t received);
// The same as a statement starts, since it may have waited behind another of the same message.
void EndStrictStatementIfOld();

}  // namespace pgdiode
