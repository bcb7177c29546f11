// What can be known of a node's start without starting it. Nothing here changes anything.
#pragma once

#include "ops/node/node.h"

namespace pgdiode {

// Whether this machine has the address. The port is left out, since a program that is about to stop may still
// hold it.
Result<> TryAddress(const Endpoint& listen);
inline constexpr const char* kReadOnlyDirectory = "read-only directory";  // An Error::code.
// Whether this process could make the directory, and write in it.
Result<> TryDirectory(Path directory);
// Looks for the node's addresses, directories and programs, and whether its data directory takes its keys.
Result<> TryLaunch(const Launch& launch);
// Whether its ports and its data directory are free, or will be once the nodes of `running` have stopped.
Result<> TryClaims(const Launch& launch, const std::vector<Launch>& running);

}  // namespace pgdiode
