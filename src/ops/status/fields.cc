#include "ops/status/fields.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace pgdiode {
namespace {

using enum StatusField::Type;

bool HasType(const Json& value, StatusField::Type type) {
  if (value.is_string()) return type == kText || type == kLsn || type == kTime;
  if (value.is_number()) return type == kNumber || type == kAge;
  return value.is_null() || type == (value.is_boolean() ? kFlag : kList);
}

// NOLINTNEXTLINE(misc-no-recursion): a node's own status is three objects deep
Json Declared(const Json& object, const std::string& prefix, const std::vector<const StatusField*>& fields) {
  Json kept = Json::object();
  for (const auto& [key, value] : object.items()) {
    const std::string path = prefix + key;
    const auto field = std::ranges::find(fields, path, &StatusField::path);
    if (value.is_object()) {
      kept[key] = Declared(value, path + ".", fields);
    } else if (field != fields.end() && HasType(value, (*field)->type)) {
      kept[key] = value;
    }
  }
  return kept;
}

}  // namespace

std::vector<const StatusField*> StatusFieldsOf(std::string_view role) {
  std::vector<const StatusField*> fields;
  for (const StatusSection& section : StatusSections()) {
    if (std::ranges::count(section.roles, role) == 0) continue;
    for (const StatusField& field : section.fields) fields.push_back(&field);
  }
  return fields;
}

Json DeclaredFields(const Json& status) {
  return Declared(status, "", StatusFieldsOf(TextAt(status, "role")));
}

std::string StatusReference() {
  constexpr std::array kTypes = {"true or false", "number", "number", "LSN",
                                 "time",          "text",   "list",   "object"};
  std::string text;
  for (const StatusSection& section : StatusSections()) {
    text += fmt::format("{}Roles: {}\n", text.empty() ? "" : "\n", fmt::join(section.roles, ", "));
    for (const StatusField& field : section.fields) {
      text += fmt::format("  {} ({}{}{})\n      {}.\n", field.path, kTypes.at(field.type),
                          field.metric.empty() ? "" : "; pgdiode_", field.metric, field.help);
    }
  }
  return text;
}

