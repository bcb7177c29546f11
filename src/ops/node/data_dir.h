#pragma once

#include "base/fd.h"
#include "ops/node/config.h"

namespace pgdiode {

// Makes the directory if need be, and holds it against other processes for as long as the result lives.
// Refuses one that belongs to another role or historian, or that holds other things.
Result<Fd> ClaimDataDir(const Path& directory, const std::string& owner);
Result<Fd> ClaimDataDir(const NodeConfig& config);
// The same refusals, of a directory that exists, with no change to it. Returns whether it has been claimed
// before.
Result<bool> VetDataDir(const Path& directory, const std::string& owner);
// Such as `a mirror of historian "north"`.
std::string DataDirOwner(const NodeConfig& config);
bool DataDirInUse(const Path& data_dir);
Error InUse(const Path& data_dir);

}  // namespace pgdiode
