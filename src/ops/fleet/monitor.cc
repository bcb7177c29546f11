#include "ops/fleet/monitor.h"

#include "ops/fleet/assets.h"

namespace pgdiode {
namespace {

// Past this, something here has stalled, and what was heard says nothing about the present.
constexpr Duration kOldest = Monitor::kPollInterval + kStatusPatience + Monitor::kTick;

constexpr std::array<std::pair<const char*, Duration>, 3> kSpans = {{{"2m", 2min}, {"1h", 1h}, {"24h", 24h}}};

HttpResponse JsonResponse(std::string body) { return {.type = "application/json", .body = std::move(body)}; }

}  // namespace

Monitor::Monitor(Fleet fleet) : fleet_(std::move(fleet)), heard_(fleet_.members.size()) {
  for (const Fleet::Member& member : fleet_.members) {
    Past& past = pasts_.try_emplace(member.historian, Past{pasts_.size()}).first->second;
    for (const auto& [name, span] : kSpans) past.spans.try_emplace(name, span);
  }
}

void Monitor::Note(size_t member, Json report, Instant now) {
  heard_.at(member) = {std::make_shared<Json>(std::move(report)), now};
}

void Monitor::Tick(Instant now) {
  std::vector<Report> reports;
  for (const Heard& heard : heard_) {
    if (!heard.report || now - heard.at > kOldest) return;
    reports.push_back(heard.report);
  }
  snapshot_.emplace(reports);
  snapshot_at_ = now;
  rendered_.clear();
  for (const FleetSnapshot::Historian& historian : snapshot_->historians()) {
    for (auto& [name, history] : pasts_.at(TextAt(historian.summary, "name")).spans)
      history.Note(historian.summary, now);
  }
}

HttpResponse Monitor::Answer(std::string_view path, Instant now) {
  if (auto asset = FindAsset(path)) return std::move(*asset);
  if (path == "/targets") return JsonResponse(Dump(Targets()));
  if (!snapshot_ || now - snapshot_at_ > 4 * kTick)
    return {.status = 503, .body = "the nodes have not all been asked lately\n"};
  if (path == "/health/alive") return {.body = "alive\n"};
  if (const auto found = rendered_.find(path); found != rendered_.end()) return JsonResponse(found->second);
  const std::optional<Json> json = Render(path);
  if (!json) return {.status = 404, .body = "there are /, /status, /targets and /health/alive\n"};
  return JsonResponse(rendered_[std::string(path)] = Dump(*json));
}

// The page asks for /view/SPAN, and for /view/SPAN/NUMBER to have one historian in full.
std::optional<Json> Monitor::Render(std::string_view path) const {
  if (path == "/status") return snapshot_->ToJson();
  for (const auto& span : kSpans) {
    const std::string prefix = fmt::format("/view/{}", span.first);
    if (!path.starts_with(prefix)) continue;
    const auto view = [&](const FleetSnapshot::Historian& historian, bool in_full) {
      const Past& past = pasts_.at(TextAt(historian.summary, "name"));
      Json json = in_full ? historian.InFull() : historian.summary;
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
