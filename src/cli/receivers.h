// For commands that tell all of a historian's receivers of an operator's decision.
#pragma once

#include "link/channel/messages.h"
#include "ops/node/config.h"

namespace pgdiode {

// The receivers that a receiver's or a mirror's file names.
class Receivers {
 public:
  static Result<Receivers> Of(const Path& config);

  const Verifier& verifier() const { return keys_.verifier; }
  // Gives `tracker` what they know, and what they hear. Fails if none answers.
  Result<> Listen(Duration how_long, BeaconTracker& tracker);
  // Tells those that answered, and prints `decision` if the reply of any shows that it was `taken`.
  Result<> Tell(const DescribeRequest& request, const std::function<bool(const Catalog&)>& taken,
                const std::string& decision) const;

 private:
  Receivers(Keys keys, std::vector<Endpoint> all) : keys_(std::move(keys)), all_(std::move(all)) {}

  Result<Catalog> Ask(const Endpoint& address, const DescribeRequest& request) const;

  Keys keys_;
  std::vector<Endpoint> all_;
  std::vector<Endpoint> answering_;
};

}  // namespace pgdiode
