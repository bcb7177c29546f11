#pragma once

#include "base/task.h"
#include "sender/node/courier.h"

namespace pgdiode {

// A task that takes each base copy that the sender owes or a courier asks for from `server`, and tries again
// after a failure.
Task::Step TakeCopies(Sender& sender, const std::string& conninfo, const Guarded<ServerLife>& server,
                      const BackupOptions& options, const LinkBudget& link, CourierDesk& desk);

}  // namespace pgdiode
