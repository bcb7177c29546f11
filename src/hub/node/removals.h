// Finds whom a configuration file shuts out of a hub, though the file is refused as a whole. It works on the
// TOML of a hub's file or a site file. No I/O.
#pragma once

#include <string>

#include "base/result.h"

namespace pgdiode {

enum class PeoplesFile { kOfHub, kOfSite };

// Fails if a slip may be why `refused` lacks somebody: if it is no TOML, may be a copy of `earlier` that was
// cut short, or has an unknown key where people could stand.
Result<> CheckTellsOfRemovals(const std::string& refused, const std::string& earlier, PeoplesFile kind);

// `in_force`, less each login, membership and group of the directory that `refused` has taken out. It lets
// nobody in. So in a site file, who loses a group loses the login too, and the directory's groups stay. If
// there is nothing to take out, it is the very text of `in_force`.
Result<std::string> WithRemovals(const std::string& in_force, const std::string& refused, PeoplesFile kind);

// A hub's file `in_force`, with the mappings of `refused` and its passwords for the same people. So it may
// let somebody in, and may be wrong.
Result<std::string> WithMappingsAndPasswords(const std::string& in_force, const std::string& refused);

}  // namespace pgdiode
