#include "ops/fleet/problems.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <map>

namespace pgdiode {
namespace {

using Reports = std::span<const Report>;

constexpr const char* kMeasureLink =
    "clean or replace the fibre, or measure it with pgdiode linktest and give the sender what that prints";

std::string HintFor(const Json& report) {
  static const std::map<std::string, const char*> hints = {
      {"no_answer",
       "start its service, or restart it if it runs, and check its machine and the network. Its log says why "
       "it "
       "stopped"},
      {"wrong_node", "correct its address in the fleet file"},
      {"silence",
       "check the fibre and the diode, then run pgdiode status on the plant's side. Mirrors catch up "
       "by themselves once the link is back"},
      {"plant_down", "run pgdiode check with the sender's file, on the plant's side"},
      {"receivers_down", "start a receiver"}};
  if (Is(report, "role", "balancer"))
    return "restart its service, and check its machine and the network. The service's log says why it cannot "
           "start";
  const auto hint = hints.find(TextAt(report, "cause"));
  return hint == hints.end() ? "" : hint->second;
}

// Nodes know a receiver by the address of its channel. This gives it the name that it has everywhere else.
std::string WithReceiversNamed(std::string text, Reports reports) {
  for (const Report& r : reports) {
    if (!Is(*r, "role", "receiver") || TextAt(*r, "listen").empty()) continue;
    for (const char end : {':', ' '}) {
      const std::string address = fmt::format(" {}{}", TextAt(*r, "listen"), end);
      for (const char* word : {"receiver", "peer"})
        boost::replace_all(text, word + address, NameOf(*r) + end);
      boost::replace_all(text, address, " " + NameOf(*r) + end);
    }
  }
  return text;
}

// Nodes that have the same problem share an entry.
class Problems {
 public:
  explicit Problems(Reports reports) : reports_(reports) {}

  void Add(const std::string& who, const std::string& said, const std::string& hint = "",
           const std::string& state = "") {
    if (said.empty()) return;
    const std::string text = WithReceiversNamed(said, reports_);
    const auto same = std::ranges::find_if(
        list_, [&](const Json& known) { return Is(known, "text", text) && Is(known, "hint", hint); });
    if (same == list_.end()) {
      list_.push_back({{"text", text}, {"nodes", Json::array({who})}});
      if (!hint.empty()) list_.back()["hint"] = hint;
      if (!state.empty()) list_.back()["state"] = state;
      return;
    }
    Json& nodes = (*same)["nodes"];
    const auto place = std::lower_bound(nodes.begin(), nodes.end(), Json(who));
    if (place == nodes.end() || *place != who) nodes.insert(place, who);
  }
  const Json& list() const { return list_; }

 private:
  const Reports reports_;
  Json list_ = Json::array();
};

}  // namespace

bool HasLongBursts(const Json& recent, const Json& plant) {
  return IsTrueAt(recent, "over_budget") &&
         NumberAt(recent, "longest_gap_seconds") > 2 * NumberAt(plant, "budget.burst_seconds").value_or(0) &&
         NumberAt(recent, "loss_ratio") <= 1.5 * NumberAt(plant, "budget.loss_ratio").value_or(0);
}

Json ProblemsOf(Reports reports, const Json& representative, const Json& plant) {
  std::vector<Report> ordered(reports.begin(), reports.end());
  // First what readers get, then what keeps them out, and then what will not pass by itself.
  std::ranges::stable_sort(ordered, {}, [&](const Report& r) {
    return std::tuple(r.get() != &representative, !Is(*r, "role", "balancer"), !Is(*r, "state", "halted"),
                      RankOf(*r));
  });
  Problems problems(reports);
  for (const Report& r : ordered) {
    if (Is(*r, "role", "balancer") && At(*r, "open") == false && IsTrueAt(representative, "open")) {
      problems.Add(NameOf(*r), "it has no mirror for its readers",
                   "check that a live mirror is open, and that the balancer's machine can reach it");
    }
    if (Is(*r, "state", "live") || Is(*r, "state", "spare") || (IsAudit(*r) && Is(*r, "cause", "backlog")))
      continue;
    const std::string state = boost::replace_all_copy(TextAt(*r, "state"), "_", " ");
    const std::string reason = TextAt(*r, "reason");
    const std::string text = reason.empty()                    ? state
                             : reason.starts_with(state + " ") ? reason
                                                               : fmt::format("{}: {}", state, reason);
    problems.Add(NameOf(*r), text, HintFor(*r), TextAt(*r, "state"));
  }
  if (Is(plant, "state", "trouble")) problems.Add("plant", TextAt(plant, "trouble"));
  for (const Report& r : reports) {
    const Json& recent = At(*r, "link.recent");
    if (IsTrueAt(recent, "over_budget")) {
      problems.Add(NameOf(*r),
                   HasLongBursts(recent, plant) ? "the link's bursts of loss last longer than its budget"
                                                : "the link loses more than its budget",
                   kMeasureLink);
    }
    if (Is(*r, "state", "live") && IsTrueAt(*r, "link.has_fibre") && recent.is_null()) {
      problems.Add(NameOf(*r), "nothing comes over its fibre, and it follows its peers",
                   "check its cable, and that the sender's link.to reaches it");
    }
  }
  for (const Report& r : reports) {
    problems.Add(NameOf(*r), TextAt(*r, "trouble"));
    for (const Json& warning : At(*r, "warnings"))
      problems.Add(NameOf(*r), warning.is_string() ? warning.get<std::string>() : "");
  }
  return problems.list();
}

}  // namespace pgdiode
