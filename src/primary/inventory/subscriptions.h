// A staging cluster is only as current as its subscriptions, so one that has stopped counts as the plant's
// silence.
#pragma once

#include <map>

#include "primary/connection.h"

namespace pgdiode {

struct StoppedSubscription {
  std::string name;
  Instant since;
};

// Watches the subscriptions of one server, except those that an operator has disabled.
class Subscriptions {
 public:
  Result<> Look(Connection& sql);

  bool empty() const { return known_.empty(); }
  // The one that has been stopped for longest.
  std::optional<StoppedSubscription> stopped() const;

 private:
  struct Known {
    std::string name;
    std::string worker;  // Its process, while that hears from the publisher.
    std::optional<Instant> stopped_since;
  };

  std::map<std::string, Known> known_;  // By OID.
};

}  // namespace pgdiode
