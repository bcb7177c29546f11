#pragma once

#include <map>

#include "base/http/server.h"
#include "ops/fleet/history.h"
#include "ops/fleet/onsets.h"
#include "ops/fleet/reports.h"
#include "ops/fleet/summary.h"

namespace pgdiode {

// The logic of `pgdiode fleet`: it keeps each node's latest report and each historian's past, and answers the
// page's requests. It takes the time as an argument, and is for one thread at a time.
class Monitor {
 public:
  static constexpr Duration kPollInterval = 1s;
  static constexpr Duration kTick = 500ms;

  // The historians and nodes that `before` watched too keep their past.
  explicit Monitor(Fleet fleet, const Monitor* before = nullptr);

  void Note(size_t member, Json report, Instant now);
  // Takes a snapshot, once every node has been asked. Call every kTick.
  void Tick(Instant now);
  HttpResponse Answer(std::string_view path, Instant now);

 private:
  struct Heard {
    Report report;
    Instant at;
  };
  struct Past {
    size_t number = 0;  // In the fleet file, from 0.
    std::map<std::string, History> spans;
    std::optional<bool> current;
    WallTime since;            // It has been current, or has not.
    bool change_seen = false;  // If not, it may have begun earlier.
    Onsets onsets;
  };

  // Adds what only the fleet file, or one who has been watching, can know.
  void Amend(Json& summary);
  std::optional<Json> Render(std::string_view path) const;
  Json Targets() const;

  const Fleet fleet_;
  std::vector<Heard> heard_;
  std::map<std::string, Past> pasts_;         // By historian.
  std::map<std::string, Onsets> hub_onsets_;  // By address.
  std::optional<FleetSnapshot> snapshot_;
  Instant snapshot_at_;
  // Of this snapshot, by path, so that a hundred screens cost what one does.
  std::map<std::string, HttpResponse, std::less<>> rendered_;
};

}  // namespace pgdiode
