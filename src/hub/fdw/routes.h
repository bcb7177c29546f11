// A session that names a historian as its database logs in to the hub as any other, and is then relayed to
// one of that historian's mirrors. docs/internals/hub.md has the design.
#pragma once

namespace pgdiode::hub {

// The empty database in which such a session's process runs. By the time that the wrapper sees a login,
// InitPostgres() holds the address of the database's name, so only a name of one byte is sure to fit there.
inline constexpr const char* kRoutesDatabase = "@";

void InstallRoutes();

// Whether the session's user would now be given a route to that historian.
bool HasRoute(const char* historian);

}  // namespace pgdiode::hub
