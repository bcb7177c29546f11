#pragma once

#include "sender/sender.h"

namespace pgdiode {

// Takes each base copy that the sender owes from `server`, and tries again after a failure. It returns
// only on a stop request.
void RunCopies(Sender& sender, const std::string& conninfo, const Guarded<ServerLife>& server,
               BackupOptions options, const LinkBudget& link, const std::stop_token& stop);

}  // namespace pgdiode
