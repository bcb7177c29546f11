#pragma once

#include "past/restore/past_server.h"

namespace pgdiode {

// Vault::Pin(), with files for a patch too. For those it writes the plan's basis into the work directory, and
// lays the patch over that.
Result<std::unique_ptr<RestoreSource>> PinWithFiles(Vault& vault, const RestorePlan& plan,
                                                    const PastServer::Options& options,
                                                    const OnRestoreProgress& progress,
                                                    const std::stop_token& stop);

}  // namespace pgdiode
