// Replay dies if it finds the table of locks full, and a reader can fill that at any moment. With these it
// waits a while instead, in which the mirror disconnects that reader.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Each has `redo` replay the current record, once there is room for the locks that it takes.
void RedoLocksWithRoom(XLogReaderState* reader, RedoFunction redo);         // XLOG_STANDBY_LOCK
void RedoDatabaseDropWithRoom(XLogReaderState* reader, RedoFunction redo);  // XLOG_DBASE_DROP

}  // namespace pgdiode
