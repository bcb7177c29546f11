#pragma once

#include "base/http/server.h"
#include "base/text/json.h"
#include "base/troubles.h"
#include "link/plants/health.h"
#include "ops/keys/keys.h"

namespace pgdiode {

// Serves what `snapshot` returns as JSON, as metrics and as health checks.
Result<std::unique_ptr<HttpServer>> ServeStatus(const Endpoint& listen, std::function<Json()> snapshot);

// The fields that every node's status begins with.
Json StatusOf(const Keys& keys, const Health& health);
inline constexpr Duration kStatusLifetime =
    750ms;  // The strict port's limit in docs/readers.md counts on it.
// A mirror's status that was made `age` ago, as it stands now. One that is too old says `stale`.
Json Aged(Json status, Duration age);
// The plant side, as a beacon describes it.
Json ToJson(const Beacon& beacon);
Json ToJson(const std::optional<HeardBeacon>& heard, Instant now);

// Logs each change of a node's health.
class HealthLog {
 public:
  void Note(const Health& health);

 private:
  std::string last_;
};

// What is wrong with the whole process. ServeStatus() adds it to the status of each of its nodes.
Troubles& ProcessTroubles();
void AddTrouble(Json& status, const Troubles& troubles);

}  // namespace pgdiode
