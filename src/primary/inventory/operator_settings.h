// The settings of PostgreSQL that an operator may give the server of a mirror or a hub.
#pragma once

#include <string>

#include "base/result.h"

namespace pgdiode {

// Passes only settings that neither change an answer nor undo a guard, with a value that every supported
// version of PostgreSQL accepts. The error's message goes on from the setting's name.
Result<> CheckOperatorSetting(const std::string& name, const std::string& value);

}  // namespace pgdiode
