#pragma once

#include "hub/node/hub_catalog.h"
#include "link/plants/health.h"

namespace pgdiode {

// What a running hub has last found.
struct HubObservation {
  Result<HistorianLooks> looks;  // It lacks a historian none of whose live mirrors answers.
  MirrorContacts contacts;
  size_t people = 0;
  int64_t sessions = 0;
  std::vector<std::string> warnings;
  std::string failure;  // Why the hub's own server does not answer, if it does not.
};

// Without an observation, the hub is starting.
Health HubHealth(const std::optional<HubObservation>& seen);
// docs/status.md describes it.
Json HubStatus(const HubConfig& config, const std::optional<HubObservation>& seen);

}  // namespace pgdiode
