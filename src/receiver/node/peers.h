#pragma once

#include "link/channel/client.h"
#include "link/channel/frame_stream.h"
#include "receiver/receiver.h"

namespace pgdiode {

// Fills a receiver's holes from its peers, and follows their live log while its own fibre is silent. Each
// frame comes from one of them.
class PeerFollowers {
 public:
  PeerFollowers(Receiver& receiver, std::vector<Endpoint> peers, KeyRing keys);

 private:
  void Follow(size_t index, const std::stop_token& stop);
  Result<bool> FillFrom(ReceiverClient& client, const Catalog& catalog);
  bool TakeTurn(RunId run);
  void FollowLog(size_t index, Guarded<Result<>>& stored, const std::stop_token& stop);
  Result<> CopyExpressReports(ReceiverClient& client, ExpressRequest& request);

  Receiver& receiver_;
  const std::vector<Endpoint> peers_;
  const KeyRing keys_;
  Lead lead_;
  Guarded<std::map<RunId, Instant>> filling_;  // Since when a peer is being asked for a hole of each run.
  Threads threads_;
};

}  // namespace pgdiode
