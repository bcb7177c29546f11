// SQL on a plant whose ordinary connections may all be taken.
#pragma once

#include "postgres/client/connection.h"

namespace pgdiode {

// Whether the stream of WAL could do without the session.
enum class Need { kEssential, kOptional };

// Opens an ordinary session, or failing that runs SQL in a walsender, which counts against max_wal_senders
// and not max_connections. An optional one never keeps the last walsender. The error is the ordinary one's.
Result<Connection> OpenPlantSession(const std::string& conninfo, ConnectOptions options, Need need,
                                    const std::stop_token& stop);

}  // namespace pgdiode
