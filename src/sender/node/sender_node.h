// `pgdiode send`: threads, sockets and clocks around a Sender.
#pragma once

#include "ops/node/node.h"

namespace pgdiode {

// A source of WAL in place of the primary. The headroom benchmark has one that is faster than a database.
using ConnectLog =
    std::function<Result<std::unique_ptr<LogSource>>(const PrimaryConfig&, const std::stop_token&)>;

// When two files disagree about their fibre, nothing says which is right, so neither may start. Any other
// error stops only its own historian, later. It sends nothing.
Result<> CheckAgreement(const std::vector<Path>& files);
// The same, and that no sender has a spare if there are several.
Result<> CheckSharing(const std::vector<Path>& files);
// Those with the same link.to share one paced link.
Result<> RunSenders(const std::vector<Path>& paths, const ConnectLog& connect = {});

}  // namespace pgdiode
