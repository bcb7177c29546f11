// `pgdiode send`: threads, sockets and clocks around a Sender.
#pragma once

#include "ops/node/node.h"

namespace pgdiode {

// Where a sender gets its WAL. The headroom benchmark has a source that is faster than a database.
// It puts the server that it chose in the configuration, even if it then fails.
using ConnectLog = std::function<Result<std::unique_ptr<LogSource>>(PrimaryConfig&, const std::stop_token&)>;
Result<std::unique_ptr<LogSource>> ConnectPrimary(PrimaryConfig& config, const std::stop_token& stop);

// When two files disagree about their fibre, nothing says which is right, so neither may start. Any other
// error stops only its own historian, later. It sends nothing.
Result<> CheckAgreement(const std::vector<Path>& files);
// The same, and that no sender has a spare if there are several.
Result<> CheckSharing(const std::vector<Path>& files);
// Those with the same link.to share one paced link.
Result<> RunSenders(const std::vector<Path>& paths, const ConnectLog& connect = ConnectPrimary);

}  // namespace pgdiode
