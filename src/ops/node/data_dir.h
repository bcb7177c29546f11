#pragma once

#include <functional>

#include "base/fd.h"
#include "ops/node/config.h"

namespace pgdiode {

// Makes the directory if need be, and holds it against other processes for as long as the result lives.
// Refuses one that belongs to another role or historian, or that holds other things.
Result<Fd> ClaimDataDir(const NodeConfig& config);
// The same refusals, of a directory that exists, with no change to it. Returns whether it has been claimed
// before.
Result<bool> VetDataDir(const NodeConfig& config);
// Both, for a node that has no NodeConfig. `owner` is like "a hub".
Result<Fd> ClaimDataDir(const Path& directory, const std::string& owner);
Result<bool> VetDataDir(const Path& directory, const std::string& owner);
bool DataDirInUse(const Path& data_dir);

// An operator's command reaches a running node as an empty file in its data directory, named for the command.
// So whoever may write there may command the node, and no port accepts commands.
// Returns the outcome, once the node has acted on it. A failure comes back as a new name for that file, which
// needs no room on the disk, so its text is short and has no slash.
Result<> SendCommand(const Path& data_dir, const std::string& command);
void TakeCommands(const Path& data_dir, const std::function<Result<>(const std::string& command)>& act);

}  // namespace pgdiode
