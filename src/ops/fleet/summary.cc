#include "ops/fleet/summary.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <map>
#include <set>

#include "base/units.h"
#include "link/plants/health.h"
#include "ops/fleet/problems.h"

namespace pgdiode {
namespace {

using Reports = std::span<const Report>;

double LagOf(const Json& report) { return NumberAt(report, "lag_seconds").value_or(HUGE_VAL); }

template <typename Score>
const Json& Highest(Reports reports, Score score) {
  return **std::ranges::max_element(reports, {}, [&](const Report& report) { return score(*report); });
}

// The node that readers get: the best mirror. Of the live ones they may get any, so the slowest counts.
const Json& Representative(Reports reports) {
  return Highest(reports, [](const Json& r) {
    const double lag = Is(r, "state", "live") ? LagOf(r) : -LagOf(r);
    return std::tuple(Is(r, "role", "mirror"), Is(r, "role", "receiver"), !Is(r, "role", "balancer"),
                      IsTrueAt(r, "open"), RankOf(r), !IsAudit(r), lag);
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

Json LinkOf(Reports reports, const Json& plant) {
  const auto badness = [](const Json& r) {
    return std::pair(IsTrueAt(r, "link.recent.over_budget"), NumberAt(r, "link.recent.loss_ratio"));
  };
  Json link = At(Highest(reports, badness), "link.recent");
  if (link.is_object()) link["long_bursts"] = HasLongBursts(link, plant);
  return link;
}

// A mirror that has not heard the plant since it started knows only the time of its last commit.
std::optional<double> DataAgeOf(const Json& report) {
  if (const std::optional<double> lag = NumberAt(report, "lag_seconds")) return lag;
  const std::optional<double> from_ms = NumberAt(report, "data_from_ms");
  if (!from_ms) return std::nullopt;
  return std::max(0.0, Seconds(WallNow().time_since_epoch()) - *from_ms / 1000);
}

// Readers are sent to the balancers that lead to a mirror, or else to the mirrors.
Json ReadersOf(Reports reports) {
  std::vector<Report> best_first(reports.begin(), reports.end());
  std::ranges::stable_sort(best_first, std::greater(),
                           [](const Report& r) { return std::pair(RankOf(*r), !IsAudit(*r)); });
  int mirrors = 0;
  int serving = 0;
  Json addresses = Json::array();
  for (const Report& r : best_first) {
    if (!Is(*r, "role", "mirror")) continue;
    ++mirrors;
    if (!IsTrueAt(*r, "open")) continue;
    ++serving;
    if (!TextAt(*r, "listen").empty()) addresses.push_back(TextAt(*r, "listen"));
  }
  Json open = Json::array();
  Json refusing = Json::array();
  for (const Report& r : reports) {
    if (Is(*r, "role", "balancer")) (IsTrueAt(*r, "open") ? open : refusing).push_back(At(*r, "address"));
  }
  return {{"mirrors", mirrors},
          {"serving", serving},
          {"addresses", open.empty() ? addresses : open},
          {"refused_at", refusing},
          {"refused", open.empty() && !refusing.empty() && serving > 0}};
}

Json VersionsOf(Reports reports) {
  const auto distinct = [&](std::string_view field) {
    std::set<std::string> values;
    for (const Report& r : reports) values.insert(TextAt(*r, field));
    values.erase("");
    return values;
  };
  return {{"pgdiode", distinct("version")},
          {"postgres", distinct("postgres_version")},
          {"plant_pgdiode", distinct("sender_version")},
          {"plant_postgres", distinct("plant_postgres_version")}};
}

// Lower is worse. Ages count only as they double, so historians that failed together keep their order.
std::tuple<size_t, bool, int> PlaceOf(const Json& summary) {
  const bool current = Is(summary, "state", "live") || Is(summary, "state", "degraded");
  const double age = current ? 0 : NumberAt(summary, "data_age_seconds").value_or(HUGE_VAL);
  // One that keeps its readers out stands among the halted, however current it is.
  const bool refused = IsTrueAt(summary, "readers.refused");
  const size_t rank = refused ? std::min(RankOf(summary), RankOf({{"state", "halted"}})) : RankOf(summary);
  return {rank, current, -std::ilogb(std::max(age, 1.0))};
}

// A hub knows a mirror by its readers' address, and begins a warning with that.
void NameMirrors(Json& problems, Reports all) {
  if (problems.empty()) return;
  std::map<std::string, std::string> names;
  for (const Report& r : all) {
    if (Is(*r, "role", "mirror") && !TextAt(*r, "name").empty())
      names["mirror " + TextAt(*r, "listen")] =
          fmt::format("mirror {} of {}", NameOf(*r), TextAt(*r, "historian"));
  }
  for (Json& problem : problems) {
    const std::string text = TextAt(problem, "text");
    const auto found = names.find(text.substr(0, text.find(": ")));
    if (found != names.end()) problem["text"] = found->second + text.substr(found->first.size());
  }
}

// A hub warns of each historian that is unwell, so only the first problems are prominent.
Json SummarizeHub(const Report& report, Reports all, const std::function<void(Json&)>& amend) {
  constexpr ptrdiff_t kMostProblems = 3;
  Json summary = Summarize({&report, 1});
  summary["role"] = "hub";
  summary["address"] = At(*report, "address");
  NameMirrors(summary["problems"], all);
  amend(summary);
  const Json& problems = summary["problems"];
  const auto rest = problems.begin() + std::min(std::ssize(problems), kMostProblems);
  return {{"name", NameOf(*report)},
          {"state", At(summary, "state")},
          {"address", At(*report, "address")},
          {"listen", At(*report, "listen")},
          {"problems", Json(problems.begin(), rest)},
          {"more_problems", problems.end() - rest},
          {"further_problems", Json(rest, problems.end())}};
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
  for (const Report& r : reports) {
    nodes.push_back({{"name", NameOf(*r)}, {"role", TextAt(*r, "role")}, {"state", TextAt(*r, "state")}});
    if (const std::string since = TextAt(*r, "unreachable_since"); !since.empty())
      nodes.back()["unreachable_since"] = since;
  }
  // A receiver that hears nothing cannot know what it lacks.
  const bool heard = !Is(plant, "state", "silent") && !Is(plant, "state", "unknown");
  Json holes = heard ? At(Highest(reports, [](const Json& r) { return NumberAt(r, "holes.bytes"); }), "holes")
                     : Json();
  if (Is(representative, "cause", "gap")) holes = {{"lost", true}};
  return {{"name", TextAt(representative, "historian")},
          {"state", state == "live" && !problems.empty() ? "degraded" : state},
          {"lag_seconds", OrNull(NumberAt(representative, "lag_seconds"))},
          {"data_age_seconds", OrNull(DataAgeOf(representative))},
          {"readers", ReadersOf(reports)},
          {"versions", VersionsOf(reports)},
          {"problems", std::move(problems)},
          {"work", WorkOf(reports, plant)},
          {"link", heard ? LinkOf(reports, plant) : Json()},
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

FleetSnapshot::FleetSnapshot(Reports reports, const std::function<void(Json&)>& amend)
    : time_(FormatTime(WallNow())) {
  std::map<std::string, size_t> places;
  for (const Report& report : reports) {
    // A hub that is asked alone is summed up like any other node.
    if (Is(*report, "role", "hub") && report != reports.front()) {
      hubs_.push_back(SummarizeHub(report, reports, amend));
      continue;
    }
    const auto [place, is_new] = places.try_emplace(TextAt(*report, "historian"), historians_.size());
    if (is_new) historians_.emplace_back();
    historians_[place->second].reports.push_back(report);
  }
  for (Historian& historian : historians_) amend(historian.summary = Summarize(historian.reports));
  std::ranges::stable_sort(historians_, {},
                           [](const Historian& historian) { return PlaceOf(historian.summary); });
}

Json FleetSnapshot::ToJson(const std::function<Json(const Historian&)>& view) const {
  Json all = Json::array();
  for (const Historian& historian : historians_) all.push_back(view(historian));
  const std::string worst = TextAt(historians_.front().summary, "state");
  const bool hubs_live = std::ranges::all_of(hubs_, [](const Json& hub) { return Is(hub, "state", "live"); });
  return {{"role", "fleet"},
          {"time", time_},
          {"state", worst == "live" && !hubs_live ? "degraded" : worst},
          {"historians", std::move(all)},
          {"hubs", hubs_}};
}

}  // namespace pgdiode
