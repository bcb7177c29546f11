// If replay dies of a page that a record cannot be applied to, it tells the mirror which record that was.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// For the startup process, before its first record. From then on a segmentation fault counts too.
void WatchForFailedRecord(const XLogReaderState* reader);
// Call with each message that is logged.
void NoteFailedRecord(const ErrorData& message);

}  // namespace pgdiode
