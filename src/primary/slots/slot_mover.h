// Which run of the log has moved a slot. It is stored as the name of a second slot, which keeps no WAL.
#pragma once

#include "primary/connection.h"

namespace pgdiode {

// 0 if none is recorded.
Result<uint64_t> ReadMover(Connection& sql, const std::string& slot);
// Removes the last record in any case. Makes none for 0, or if that would take the server's last free slot.
Result<> WriteMover(Connection& sql, const std::string& slot, uint64_t run);

}  // namespace pgdiode
