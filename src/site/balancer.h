// HAProxy's configuration. docs/readers.md explains its three ports.
#pragma once

#include "site/site_plan.h"

namespace pgdiode {

// Each historian has a HAProxy process of its own, because a change of configuration ends all of a process's
// sessions.
struct Balancer {
  using NamedServers = std::map<std::string, Endpoint>;          // By "BACKEND SERVER".
  static constexpr const char* kAddressDirectory = "addresses";  // In the state directory.

  static Balancer Of(const SiteHistorian& historian, const SiteService& service, const Path& state_dir);

  std::string config;
  std::map<Path, std::string> scripts;  // Its Lua, by their paths within the state directory.
  NamedServers named_servers;           // Those that are given by a host name.
  Path address_file;                    // It follows the lines "BACKEND SERVER ADDRESS" there.
};

// Fails if the balancer would take a server of its own machine for another machine's mirror.
Result<> CheckBalancersReach(const SitePlan& plan, const SiteService& balancer);

}  // namespace pgdiode
