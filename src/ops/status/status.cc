#include "ops/status/status.h"

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "ops/status/status_routes.h"

namespace pgdiode {

Result<std::unique_ptr<HttpServer>> ServeStatus(const Endpoint& listen, std::function<Json()> snapshot) {
  auto server = HttpServer::Start(listen, [snapshot = std::move(snapshot)](std::string_view path) {
    Json status = snapshot();
    AddTrouble(status, ProcessTroubles());
    return AnswerFromStatus(path, status);
  });
  if (!server)
    server.error().hint =
        "set status_listen to an address of this machine, and a port that nothing else uses";
  return server;
}

Troubles& ProcessTroubles() {
  static Troubles troubles;
  return troubles;
}

void AddTrouble(Json& status, const Troubles& troubles) {
  if (const std::string more = troubles.Text(); !more.empty()) {
    const std::string others = status.value("trouble", "");
    status["trouble"] = others.empty() ? more : others + "; " + more;
  }
}

Json StatusOf(const Keys& keys, const Health& health) {
  return {{"role", RoleName(keys.role)}, {"historian", keys.verifier.historian()},
          {"version", PGDIODE_VERSION},  {"state", StateName(health.state)},
          {"cause", health.cause},       {"reason", health.reason},
          {"owed", Json::array()}};
}

Json Aged(Json status, Duration age) {
  // These are upper bounds, so they go on growing between snapshots.
  for (const char* path : {"/lag_seconds", "/plant/heard_seconds_ago"}) {
    const Json::json_pointer field(path);
    if (status.contains(field) && status[field].is_number())
      status[field] = status[field].get<double>() + Seconds(age);
  }
  if (age >= kStatusLifetime) {
    status.update({{"state", StateName(State::kStale)},
                   {"cause", "stuck"},
                   {"reason", "this mirror has stopped checking itself"}});
  }
  return status;
}

Json ToJson(const Beacon& beacon) {
  Json json = {{"time", FormatTime(beacon.time)},
               {"run", FormatRun(beacon.run)},
               {"streaming", beacon.plant.has_value()}};
  if (beacon.plant) {
    json["flushed_lsn"] = FormatLsn(beacon.plant->flushed);
    json["shipped_lsn"] = FormatLsn(beacon.plant->cut.lsn);
    if (!beacon.plant->held.empty())
      json["repairable_from_lsn"] = FormatLsn(beacon.plant->held.rbegin()->lower());
  }
  json["slot_bytes"] = beacon.slot_bytes;
  json["slot_limit_bytes"] = beacon.slot_limit_bytes;
  json["spool_bytes"] = beacon.spool_bytes;
  json["spool_quota_bytes"] = beacon.limits.spool_quota_bytes;
  json["backlog_bytes"] = beacon.backlog_bytes;
  json["budget"] = {{"bytes_per_second", beacon.limits.link_bytes_per_second},
                    {"loss_ratio", beacon.limits.loss()},
                    {"burst_seconds", Seconds(beacon.limits.burst)}};
  json["base_copy"] = {{"run", beacon.copy.run != 0 ? Json(FormatRun(beacon.copy.run)) : Json()},
                       {"owed", beacon.copy.owed},
                       {"bytes", beacon.copy.bytes},
                       {"estimated_bytes", beacon.copy.estimated_bytes}};
  json["trouble"] = beacon.trouble;
  return json;
}

Json ToJson(const std::optional<HeardBeacon>& heard, Instant now) {
  if (!heard) return nullptr;
  Json json = ToJson(heard->beacon);
  json["heard_seconds_ago"] = Seconds(now - heard->at);
  json["silent"] = !heard->Recent(now);
  json["clock_skew_seconds"] = Seconds(heard->skew);
  json["clock_offset_seconds"] = heard->offset ? Json(Seconds(*heard->offset)) : Json();
  json["delay_seconds"] = Seconds(heard->delay);
  const auto plants = PlantsTrouble(*heard);
  json["two_plants"] = plants ? plants->Text() : "";
  return json;
}

void HealthLog::Note(const Health& health) {
  const std::string text = fmt::format("state is {}{}{}", StateName(health.state),
                                       health.reason.empty() ? "" : ": ", health.reason);
  // Each beacon cuts the sender's trouble, which stands in the last parentheses, to the room that it has.
  if (last_ == text || (text.ends_with(')') && last_.starts_with(text.substr(0, text.size() - 1)))) return;
  last_ = text;
  spdlog::log(health.state == State::kHalted  ? spdlog::level::err
              : health.state == State::kStale ? spdlog::level::warn
                                              : spdlog::level::info,
              "{}", text);
}

}  // namespace pgdiode