// clang-format off
const std::vector<StatusSection>& StatusSections() {
  static const std::vector<StatusSection> sections = {
    {{"sender", "receiver", "mirror", "hub"}, {
      {"role", kText, "What kind of node it is"},
      {"version", kText, "Its version of pgdiode"},
      {"state", kText, "Its state, such as live"},
      {"cause", kText, "One word for why it is not live"},
      {"reason", kText, "Why it is not live, in a sentence"},
      {"trouble", kText, "What is wrong on this node, if anything", "trouble"}}},
    {{"sender", "receiver", "mirror"}, {
      {"historian", kText, "The historian that it belongs to"},
      {"owed", kList, "Work that it will do unasked and has not finished, with a word for each kind"},
      {"keys", kList, "Each key's kind, id and state, and a revoked key's until_lsn"},
      {"plant", kObject, "The sender's latest beacon, or null until one is heard"},
      {"plant.time", kTime, "The plant's clock"},
      {"plant.run", kText, "The run that carries the WAL"},
      {"plant.streaming", kFlag, "Whether the sender is attached to the primary", "plant_streaming"},
      {"plant.trouble", kText, "What is wrong on the plant side, if anything", "plant_trouble"},
      {"plant.flushed_lsn", kLsn, "End of the primary's WAL", "plant_flushed_lsn_bytes"},
      {"plant.shipped_lsn", kLsn, "End of the WAL that is in frames", "plant_shipped_lsn_bytes"},
      {"plant.repairable_from_lsn", kLsn, "Start of the WAL that the sender can still repair"},
      {"plant.slot_bytes", kNumber, "WAL that the slot holds on the primary", "plant_slot_bytes"},
      {"plant.slot_limit_bytes", kNumber, "WAL at which the primary gives the slot up", "plant_slot_limit_bytes"},
      {"plant.spool_bytes", kNumber, "Size of the sender's spool", "plant_spool_bytes"},
      {"plant.spool_quota_bytes", kNumber, "Limit of the sender's spool", "plant_spool_quota_bytes"},
      {"plant.backlog_bytes", kNumber, "Frames that wait for the link", "plant_backlog_bytes"},
      {"plant.budget.bytes_per_second", kNumber, "Rate of the link for one destination", "budget_bytes_per_second"},
      {"plant.budget.loss_ratio", kNumber, "Random loss that the sender allows for", "budget_loss_ratio"},
      {"plant.budget.burst_seconds", kNumber, "Longest burst that the sender allows for", "budget_burst_seconds"},
      {"plant.base_copy.run", kText, "The run of the latest base copy"},
      {"plant.base_copy.owed", kFlag, "Whether a base copy has yet to be sent in full", "plant_copy_owed"},
      {"plant.base_copy.bytes", kNumber, "Progress of the base copy being sent", "plant_copy_sent_bytes"},
      {"plant.base_copy.estimated_bytes", kNumber, "Expected size of the base copy being sent", "plant_copy_estimated_bytes"}}},
    {{"receiver", "mirror"}, {
      {"plant.heard_seconds_ago", kAge, "Age of the latest beacon", "plant_silence_seconds"},
      {"plant.silent", kFlag, "Whether that age is more than the loss budget explains"},
      {"plant.clock_skew_seconds", kNumber, "The plant's clock less this node's", "plant_clock_skew_seconds"},
      {"plant.clock_offset_seconds", kNumber, "The skew that an operator has accepted, with its drift", "plant_clock_offset_seconds"},
      {"plant.delay_seconds", kNumber, "How old the latest beacon counted as on arrival", "plant_delay_seconds"},
      {"plant.two_plants", kText, "Which other plants are heard under the same key, if any", "two_plants"}}},
    {{"sender", "receiver"}, {
      {"spool.bytes", kNumber, "Size of the spool", "spool_bytes"},
      {"spool.quota_bytes", kNumber, "Limit of the spool", "spool_quota_bytes"},
      {"spool.damage", kNumber, "Times that rot was found in the spool", "spool_damage_total"}}},
    {{"sender"}, {
      {"last_break.time", kTime, "When the WAL last had a fork or a gap"},
      {"last_break.reason", kText, "What that fork or gap was"},
      {"link.packets", kNumber, "Packets sent", "sent_packets_total"},
      {"link.wire_bytes", kNumber, "Bytes sent, with framing", "sent_bytes_total"},
      {"link.live_bytes", kNumber, "Bytes sent for live frames", "sent_live_bytes_total"},
      {"link.repair_bytes", kNumber, "Bytes sent as repair", "sent_repair_bytes_total"},
      {"link.copy_bytes", kNumber, "Bytes sent for base copies", "sent_copy_bytes_total"},
      {"link.copy_repair_bytes", kNumber, "The part of repair that went to base copies"},
      {"link.backlog_bytes", kNumber, "Frames that wait for the link"},
      {"link.send_errors", kNumber, "Sends that the kernel refused", "send_errors_total"},
      {"load.overloaded", kFlag, "Whether WAL has waited over 1 s for lack of CPU, for 30 s on end", "overloaded"},
      {"load.stolen_cpu_ratio", kNumber, "The part of the CPU that the machine wanted in the last 10 s, and its host withheld", "stolen_cpu_ratio"},
      {"load.uncut_seconds", kNumber, "How long the oldest WAL that is in no frame yet has waited", "uncut_wal_seconds"},
      {"load.unsent_seconds", kNumber, "How long the oldest frame has waited for the link", "unsent_wal_seconds"},
      {"load.slowest_pass_seconds", kNumber, "The longest delay of the link's thread in the last 30 to 60 s", "link_slowest_pass_seconds"}}},
    {{"receiver"}, {
      {"listen", kText, "Its address for other nodes"},
      {"link.has_fibre", kFlag, "Whether it listens on a link, and not only to its peers", "link_has_fibre"},
      {"link.packets", kNumber, "Packets that arrived", "link_packets_total"},
      {"link.wire_bytes", kNumber, "Bytes that arrived, with framing", "link_bytes_total"},
      {"link.lost", kNumber, "Packets that the link lost or damaged. It falls when one comes late", "link_lost_packets"},
      {"link.unneeded", kNumber, "Packets that were redundant", "link_unneeded_packets_total"},
      {"link.queued_bytes", kNumber, "Packets that wait to be opened", "link_queued_bytes"},
      {"link.recent", kObject, "Of the fibre that brings more, or null if nothing has come lately"},
      {"link.recent.loss_ratio", kNumber, "Loss outside bursts in the last minute", "link_loss_ratio"},
      {"link.recent.longest_gap_seconds", kNumber, "Longest wait across a burst in the last minute", "link_longest_gap_seconds"},
      {"link.recent.over_budget", kFlag, "Whether loss is clearly above the budget", "link_over_budget"},
      {"link.recent.bytes_per_second", kNumber, "What arrived in the last few seconds"},
      {"link.fibres", kList, "Each fibre's listen, dark, wire_bytes, missed (in packets) and recent"},
      {"drops", kObject, "Packets and frames that this host dropped or refused", "dropped_total"},
      {"drops.socket", kNumber, "Packets that overflowed the socket, or had a wrong UDP checksum"},
      {"drops.queue", kNumber, "Packets that this host was too slow to open"},
      {"drops.malformed", kNumber, "Packets that are not pgdiode's"},
      {"drops.other_version", kNumber, "Packets in a format that this release cannot read"},
      {"drops.other_key", kNumber, "Packets under a key that it does not accept"},
      {"drops.bad_seal", kNumber, "Packets that were damaged or forged"},
      {"drops.replayed", kNumber, "Packets that were refused as replays"},
      {"drops.bad_frame", kNumber, "Frames and beacons with a good seal and a bad signature"},
      {"drops.disk", kNumber, "Disk errors"},
      {"holes", kObject, "Missing WAL, or null unless the state is live or repairing"},
      {"holes.count", kNumber, "Holes in the WAL that are being repaired", "holes"},
      {"holes.bytes", kNumber, "WAL that those holes lack", "hole_bytes"},
      {"holes.gathered_bytes", kNumber, "Symbols that wait until there are enough", "hole_gathered_bytes"},
      {"repair.live_frames", kNumber, "Frames rebuilt from live waves", "live_frames_total"},
      {"repair.fountain_solves", kNumber, "Ranges rebuilt from fountain symbols", "fountain_solves_total"},
      {"repair.blend_solves", kNumber, "The fountain solves that used blends"},
      {"repair.fountain_retries", kNumber, "Solves that needed more symbols", "fountain_retries_total"},
      {"repair.largest_solve_symbols", kNumber, "The most symbols that one solve has rebuilt"},
      {"repair.most_open_segments", kNumber, "The most segments that have had holes at once"},
      {"repair.frames_from_peers", kNumber, "Frames taken from other receivers", "peer_frames_total"},
      {"repair.frames_from_media", kNumber, "Frames taken from exports", "imported_frames_total"},
      {"spool.can_seed", kFlag, "Whether it could build a new mirror", "can_seed"},
      {"spool.copy_bytes", kNumber, "What it holds of the plant's latest base copy", "copy_received_bytes"},
      {"spool.wal", kList, "The start and end of each range of WAL that it holds, up to 100"},
      {"channel.refused", kNumber, "Connections without the channel key", "channel_refused_total"}}},
    {{"mirror", "hub"}, {
      {"name", kText, "Its name"},
      {"listen", kText, "Its address for readers"},
      {"tls_fingerprint", kText, "The SHA-256 of the certificate that readers see"},
      {"warnings", kList, "What is amiss with its database, if anything", "warnings"}}},
    {{"mirror"}, {
      {"mirror_role", kText, "Either live or audit"},
      {"open", kFlag, "Whether it admits readers", "open"},
      {"closed_because", kText, "Why it admits no readers"},
      {"lag_seconds", kAge, "It holds every commit that is older than this", "lag_seconds"},
      {"current_as_of", kTime, "It holds every commit made before this, by the plant's clock"},
      {"data_from_ms", kNumber, "The plant's time of the last commit replayed, in ms since 1970"},
      {"clock_back_quiet_seconds", kNumber, "Time since a commit was replayed, while the plant's clock is set back"},
      {"run", kText, "The run that its latest WAL came from"},
      {"timeline", kNumber, "The timeline of its latest WAL"},
      {"received_lsn", kLsn, "End of the WAL that it holds", "received_lsn_bytes"},
      {"replayed_lsn", kLsn, "End of the WAL that it has replayed", "replayed_lsn_bytes"},
      {"postgres_version", kText, "PostgreSQL's version here"},
      {"plant_postgres_version", kText, "PostgreSQL's version on the plant"},
      {"sender_version", kText, "The sender's version of pgdiode"},
      {"fast_replay", kFlag, "Whether its standby has fast replay", "fast_replay"},
      {"slow_because", kText, "Why it lacks fast replay"},
      {"receivers_answering", kNumber, "Receivers that answer it", "receivers_answering"},
      {"files.checked", kFlag, "Whether its files are fit to seed a sibling", "files_checked"},
      {"files.scrubbed_at", kTime, "When all its files were last found sound"},
      {"files.scrubbed_seconds_ago", kNumber, "Since all its files were last found sound", "scrub_age_seconds"},
      {"files.proved_at", kTime, "When its pages last matched another machine's"},
      {"files.proved_seconds_ago", kNumber, "Since its pages last matched another machine's", "proof_age_seconds"},
      {"files.proved_by", kText, "Whose pages they matched: siblings or plant"},
      {"files.proved_pages", kNumber, "How many pages matched"},
      {"building.doing", kText, "What a first build or a reseed is doing"},
      {"building.bytes", kNumber, "Progress of a first build or a reseed", "build_bytes"},
      {"building.estimated_bytes", kNumber, "Expected size of that build, or 0", "build_estimated_bytes"},
      {"past.from_ms", kNumber, "The first time that its vault can restore, in ms since 1970"},
      {"past.until_ms", kNumber, "The last time that its vault can restore, in ms since 1970"},
      {"past.bytes", kNumber, "Size of its vault", "vault_bytes"},
      {"past.room_bytes", kNumber, "How much its vault may still grow", "vault_room_bytes"},
      {"past.full", kFlag, "Whether its vault stores nothing for lack of room", "vault_full"},
      {"past.stored_lsn", kLsn, "End of its vault's WAL, or null while it stores none"},
      {"past.behind_seconds", kNumber, "Since its vault last had all of its WAL", "vault_behind_seconds"},
      {"past.snapshot_lsn", kLsn, "Where the newest snapshot of its vault's last period starts"},
      {"past.snapshot_seconds_ago", kNumber, "Since its vault's last snapshot", "vault_snapshot_age_seconds"},
      {"past.signed_copy_lsn", kLsn, "Where the newest signed copy of its vault's last period starts"},
      {"past.damaged_files", kNumber, "Files of its vault that are damaged or missing", "vault_damaged_files"},
      {"past.scrubbed_seconds_ago", kNumber, "Since its vault was last read in full", "vault_scrub_age_seconds"},
      {"past.servers", kList, "Each server of the past that it runs for hubs: its moment, state, process ID, port, sessions, memory and disk"},
      {"past.servers_running", kNumber, "Servers of the past that it runs for hubs", "past_servers"},
      {"past.max_servers", kNumber, "Limit of those servers", "past_max_servers"},
      {"past.refusals", kNumber, "Sessions of the past that it has refused for want of room", "past_refusals_total"},
      {"history.until_ms", kNumber, "The end of the last day that its history has, in ms since 1970"},
      {"history.closed_until_ms", kNumber, "The end of the last day that its history has closed, in ms since 1970"},
      {"history.behind_seconds", kNumber, "How long a day has been due to be packed", "history_behind_seconds"},
      {"history.bytes", kNumber, "Size of its history", "history_bytes"},
      {"history.disputed_slices", kNumber, "Days of its history that are disputed", "history_disputed_slices"},
      {"history.late_rows", kNumber, "Rows that came for days which the plant had dropped, and await a decision", "history_late_rows"},
      {"history.doing", kText, "What its packing has last said, while that runs"}}},
    {{"hub"}, {
      {"historians", kList, "Each historian's name, and the state and reason of its best mirror"},
      {"people", kNumber, "People who may log in", "hub_people"},
      {"sessions", kNumber, "People's open sessions", "hub_sessions"},
      {"max_sessions", kNumber, "Limit of those sessions", "hub_max_sessions"},
      {"mirrors", kNumber, "Mirrors that it may ask", "hub_mirrors"},
      {"mirrors_answering", kNumber, "Mirrors whose servers answer it", "hub_mirrors_answering"}}}};
  return sections;
}
// clang-format on

}  // namespace pgdiode
