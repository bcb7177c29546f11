// What this machine would do with a datagram. Asking sends nothing.
#pragma once

#include "base/net/endpoint.h"

namespace pgdiode {

// The largest UDP payload that leaves for `to` in one piece. Fails if there is no route.
Result<uint32_t> LargestPayload(const Endpoint& to);

struct Route {
  enum class Kind { kUnicast, kBroadcast, kMulticast, kLocal };
  enum class Neighbour { kNeedless, kStatic, kLearnt, kMissing };

  Kind kind = Kind::kUnicast;
  std::string device;
  std::string next_hop;
  bool by_default = false;  // No route names this destination.
  bool carrier = true;
  Neighbour neighbour = Neighbour::kNeedless;
};

// Asks iproute2.
Result<Route> FindRoute(const Endpoint& to);

}  // namespace pgdiode
