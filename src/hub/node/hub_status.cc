#include "hub/node/hub_status.h"

#include "base/text/quote.h"

namespace pgdiode {
namespace {

HistorianLook LookAt(const std::string& historian, const Result<HistorianLooks>& looks) {
  constexpr const char* kUnanswered = "unanswered";
  if (!looks) return {kUnanswered, looks.error().message};
  if (!looks->contains(historian)) return {kUnanswered, "none of its live mirrors answers"};
  const HistorianLook& look = looks->at(historian);
  return {look.state.empty() ? kUnanswered : look.state, look.reason};
}

}  // namespace

Health HubHealth(const std::optional<HubObservation>& seen) {
  if (!seen) return {State::kStarting, "start", "making its database"};
  if (!seen->failure.empty()) return {State::kHalted, "failed", seen->failure};
  if (seen->looks &&
      std::ranges::all_of(*seen->looks, [](const auto& look) { return look.second.state.empty(); }))
    return {State::kStale, "no_historian", "no historian answers it"};
  return {State::kLive};
}

Json HubStatus(const HubConfig& config, const std::optional<HubObservation>& seen) {
  const Health health = HubHealth(seen);
  Json status = {{"role", "hub"},
                 {"name", config.name},
                 {"listen", config.listen.Text()},
                 {"version", PGDIODE_VERSION},
                 {"state", StateName(health.state)},
                 {"cause", health.cause},
                 {"reason", health.reason}};
  if (!seen || !seen->failure.empty()) return status;

  std::vector<std::string> warnings;
  Json historians = Json::array();
  for (const HubHistorian& historian : config.historians) {
    const HistorianLook look = LookAt(historian.name, seen->looks);
    historians.push_back({{"name", historian.name}, {"state", look.state}, {"reason", look.reason}});
    if (look.state != StateName(State::kLive))
      warnings.push_back(
          fmt::format("historian {} is {}: {}", Quoted(historian.name), look.state, look.reason));
  }
  size_t answering = 0;
  for (const auto& [name, contact] : seen->contacts) {
    answering += contact.failure.empty() ? 1 : 0;
    if (!contact.failure.empty()) warnings.push_back(fmt::format("mirror {}: {}", name, contact.failure));
  }
  warnings.insert(warnings.end(), seen->warnings.begin(), seen->warnings.end());
  status.update({{"people", seen->people},
                 {"sessions", seen->sessions},
                 {"max_sessions", config.max_connections},
                 {"mirrors", seen->contacts.size()},
                 {"mirrors_answering", answering},
                 {"historians", historians},
                 {"warnings", warnings}});
  return status;
}

}  // namespace pgdiode
