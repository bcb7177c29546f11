#include "ops/status/metrics.h"

#include <cmath>

#include "link/plants/health.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {
namespace {

enum class Kind {
  kPlain,     // A number, a flag or an LSN.
  kAge,       // Infinite when it is unknown, so that silence never looks like no lag.
  kNotEmpty,  // 1 if a text or a list has anything in it. The words themselves would make poor labels.
  kEach,      // One series for each member of an object, with its key as the cause.
};

struct Metric {
  const char* role;  // Or "" for any.
  const char* path;  // In the status.
  const char* name;  // A counter's ends in _total.
  const char* help;
  Kind kind = Kind::kPlain;
};

// clang-format off
constexpr std::initializer_list<Metric> kMetrics = {
    {"", "trouble", "trouble", "Whether the node reports trouble of its own", Kind::kNotEmpty},
    {"", "spool.bytes", "spool_bytes", "Size of the spool"},
    {"", "spool.quota_bytes", "spool_quota_bytes", "Limit of the spool"},
    {"", "spool.damage", "spool_damage_total", "Times that rot was found in the spool"},

    {"", "plant.streaming", "plant_streaming", "Whether the sender is attached to the primary"},
    {"", "plant.trouble", "plant_trouble", "Whether the plant side reports trouble", Kind::kNotEmpty},
    {"", "plant.flushed_lsn", "plant_flushed_lsn_bytes", "End of the primary's WAL"},
    {"", "plant.shipped_lsn", "plant_shipped_lsn_bytes", "End of the WAL that is in frames"},
    {"", "plant.clock_skew_seconds", "plant_clock_skew_seconds", "The plant's clock less this node's"},
    {"", "plant.clock_offset_seconds", "plant_clock_offset_seconds", "How much of that an operator has accepted, with its drift"},
    {"", "plant.delay_seconds", "plant_delay_seconds", "How old the latest beacon counted as on arrival"},
    {"", "plant.two_plants", "two_plants", "Whether a second plant is heard under the same key", Kind::kNotEmpty},
    {"", "plant.slot_bytes", "plant_slot_bytes", "WAL that the slot holds on the primary"},
    {"", "plant.slot_limit_bytes", "plant_slot_limit_bytes", "WAL at which the primary gives the slot up"},
    {"", "plant.spool_bytes", "plant_spool_bytes", "Size of the sender's spool"},
    {"", "plant.spool_quota_bytes", "plant_spool_quota_bytes", "Limit of the sender's spool"},
    {"", "plant.backlog_bytes", "plant_backlog_bytes", "Frames that wait for the link"},
    {"", "plant.budget.bytes_per_second", "budget_bytes_per_second", "Rate of the link"},
    {"", "plant.budget.loss_ratio", "budget_loss_ratio", "Random loss that the sender allows for"},
    {"", "plant.budget.burst_seconds", "budget_burst_seconds", "Longest burst that the sender allows for"},
    {"", "plant.base_copy.owed", "plant_copy_owed", "Whether a base copy has yet to be sent in full"},
    {"", "plant.base_copy.bytes", "plant_copy_sent_bytes", "Progress of the base copy being sent"},
    {"", "plant.base_copy.estimated_bytes", "plant_copy_estimated_bytes", "Expected size of that copy"},
    {"receiver", "plant.heard_seconds_ago", "plant_silence_seconds", "Age of the latest beacon", Kind::kAge},
    {"mirror", "plant.heard_seconds_ago", "plant_silence_seconds", "Age of the latest beacon", Kind::kAge},

    {"sender", "link.packets", "sent_packets_total", "Packets sent"},
    {"sender", "link.wire_bytes", "sent_bytes_total", "Bytes sent, with framing"},
    {"sender", "link.live_bytes", "sent_live_bytes_total", "Bytes sent for live frames"},
    {"sender", "link.repair_bytes", "sent_repair_bytes_total", "Bytes sent as repair"},
    {"sender", "link.copy_bytes", "sent_copy_bytes_total", "Bytes sent for base copies"},
    {"sender", "link.send_errors", "send_errors_total", "Sends that the kernel refused"},

    {"receiver", "link.has_fibre", "link_has_fibre", "Whether it listens on a link, and not only to its peers"},
    {"receiver", "link.packets", "link_packets_total", "Packets that arrived"},
    {"receiver", "link.wire_bytes", "link_bytes_total", "Bytes that arrived, with framing"},
    {"receiver", "link.lost", "link_lost_packets", "Packets that the link lost. It falls when one comes late"},
    {"receiver", "link.unneeded", "link_unneeded_packets_total", "Packets that were redundant"},
    {"receiver", "link.queued_bytes", "link_queued_bytes", "Packets that wait to be opened"},
    {"receiver", "link.recent.loss_ratio", "link_loss_ratio", "Loss outside bursts in the last minute"},
    {"receiver", "link.recent.longest_gap_seconds", "link_longest_gap_seconds", "Longest wait across a burst in the last minute"},
    {"receiver", "link.recent.over_budget", "link_over_budget", "Whether that loss is clearly above the budget"},
    {"receiver", "drops", "dropped_total", "Packets and frames that this host dropped or refused", Kind::kEach},
    {"receiver", "holes.count", "holes", "Holes in the WAL that are being repaired"},
    {"receiver", "holes.bytes", "hole_bytes", "WAL that those holes lack"},
    {"receiver", "holes.gathered_bytes", "hole_gathered_bytes", "Symbols that wait until there are enough"},
    {"receiver", "repair.live_frames", "live_frames_total", "Frames rebuilt from live waves"},
    {"receiver", "repair.fountain_solves", "fountain_solves_total", "Ranges rebuilt from fountain symbols"},
    {"receiver", "repair.fountain_retries", "fountain_retries_total", "Solves that needed more symbols"},
    {"receiver", "repair.frames_from_peers", "peer_frames_total", "Frames taken from other receivers"},
    {"receiver", "repair.frames_from_media", "imported_frames_total", "Frames taken from exports"},
    {"receiver", "spool.can_seed", "can_seed", "Whether it could build a new mirror"},
    {"receiver", "spool.copy_bytes", "copy_received_bytes", "What it holds of the plant's latest base copy"},
    {"receiver", "channel.refused", "channel_refused_total", "Connections without the channel key"},

    {"mirror", "lag_seconds", "lag_seconds", "It holds every commit that is older than this", Kind::kAge},
    {"mirror", "open", "open", "Whether it admits readers"},
    {"mirror", "warnings", "warnings", "Whether it has warnings about its database", Kind::kNotEmpty},
    {"mirror", "files.checked", "files_checked", "Whether its files are fit to seed a sibling"},
    {"mirror", "files.scrubbed_seconds_ago", "scrub_age_seconds", "Since all its files were last found sound"},
    {"mirror", "files.proved_seconds_ago", "proof_age_seconds", "Since its pages last matched another machine's"},
    {"mirror", "received_lsn", "received_lsn_bytes", "End of the WAL that it holds"},
    {"mirror", "replayed_lsn", "replayed_lsn_bytes", "End of the WAL that it has replayed"},
    {"mirror", "fast_replay", "fast_replay", "Whether its standby has fast replay"},
    {"mirror", "receivers_answering", "receivers_answering", "Receivers that answer it"},
    {"mirror", "building.bytes", "build_bytes", "Progress of a first build or a reseed"},
    {"mirror", "building.estimated_bytes", "build_estimated_bytes", "Expected size of that build"},
    {"mirror", "past.bytes", "vault_bytes", "Size of its vault"},
    {"mirror", "past.room_bytes", "vault_room_bytes", "How much its vault may still grow"},
    {"mirror", "past.full", "vault_full", "Whether its vault stores nothing for lack of room"},
    {"mirror", "past.behind_seconds", "vault_behind_seconds", "Since its vault last had all of its WAL"},
    {"mirror", "past.snapshot_seconds_ago", "vault_snapshot_age_seconds", "Since its vault's last snapshot"},
    {"mirror", "past.damaged_files", "vault_damaged_files", "Files of its vault that are damaged or missing"},
    {"mirror", "past.scrubbed_seconds_ago", "vault_scrub_age_seconds", "Since its vault was last read in full"},

    {"hub", "warnings", "warnings", "Whether it has warnings about its database", Kind::kNotEmpty},
    {"hub", "people", "hub_people", "People who may log in"},
    {"hub", "sessions", "hub_sessions", "People's open sessions"},
    {"hub", "max_sessions", "hub_max_sessions", "Limit of those sessions"},
    {"hub", "mirrors", "hub_mirrors", "Mirrors that it may ask"},
    {"hub", "mirrors_answering", "hub_mirrors_answering", "Mirrors whose servers answer it"},
};
// clang-format on

std::optional<double> ValueOf(const Json& json, Kind kind) {
  if (kind == Kind::kNotEmpty)
    return json.is_null()
               ? std::nullopt
               : std::optional<double>(json.is_string() ? !json.get<std::string>().empty() : !json.empty());
  if (json.is_number()) return json.get<double>();
  if (json.is_boolean()) return json.get<bool>();
  if (const auto lsn = ParseLsn(json.is_string() ? json.get<std::string>() : "")) return *lsn;
  return kind == Kind::kAge ? std::optional(HUGE_VAL) : std::nullopt;
}

// `,name="value"`. One byte that is not UTF-8 would make Prometheus refuse the whole scrape.
std::string Label(std::string_view name, const std::string& value) {
  std::string label = fmt::format(",{}=\"", name);
  for (const char c : Json::parse(Dump(value)).get<std::string>()) {
    if (c == '\\' || c == '"' || c == '\n') label += '\\';
    label += c == '\n' ? 'n' : c;
  }
  return label + '"';
}

class Exposition {
 public:
  explicit Exposition(std::string labels) : labels_(std::move(labels)) {}

