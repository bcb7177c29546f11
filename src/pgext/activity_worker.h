// The background worker that writes shared/activity_report.h. It has no database connection, so it runs from
// the postmaster's start, and no lock on a catalog can keep it waiting.
#pragma once

#include <optional>

#include "pgext/compat/processes.h"

namespace pgdiode {

// Call before the plant's libraries are loaded, whose workers could take every slot.
void RegisterActivityWorker();

// Its main function.
[[noreturn]] void RunActivityWorker();

// Call as each client is authenticated. The worker ends a hub's session once its key is revoked.
void NoteLogin(const Port& port, std::optional<uint32_t> hub_key);

}  // namespace pgdiode
