// A command that waits for replay's turn to end is still unread, so PostgreSQL takes its session for idle: it
// would discard a cancel request, and apply its limits on idleness. These put that right.
#pragma once

namespace pgdiode {

// Call whenever a command has arrived and is left unread.
void HoldCommand();
// If so it must be read at once, and fails as it starts.
bool CommandIsCancelled();
// Call before each read.
void ReleaseCommand();
// Call as a statement is analyzed, and as it starts, since a prepared one is not analyzed again.
void RaiseHeldCancel();
// Call once a command has failed or no more has come, so that the next is not cancelled in its place.
void ForgetCancel();

}  // namespace pgdiode
