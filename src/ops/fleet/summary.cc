#include "ops/fleet/summary.h"

#include <algorithm>
#include <cfloat>
#include <cmath>

#include "base/units.h"
#include "link/plants/health.h"

namespace pgdiode {
namespace {

using Reports = std::span<const Report>;

bool Is(const Json& report, std::string_view key, std::string_view word) {
  return TextAt(report, key) == word;
}
bool IsAudit(const Json& report) { return Is(report, "mirror_role", "audit"); }
double LagOf(const Json& report) { return NumberAt(report, "lag_seconds").value_or(HUGE_VAL); }

template <typename Score>
const Json& Highest(Reports reports, Score score) {
  return **std::ranges::max_element(reports, {}, [&](const Report& report) { return score(*report); });
}

// The node that readers get: the best mirror. Of the live ones they may get any, so the slowest counts.
const Json& Representative(Reports reports) {
  return Highest(reports, [](const Json& r) {
    const double lag = Is(r, "state", "live") ? LagOf(r) : -LagOf(r);
    return std::tuple(Is(r, "role", "mirror"), Is(r, "role", "receiver"), IsTrueAt(r, "open"), RankOf(r),
                      !IsAudit(r), lag);
  });
}

// The newest beacon that any node has heard, and a word for what it means.
Json PlantOf(Reports reports) {
  Json plant = At(Highest(reports,
                          [](const Json& r) {
                            // A spare sender says what no receiver hears, so it counts only if alone.
                            if (Is(r, "state", "spare") || Is(r, "cause", "unready")) return -DBL_MAX;
                            return At(r, "plant").is_object()
                                       ? -NumberAt(r, "plant.heard_seconds_ago").value_or(0)
                                       : -HUGE_VAL;
                          }),
                  "plant");
  if (!plant.is_object()) return {{"state", "unknown"}};
  plant["state"] = IsTrueAt(plant, "silent")           ? "silent"
                   : !IsTrueAt(plant, "streaming")     ? "primary_down"
                   : !TextAt(plant, "trouble").empty() ? "trouble"
                                                       : "ok";
  return plant;
}

// Nodes that have the same problem share an entry.
class Problems {
 public:
  void Add(const std::string& who, const std::string& text) {
    if (text.empty()) return;
    const auto same = std::ranges::find_if(list_, [&](const Json& known) { return Is(known, "text", text); });
    if (same == list_.end()) return list_.push_back({{"text", text}, {"nodes", Json::array({who})}});
    Json& nodes = (*same)["nodes"];
    const auto place = std::lower_bound(nodes.begin(), nodes.end(), Json(who));
    if (place == nodes.end() || *place != who) nodes.insert(place, who);
  }
  const Json& list() const { return list_; }

