#pragma once

#include "pgformat/lsn.h"
#include "primary/connection.h"

namespace pgdiode {

// Chooses among the writable servers that `conninfo` names. A primary that was deposed may boot again, so it
// takes the first that is in service and not on a timeline before `shipped`, or else the one on the newest
// timeline. `last` is tried first, since a host that is silent takes long to pass over.
Result<ServerLife> FindPrimary(const std::string& conninfo, const std::stop_token& stop, Timeline shipped = 0,
                               const ServerLife& last = {});

}  // namespace pgdiode
