// HAProxy's configuration. docs/readers.md explains its three ports.
#pragma once

#include "site/site_plan.h"

namespace pgdiode {

// Each historian has a HAProxy process of its own, because a change of configuration ends all of a process's
// sessions. `script` is where CancelScript() is stored.
std::string BalancerConfig(const SiteHistorian& historian, const SiteService& balancer, const Path& script);
// The Lua that passes an unencrypted Ctrl-C on to every mirror.
std::string_view CancelScript();

}  // namespace pgdiode
