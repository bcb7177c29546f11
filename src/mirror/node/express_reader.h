#pragma once

#include <deque>

#include "link/channel/client.h"
#include "link/wire/express_report.h"
#include "mirror/sources.h"
#include "ops/node/config.h"

namespace pgdiode {

// Fetches the sender's express reports from the receivers while replay lags behind the plant. For one thread.
class ExpressReader {
 public:
  ExpressReader(const MirrorConfig& config, const Sources& sources, uint64_t system_id,
                const std::stop_token& stop);

  // Those that it has not given before. It may be called at any rate.
  std::vector<RightsReport> Fetch(Lsn replayed);

 private:
  struct Receiver {
    std::unique_ptr<ReceiverClient> client;
    uint64_t cursor = 0;
    Instant next_try;
  };

  bool Lags(Lsn replayed, Lsn plants_end);

  const Sources& sources_;
  const uint64_t system_id_;
  const Verifier verifier_;
  std::vector<Receiver> receivers_;
  RunId run_ = 0;
  Instant next_look_;
  std::deque<std::pair<Instant, Lsn>> plants_ends_;  // Of the last seconds.
};

}  // namespace pgdiode
