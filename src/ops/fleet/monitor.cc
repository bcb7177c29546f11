#include "ops/fleet/monitor.h"

#include "base/units.h"
#include "ops/fleet/assets.h"

namespace pgdiode {
namespace {

// Past this, something here has stalled, and what was heard says nothing about the present.
constexpr Duration kOldest = Monitor::kPollInterval + kStatusPatience + Monitor::kTick;

constexpr std::array<std::pair<const char*, Duration>, 4> kSpans = {
    {{"2m", 2min}, {"10m", 10min}, {"1h", 1h}, {"24h", 24h}}};

WallTime Ago(Duration age) { return WallNow() - std::chrono::duration_cast<WallTime::duration>(age); }

HttpResponse JsonResponse(std::string body) { return {.type = "application/json", .body = std::move(body)}; }

// What the overview does not draw would only cost a slow connection time.
Json ForOverview(Json summary) {
  const Json plant = std::exchange(summary["plant"], Json::object());
  for (const char* key : {"state", "budget"}) summary["plant"][key] = At(plant, key);
  if (Is(plant, "state", "silent")) summary["plant"]["heard_seconds_ago"] = At(plant, "heard_seconds_ago");
  summary.erase("lag_seconds");
  for (Json* object : {&summary, &summary["plant"], &summary["link"]}) {
    for (Json& value : *object) {
      if (value.is_number_float()) value = std::round(value.get<double>() * 1000) / 1000;
    }
  }
  return summary;
}

}  // namespace

Monitor::Monitor(Fleet fleet, const Monitor* before)
    : fleet_(std::move(fleet)), heard_(ListReporters(fleet_).size()) {
  for (const Fleet::Member& member : fleet_.members) {
    if (member.role == "hub") continue;
    const auto [entry, is_new] = pasts_.try_emplace(member.historian);
    if (!is_new) continue;
    Past& past = entry->second;
    if (before != nullptr && before->pasts_.contains(member.historian))
      past = before->pasts_.at(member.historian);
    past.number = pasts_.size() - 1;
    for (const auto& [name, span] : kSpans) past.spans.try_emplace(name, span);
  }
  if (before == nullptr) return;
  hub_onsets_ = before->hub_onsets_;
  const auto identity = [](const Fleet::Member& member) {
    return std::tuple(member.historian, member.role, member.address.Text(), member.name);
  };
  std::map<decltype(identity({})), Heard> known;
  for (size_t index = 0; const Fleet::Member& member : ListReporters(before->fleet_))
    known[identity(member)] = before->heard_.at(index++);
  for (size_t index = 0; const Fleet::Member& member : ListReporters(fleet_))
    heard_.at(index++) = known[identity(member)];
}

void Monitor::Note(size_t member, Json report, Instant now) {
  // A node that does not answer is still the one that did.
  if (const Report& last = heard_.at(member).report; last && Is(report, "state", "unreachable")) {
    for (const char* key : {"name", "mirror_role", "listen", "unreachable_since"}) {
      if (last->contains(key)) report[key] = (*last)[key];
    }
    if (!Is(*last, "state", "unreachable"))
      report["unreachable_since"] = FormatTime(Ago(now - heard_[member].at));
  }
  heard_.at(member) = {std::make_shared<Json>(std::move(report)), now};
}

void Monitor::Tick(Instant now) {
  std::vector<Report> reports;
  for (const Heard& heard : heard_) {
    if (!heard.report || now - heard.at > kOldest) return;
    reports.push_back(heard.report);
  }
  snapshot_.emplace(reports, [this](Json& summary) { Amend(summary); });
  snapshot_at_ = now;
  rendered_.clear();
  for (const FleetSnapshot::Historian& historian : snapshot_->historians()) {
    for (auto& [name, history] : pasts_.at(TextAt(historian.summary, "name")).spans)
      history.Note(historian.summary, now);
  }
}

void Monitor::Amend(Json& summary) {
  if (Is(summary, "role", "hub")) return hub_onsets_[TextAt(summary, "address")].Date(summary);
  const auto lists = [&](const char* role) {
    return std::ranges::any_of(summary["nodes"], [&](const Json& node) { return Is(node, "role", role); });
  };
  if (lists("receiver") && !lists("mirror")) {
    summary["problems"].push_back({{"text", "no mirror is listed, so nobody knows what readers get"},
                                   {"nodes", Json::array({"fleet file"})},
                                   {"hint", "list this historian's mirrors"}});
    if (Is(summary, "state", "live")) summary["state"] = "degraded";
  }

  Past& past = pasts_.at(TextAt(summary, "name"));
  past.onsets.Date(summary);
  const bool current = Is(summary, "state", "live") || Is(summary, "state", "degraded");
  if (past.current != current) {
    // Data stops being current when the trouble begins, which may be before we began to watch.
    constexpr double kOldestData = 1e9;
    const double age = current ? 0 : NumberAt(summary, "data_age_seconds").value_or(0);
    const Duration known = FromSeconds(std::clamp(age, 0.0, kOldestData));
    past.change_seen = std::exchange(past.current, current).has_value();
    past.since = Ago(past.change_seen ? std::min(known, kOldest) : known);
  }
  if (!current) {
    summary["since"] = {{"time", FormatTime(past.since)}, {"or_earlier", !past.change_seen}};
  } else if (!summary["problems"].empty()) {
    summary["since"] = Json(summary["problems"].front()["since"]);
  }
}

HttpResponse Monitor::Answer(std::string_view path, Instant now) {
  if (auto asset = FindAsset(path)) return std::move(*asset);
  if (path == "/targets") return JsonResponse(Dump(Targets()));
  if (!snapshot_ || now - snapshot_at_ > 4 * kTick)
    return {.status = 503, .body = "the nodes have not all been asked lately\n"};
  if (path == "/health/alive") return {.body = "alive\n"};
  if (const auto found = rendered_.find(path); found != rendered_.end()) return found->second;
  const std::optional<Json> json = Render(path);
  if (!json) return {.status = 404, .body = "there are /, /status, /targets and /health/alive\n"};
  HttpResponse& response = rendered_[std::string(path)] = JsonResponse(Dump(*json));
  if (path != "/status") response.Deflate();
  return response;
}

// The page asks for /view/SPAN, and for /view/SPAN/NUMBER to have one historian in full.
std::optional<Json> Monitor::Render(std::string_view path) const {
  if (path == "/status") return snapshot_->ToJson();
  for (const auto& span : kSpans) {
    const std::string prefix = fmt::format("/view/{}", span.first);
    if (!path.starts_with(prefix)) continue;
    const auto view = [&](const FleetSnapshot::Historian& historian, bool in_full) {
      const Past& past = pasts_.at(TextAt(historian.summary, "name"));
      Json json = in_full ? historian.InFull() : ForOverview(historian.summary);
      json["number"] = past.number;
      json["history"] = past.spans.at(span.first).ToJson(snapshot_at_, in_full);
      return json;
    };
    if (path == prefix)
      return snapshot_->ToJson([&](const auto& historian) { return view(historian, false); });
    for (const FleetSnapshot::Historian& historian : snapshot_->historians()) {
      if (path == fmt::format("{}/{}", prefix, pasts_.at(TextAt(historian.summary, "name")).number))
        return view(historian, true);
    }
  }
  return std::nullopt;
}

// For Prometheus's http_sd_configs. The labels name a node even while it is down.
Json Monitor::Targets() const {
  Json targets = Json::array();
  for (const Fleet::Member& member : fleet_.members) {
    targets.push_back({{"targets", Json::array({member.address.Text()})},
                       {"labels", {{"historian", member.historian}, {"role", member.role}}}});
  }
  return targets;
}

}  // namespace pgdiode
