// HAProxy asks the C library for a name's address only at its start, and keeps only one. So the site's
// service looks the mirrors' names up, and writes the addresses that answer into a file that each balancer
// follows.
#pragma once

#include "hub/node/mirror_watch.h"
#include "site/balancer.h"

namespace pgdiode {

class BalancerAddresses {
 public:
  // From now on it serves the balancers of that machine. It does not wait for a name server.
  void Follow(const SitePlan& plan, const std::string& machine, const Path& state_dir);

 private:
  void WriteFiles(const std::stop_token& stop);

  Guarded<std::map<Path, Balancer::NamedServers>> files_;
  std::unique_ptr<MirrorWatch> watch_;  // Made, with the thread, for the first name.
  Threads threads_;
};

}  // namespace pgdiode
