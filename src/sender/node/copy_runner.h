#pragma once

#include "sender/node/courier.h"

namespace pgdiode {

// Takes each base copy that the sender owes or a courier asks for from `server`, and tries again after a
// failure. It returns only on a stop request.
void RunCopies(Sender& sender, const std::string& conninfo, const Guarded<ServerLife>& server,
               const BackupOptions& options, const LinkBudget& link, CourierDesk& desk,
               const std::stop_token& stop);

}  // namespace pgdiode
