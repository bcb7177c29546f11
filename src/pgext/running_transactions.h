// A checkpoint cannot list the running transactions while one has over 64 subtransactions. A standby that
// starts from it lets nobody in until those have ended, which may be hours. So replay stores its own list at
// such a checkpoint, and a start that has none takes that one when it gets there.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Call after each such record has been replayed.
void NoteRunningTransactions(const xl_running_xacts& record);
void StoreOrLoadRunningTransactions(XLogReaderState* online_checkpoint);

}  // namespace pgdiode
