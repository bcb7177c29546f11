// What the nodes' reports add up to. docs/monitoring.md describes the fields.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/text/json.h"

namespace pgdiode {

// The nodes' states and two more, worst first. A degraded historian is live, but has problems.
inline constexpr std::array<std::string_view, 8> kFleetStates = {
    "unreachable", "halted", "stale", "repairing", "starting", "catching_up", "degraded", "live"};

// The place of a report's or a summary's state in kFleetStates. A state that is not there counts as the
// worst, but a spare sender is as good as live.
size_t RankOf(const Json& described);

using Report = std::shared_ptr<const Json>;

inline bool Is(const Json& report, std::string_view key, std::string_view word) {
  return TextAt(report, key) == word;
}
inline bool IsAudit(const Json& report) { return Is(report, "mirror_role", "audit"); }

// The node's name, or else its role and address.
std::string NameOf(const Json& report);

// Sums up one historian's reports, of which there must be at least one.
Json Summarize(std::span<const Report> reports);

// The whole fleet at one moment. The table, the JSON and the page are all views of it.
class FleetSnapshot {
 public:
  struct Historian {
    Json summary;
    std::vector<Report> reports;

    // The summary, with each node's whole report.
    Json InFull() const;
  };

  // `amend` may change each summary. That of a hub has the `role` "hub".
  explicit FleetSnapshot(
      std::span<const Report> reports, const std::function<void(Json&)>& amend = [](Json&) {});

  // The worst state first, then the oldest data, and otherwise in the order given.
  const std::vector<Historian>& historians() const { return historians_; }
  // The fleet's time and state, with `view` of each historian, and its hubs.
  Json ToJson(const std::function<Json(const Historian&)>& view = &Historian::InFull) const;

 private:
  std::string time_;
  std::vector<Historian> historians_;
  Json hubs_ = Json::array();
};

}  // namespace pgdiode
