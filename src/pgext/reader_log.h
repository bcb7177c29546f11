// The record of readers' logins and statements, as JSON lines. docs/audit.md has the format.
//
// Each session writes its own records straight to the log, and waits until that has taken them. The hub's
// library has this file too, so it uses nothing else of the extension.
#pragma once

#include <cstdint>

namespace pgdiode {

// Call as the library is preloaded, after its other hooks are set. It defines pgdiode.log_readers and
// pgdiode.node. Sessions that come by a Unix-domain socket are not recorded.
void StartReaderLog(int descriptor);

// Writes the records that the log refused before. Each new record does that too.
void WriteDeferredRecords();

// As the records give it.
const char* AddressOfClient();

// Says that this session is a hub's, and whom it works for. Both strings must last.
void NotePersonAtHub(const char* person, const char* address);

// On a hub that logs statements, records that a historian was asked as `role`, and stood at `position`. Those
// are null and 0 if there is none.
void LogAnswer(const char* historian, const char* role, uint64_t position, const char* outcome);

}  // namespace pgdiode
