#pragma once

#include "mirror/boot_memory.h"

namespace pgdiode {

// Opens a mirror's file in /dev/shm. Fails if that is on a disk, or if another user could have written it.
// The file is found by the id of the historian's first plant key, and by the directory too. So it stays the
// mirror's when either is changed, or changed back.
Result<std::unique_ptr<BootMemory>> OpenBootMemory(const std::string& name, const std::string& first_key,
                                                   const Path& data_dir);

}  // namespace pgdiode