 private:
  Json list_ = Json::array();
};

// Those that explain the historian's state come first.
Json ProblemsOf(Reports reports, const Json& representative, const Json& plant) {
  std::vector<Report> ordered(reports.begin(), reports.end());
  std::ranges::stable_sort(
      ordered, {}, [&](const Report& r) { return std::pair(r.get() != &representative, RankOf(*r)); });
  Problems problems;
  for (const Report& r : ordered) {
    if (Is(*r, "state", "live") || Is(*r, "state", "spare") || (IsAudit(*r) && Is(*r, "cause", "backlog")))
      continue;
    const std::string state = TextAt(*r, "state");
    const std::string reason = TextAt(*r, "reason");
    problems.Add(NameOf(*r), reason.empty()                    ? state
                             : reason.starts_with(state + " ") ? reason
                                                               : fmt::format("{}: {}", state, reason));
  }
  if (Is(plant, "state", "trouble")) problems.Add("plant", TextAt(plant, "trouble"));
  for (const Report& r : reports) {
    if (IsTrueAt(*r, "link.recent.over_budget"))
      problems.Add(NameOf(*r), "the link loses more than its budget");
    if (Is(*r, "state", "live") && IsTrueAt(*r, "link.has_fibre") && At(*r, "link.recent").is_null())
      problems.Add(NameOf(*r), "nothing comes over its fibre, and it follows its peers");
  }
  for (const Report& r : reports) {
    problems.Add(NameOf(*r), TextAt(*r, "trouble"));
    for (const Json& warning : At(*r, "warnings"))
      problems.Add(NameOf(*r), warning.is_string() ? warning.get<std::string>() : "");
  }
  return problems.list();
}

// Base copies that are crossing, and databases that are being built.
Json WorkOf(Reports reports, const Json& plant) {
  Json work = Json::array();
  const auto add = [&](const std::string& node, const std::string& doing, double bytes, const Json& whole) {
    work.push_back({{"node", node},
                    {"doing", doing},
                    {"bytes", std::llround(bytes)},
                    {"estimated_bytes", std::llround(NumberAt(whole, "estimated_bytes").value_or(0))}});
  };
  if (const Json& copy = At(plant, "base_copy"); IsTrueAt(copy, "owed") && !Is(plant, "state", "silent")) {
    // What has arrived, where a receiver can say. The sender counts what is still in its spool too.
    const auto arrived = [](const Json& r) { return NumberAt(r, "spool.copy_bytes"); };
    const double sent = NumberAt(copy, "bytes").value_or(0);
    add("plant", sent > 0 ? "sending a base copy" : "about to send a base copy",
        std::min(sent, arrived(Highest(reports, arrived)).value_or(sent)), copy);
  }
  for (const Report& r : reports) {
    if (const Json& building = At(*r, "building"); building.is_object())
      add(NameOf(*r), TextAt(building, "doing"), NumberAt(building, "bytes").value_or(0), building);
  }
  return work;
}

// The `object` of the node in which its `field` is greatest.
const Json& Worst(Reports reports, std::string_view object, std::string_view field) {
  return At(Highest(reports, [&](const Json& r) { return NumberAt(At(r, object), field); }), object);
}

}  // namespace

size_t RankOf(const Json& described) {
  const std::string state = Is(described, "state", "spare") ? "live" : TextAt(described, "state");
  return (std::ranges::find(kFleetStates, state) - kFleetStates.begin()) % kFleetStates.size();
}

std::string NameOf(const Json& report) {
  const std::string name = TextAt(report, "name");
  const std::string role = TextAt(report, "role");
  return !name.empty() ? name : (role.empty() ? "node" : role) + " " + TextAt(report, "address");
}

Json Summarize(Reports reports) {
  const Json& representative = Representative(reports);
  Json plant = PlantOf(reports);
  Json problems = ProblemsOf(reports, representative, plant);
  const std::string_view state = kFleetStates[RankOf(representative)];
  Json nodes = Json::array();
  for (const Report& r : reports)
    nodes.push_back({{"name", NameOf(*r)}, {"role", TextAt(*r, "role")}, {"state", TextAt(*r, "state")}});
  // A receiver that hears nothing cannot know what it lacks.
  const bool heard = !Is(plant, "state", "silent") && !Is(plant, "state", "unknown");
  Json holes = heard ? Worst(reports, "holes", "bytes") : Json();
  if (Is(representative, "cause", "gap")) holes = {{"lost", true}};
  return {{"name", TextAt(representative, "historian")},
          {"state", state == "live" && !problems.empty() ? "degraded" : state},
          {"lag_seconds", OrNull(NumberAt(representative, "lag_seconds"))},
          {"problems", std::move(problems)},
          {"work", WorkOf(reports, plant)},
          {"link", heard ? Worst(reports, "link.recent", "loss_ratio") : Json()},
          {"holes", std::move(holes)},
          {"plant", std::move(plant)},
          {"nodes", std::move(nodes)}};
}

Json FleetSnapshot::Historian::InFull() const {
  Json full = summary;
  for (size_t i = 0; i < reports.size(); ++i) {
    full["nodes"][i] = *reports[i];
    full["nodes"][i]["name"] = NameOf(*reports[i]);
  }
  return full;
}

FleetSnapshot::FleetSnapshot(Reports reports) : time_(FormatTime(WallNow())) {
  for (auto first = reports.begin(); first != reports.end();) {
    const std::string name = TextAt(**first, "historian");
    const auto end =
        std::find_if(first, reports.end(), [&](const Report& r) { return !Is(*r, "historian", name); });
    historians_.push_back({Summarize({first, end}), {first, end}});
    first = end;
  }
  std::ranges::stable_sort(historians_, {},
                           [](const Historian& historian) { return RankOf(historian.summary); });
}

Json FleetSnapshot::ToJson(const std::function<Json(const Historian&)>& view) const {
  Json all = Json::array();
  for (const Historian& historian : historians_) all.push_back(view(historian));
  return {{"role", "fleet"},
          {"time", time_},
          {"state", At(historians_.front().summary, "state")},
          {"historians", std::move(all)}};
}

}  // namespace pgdiode
