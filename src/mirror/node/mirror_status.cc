#include "mirror/node/mirror_status.h"

#include "base/units.h"

namespace pgdiode {
namespace {

void AddProof(const Prover::Report& report, Json& status) {
  for (const std::string& warning : report.warnings) status["warnings"].push_back(warning);
  Json& files = status["files"];
  if (!report.undisputed) files["checked"] = false;
  const std::optional<ProofNotes::Proof>& proof = report.proof;
  files["proved_at"] = proof ? Json(FormatTime(proof->at)) : Json();
  files["proved_seconds_ago"] = proof ? Json(std::max(0.0, Seconds(WallNow() - proof->at))) : Json();
  files["proved_by"] = proof ? Json(proof->by_plant ? "plant" : "siblings") : Json();
  files["proved_pages"] = proof ? proof->pages : 0;
}

}  // namespace

std::optional<WallTime> SelfCheck::DataFrom() const {
  const std::optional<Replica::Report>& report = lifecycle.current;
  if (!report) return std::nullopt;
  // A standby that starts from the plant's shutdown replays no commit.
  const Tip& tip = report->log.tip;
  if (!report->standby.replayed_time && tip.record_end != 0 && report->standby.replayed >= tip.record_end)
    return tip.time;
  return report->standby.replayed_time;
}

Json SelfCheck::Status(const MirrorConfig& config) const {
  const std::optional<Replica::Report>& report = lifecycle.current;
  const std::optional<Seeder::Progress>& building = lifecycle.building;
  Json status = StatusOf(config.keys, lifecycle.health);
  status["name"] = config.name;
  status["mirror_role"] = config.standby.role == StandbyConfig::kLive ? "live" : "audit";
  status["listen"] = Endpoint{config.standby.host, config.standby.port}.Text();
  status["open"] = report && report->standby.open;
  status["closed_because"] = report ? report->closed_because : "it has no database yet";
  status["trouble"] = trouble;
  if (report) {
    status["run"] = FormatRun(report->log.run);
    status["timeline"] = report->log.tip.point.timeline;
    status["received_lsn"] = FormatLsn(report->log.tip.point.lsn);
    status["replayed_lsn"] = FormatLsn(report->standby.replayed);
    const std::optional<WallTime> data_from = DataFrom();
    status["data_from_ms"] = data_from ? Json(data_from->time_since_epoch() / 1ms) : Json();
    status["clock_back_quiet_seconds"] = clock_back_quiet ? Json(Seconds(*clock_back_quiet)) : Json();
    status["lag_seconds"] = report->current ? Json(Seconds(at - report->current->at)) : Json();
    status["current_as_of"] = report->current ? Json(FormatTime(report->current->plant_time)) : Json();
    status["warnings"] = report->standby.warnings;
    if (const StandbyStatus& standby = report->standby; standby.version != 0) {
      const auto text = [](int version) { return fmt::format("{}.{}", version / 10000, version % 10000); };
      status["postgres_version"] = text(standby.version);
      status["plant_postgres_version"] = text(standby.plant_version);
      status["sender_version"] = standby.sender_version.empty() ? "0.4.0 or older" : standby.sender_version;
    }
    status["fast_replay"] = report->standby.slow_because.empty();
    status["slow_because"] = report->standby.slow_because;
    const auto scrubbed = report->standby.scrubbed_at;
    status["files"] = {
        {"checked", report->standby.checked},
        {"scrubbed_at", scrubbed ? Json(FormatTime(*scrubbed)) : Json()},
        {"scrubbed_seconds_ago", scrubbed ? Json(std::max(0.0, Seconds(WallNow() - *scrubbed))) : Json()}};
    AddProof(proof, status);
  }
  if (building) {
    status["building"] = {{"doing", building->doing},
                          {"bytes", building->bytes},
                          {"estimated_bytes", building->estimated_bytes}};
  }
  if (building || !report) status["owed"].push_back("database");
  status["receivers_answering"] = lifecycle.outlook.answering;
  status["plant"] = ToJson(lifecycle.outlook.heard, at);
  return status;
}

}  // namespace pgdiode