  void Add(std::string_view name, std::string_view help, double value, std::string_view labels = "") {
    const auto out = std::back_inserter(text_);
    if (std::exchange(last_, name) != name) {
      fmt::format_to(out, "# HELP pgdiode_{0} {1}.\n# TYPE pgdiode_{0} {2}\n", name, help,
                     name.ends_with("_total") ? "counter" : "gauge");
    }
    fmt::format_to(out, "pgdiode_{}{{{}{}}} {}\n", name, labels_, labels,
                   std::isinf(value) ? "+Inf" : fmt::format("{}", value));
  }
  const std::string& text() const { return text_; }

 private:
  const std::string labels_;
  std::string_view last_;
  std::string text_;
};

}  // namespace

std::string Metrics(const Json& status) {
  const std::string role = TextAt(status, "role");
  const std::string historian = role == "hub" ? "" : Label("historian", TextAt(status, "historian"));
  Exposition out((historian + Label("role", role)).substr(1));
  std::string about;
  for (const char* key : {"version", "name", "mirror_role"}) about += Label(key, TextAt(status, key));
  out.Add("info", "What the node is", 1, about);
  for (int i = 0; i <= static_cast<int>(role == "sender" ? State::kSpare : State::kHalted); ++i) {
    const char* state = StateName(static_cast<State>(i));
    out.Add("state", "1 for the node's state", TextAt(status, "state") == state, Label("state", state));
  }
  if (const std::string cause = TextAt(status, "cause"); !cause.empty())
    out.Add("state_cause", "Why the node is not live", 1, Label("cause", cause));

  for (const Metric& metric : kMetrics) {
    if (*metric.role != '\0' && metric.role != role) continue;
    const Json& json = At(status, metric.path);
    if (metric.kind != Kind::kEach) {
      if (const auto value = ValueOf(json, metric.kind)) out.Add(metric.name, metric.help, *value);
      continue;
    }
    for (const auto& [cause, count] : json.items()) {
      if (count.is_number()) out.Add(metric.name, metric.help, count, Label("cause", cause));
    }
  }
  for (const Json& each : At(status, "historians")) {
    out.Add("hub_historian_live", "Whether a live mirror of the historian answers the hub",
            TextAt(each, "state") == "live", Label("historian", TextAt(each, "name")));
  }
  return out.text();
}

}  // namespace pgdiode
