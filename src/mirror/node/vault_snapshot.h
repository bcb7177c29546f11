// Takes a snapshot of a mirror's running standby for its vault.
#pragma once

#include "mirror/replica.h"
#include "past/vault/signed_copy.h"

namespace pgdiode {

// The result has yet to be published. Nothing if the standby has no restartpoint after `after`.
Result<std::optional<vault::NewSnapshot>> SnapshotStandby(Replica& replica, const vault::Period& period,
                                                          Lsn after,
                                                          const vault::SnapshotWriter::Options& options,
                                                          const std::stop_token& stop);

}  // namespace pgdiode
