#pragma once

#include "mirror/boot_memory.h"

namespace pgdiode {

// Opens a mirror's file in /dev/shm. Fails if that is on a disk, or if another user could have written it.
Result<std::unique_ptr<BootMemory>> OpenBootMemory(const std::string& name, const Path& data_dir);

}  // namespace pgdiode
