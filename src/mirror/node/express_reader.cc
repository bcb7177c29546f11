#include "mirror/node/express_reader.h"

namespace pgdiode {
namespace {

constexpr Duration kLookInterval = 400ms;
// Ahead of replay, a revocation ends sessions. So a mirror that is about to replay it is left to do that.
constexpr Duration kLeastLag = 2s;
// A receiver that keeps us waiting gets a tenth of our time. One of 0.5.1 refuses the request.
constexpr int kWaitingShare = 10;
constexpr Duration kAfterFailure = 2s;

}  // namespace

ExpressReader::ExpressReader(const MirrorConfig& config, const Sources& sources, uint64_t system_id,
                             const std::stop_token& stop)
    : sources_(sources), system_id_(system_id), verifier_(config.keys.verifier) {
  for (const Endpoint& receiver : config.receivers)
    receivers_.push_back({std::make_unique<ReceiverClient>(receiver, *config.keys.channel, stop)});
}

// At a start nothing says that the mirror is about to catch up, so any lag counts.
bool ExpressReader::Lags(Lsn replayed, Lsn plants_end) {
  plants_ends_.emplace_back(Now(), plants_end);
  while (plants_ends_.size() > 1 && plants_ends_[1].first <= Now() - kLeastLag) plants_ends_.pop_front();
  return replayed < plants_ends_.front().second;
}

std::vector<RightsReport> ExpressReader::Fetch(Lsn replayed) {
  if (Now() < next_look_) return {};
  next_look_ = Now() + kLookInterval;
  // Another run's report may be a clone's, or a recording from a history that the plant has left.
  const Outlook outlook = sources_.outlook(Now());
  if (outlook.plants != Plants::kOne || !outlook.heard) return {};
  const Beacon& beacon = outlook.heard->beacon;
  if (!beacon.plant || beacon.plant->system_id != system_id_ || !Lags(replayed, beacon.plant->committed))
    return {};
  if (std::exchange(run_, beacon.run) != beacon.run) {
    for (Receiver& receiver : receivers_) receiver.cursor = 0;
  }

  std::vector<RightsReport> reports;
  for (Receiver& receiver : receivers_) {
    const Instant began = Now();
    if (began < receiver.next_try) continue;
    const Result<ExpressReply> reply = receiver.client->Express({receiver.cursor});
    if (!reply) {
      receiver.next_try = began + std::max(kAfterFailure, kWaitingShare * (Now() - began));
      continue;
    }
    receiver.cursor = reply->cursor;
    for (const Bytes& bytes : reply->reports) {
      std::optional<ExpressReport> report = ExpressReport::Parse(bytes, verifier_);
      if (report && report->name.run == run_) reports.push_back(std::move(report->entries));
    }
  }
  return reports;
}

}  // namespace pgdiode
