// Sorts the server's messages by who sends them and by their fields, and never by their text.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call for each message. It tells the mirror of the events that some stand for.
void NoteLogged(const ErrorData& message);

// Call just before each message is written. A session's record of a statement, such as pgaudit's,
// is always written, and waits for room. Readers can make other messages as fast as they like, so those are
// limited.
void RouteMessage(ErrorData& message);

}  // namespace pgdiode
