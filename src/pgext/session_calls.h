// What a session does as it reads a command. For readers/turns.h, a reader's next transaction can be made to
// wait. For readers/buffer_room.h, the pinned buffers are counted.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call these around each recv(). If the first is false, the session must act as if nothing had arrived: it
// attends to its signals, and tries again.
bool BeforeRead(int socket);
void AfterRead(int socket, ssize_t result);

void AtTransactionEvent(XactEvent event, void* argument);

// Call before LOCK TABLE. No other statement keeps a lock and takes no snapshot.
void NoteLockTable();

}  // namespace pgdiode
