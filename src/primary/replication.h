// What streaming WAL and taking a base backup have in common.
#pragma once

#include <stop_token>
#include <string>

#include "pgformat/lsn.h"
#include "primary/connection.h"

namespace pgdiode {

// Opens a physical replication connection.
Result<Connection> OpenReplication(const std::string& conninfo, ConnectOptions options,
                                   const std::stop_token& stop);

struct ServerIdentity {
  WalLayout layout;
  Timeline timeline = 0;
  Lsn flushed = 0;
};

Result<ServerIdentity> IdentifyServer(Connection& replication);
// For ParseTimelineHistory(). Empty for timeline 1.
Result<std::string> ReadHistoryFile(Connection& replication, Timeline timeline);

// Ends a stream of WAL, and discards what is on its way. The connection then takes commands again.
Result<> EndStream(Connection& replication, Duration patience);

}  // namespace pgdiode
