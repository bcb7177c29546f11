#pragma once

#include "primary/connection.h"

namespace pgdiode {

// Opens a superuser's session on a standby. Nothing that the plant sets for its server, a role or a database
// reaches it, then or later: it has PostgreSQL's defaults, sees only pg_catalog, passes text on as bytes, and
// waits 100 ms for a lock. So does its login, if `waits_for_lock` can tell.
Result<Connection> OpenOwnSession(const std::string& conninfo, int major_version, const std::stop_token& stop,
                                  std::function<bool()> waits_for_lock = {});

// The oldest superuser that may log in, as the server of `session` has it. Empty if there is none.
Result<std::string> FindSuperuser(Connection& session);

}  // namespace pgdiode
