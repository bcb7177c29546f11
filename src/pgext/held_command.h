// A command that waits for replay's turn to end is still unread, so PostgreSQL takes its session for idle: it
// would discard a cancel request, and apply its limits on idleness. These put that right.
#pragma once

namespace pgdiode {

// Call whenever a command has arrived and is left unread.
[[gnu::visibility("hidden")]] void HoldCommand();
// If so it must be read at once, and fails as it starts.
[[gnu::visibility("hidden")]] bool CommandIsCancelled();
// Call before each read.
[[gnu::visibility("hidden")]] void ReleaseCommand();
// Call once a command has failed or no more has come, so that the next is not cancelled in its place.
[[gnu::visibility("hidden")]] void ForgetCancel();

}  // namespace pgdiode
