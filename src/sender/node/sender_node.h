// `pgdiode send`: threads, sockets and clocks around a Sender.
#pragma once

#include "ops/node/node.h"

namespace pgdiode {

// Where a sender gets its WAL. The headroom benchmark has a source that is faster than a database.
using ConnectLog =
    std::function<Result<std::unique_ptr<LogSource>>(const PrimaryConfig&, const std::stop_token&)>;
Result<std::unique_ptr<LogSource>> ConnectPrimary(const PrimaryConfig& config, const std::stop_token& stop);

// Those with the same link.to share one paced link.
Result<> RunSenders(const std::vector<Path>& files, const ConnectLog& connect = ConnectPrimary);

}  // namespace pgdiode
