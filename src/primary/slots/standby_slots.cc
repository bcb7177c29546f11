#include "primary/slots/standby_slots.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/thread.h"
#include "primary/failover/server_probe.h"
#include "primary/slots/repair_slot.h"
#include "primary/slots/slot_mover.h"

namespace pgdiode {
namespace {

constexpr Duration kInterval = 3s;
constexpr Duration kIntervalUntilSlot = 500ms;  // The stream is about to make it.
constexpr Duration kLonePrimaryInterval = 1min;

// A standby may be promoted at any moment, and its slots are then the stream's.
Result<> Drop(Connection& sql, const std::string& slot, std::string_view why) {
  const Rows dropped =
      TRY(sql.Query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                    " WHERE slot_name = $1 AND slot_type = 'physical' AND NOT active AND pg_is_in_recovery()",
                    {slot}));
  if (!dropped.empty()) spdlog::info("dropped replication slot \"{}\" on {}", slot, why);
  return {};
}

std::vector<ServerAddress> ReadHosts(const Path& file) {
  try {
    return nlohmann::json::parse(RealDisk().ReadFile(file).value_or("")).get<std::vector<ServerAddress>>();
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

}  // namespace

// Fails if the slot is another sender's. The position has no mark.
Result<std::optional<SlotState>> StandbySlots::ReadOwnSlot(Connection& sql) const {
  std::optional<SlotState> slot = TRY(ReadSlot(sql, config_.slot));
  if (slot && slot->restart_lsn)
    slot->restart_lsn = TRY(owner_.Unmarked(layout_, config_.slot, *slot->restart_lsn));
  return slot;
}

Result<> StandbySlots::ReadPrimary(Connection& sql) {
  layout_.segment_bytes =
      TRY(ParseInteger(TRY(sql.QueryValue("SELECT pg_size_bytes(current_setting('wal_segment_size'))"))));
  const std::optional<SlotState> slot = TRY(ReadOwnSlot(sql));
  const Lsn position = slot.value_or(SlotState{}).restart_lsn.value_or(0);
  has_slot_ = slot.has_value();
  has_partner_slot_ = config_.partner_slot.empty() || TRY(ReadSlot(sql, config_.partner_slot)).has_value();
  placed_ = position == layout_.SegmentStart(position) ? position : 0;
  // It is made before the other moves on, so it is read after the other.
  repair_lsn_ =
      TRY(ReadSlot(sql, RepairSlotName(config_.slot))).value_or(SlotState{}).restart_lsn.value_or(0);
  has_partner_repair_slot_ =
      config_.partner_slot.empty() || TRY(ReadSlot(sql, RepairSlotName(config_.partner_slot))).has_value();
  return {};
}

Result<> StandbySlots::Follow(Connection& sql) const {
  const std::optional<SlotState> slot = TRY(ReadOwnSlot(sql));
  // With no limit, a slot that outlived its sender would fill the standby's disk.
  if (!TRY(ReadSlotLimit(sql))) {
    for (const std::string& name : {config_.slot, config_.partner_slot}) {
      for (const std::string& each : {name, RepairSlotName(name)})
        TRY(Drop(sql, each, "a standby that has no max_slot_wal_keep_size"));
    }
    return {};
  }
  if (repair_lsn_ == 0) TRY(Drop(sql, RepairSlotName(config_.slot), "a standby, since the primary has none"));
  if (!has_partner_repair_slot_)
    TRY(Drop(sql, RepairSlotName(config_.partner_slot), "a standby, since the primary has none"));
  if (!has_slot_) return {};              // The sender may never come to use this plant.
  TRY(WriteMover(sql, config_.slot, 0));  // An old primary may have a record that would no longer be true.
  if (!has_partner_slot_) TRY(Drop(sql, config_.partner_slot, "a standby, since the primary has none"));
  if (!slot || !slot->restart_lsn) {
    if (slot) TRY(Drop(sql, config_.slot, "a standby where it was lost"));
    TRY(sql.Query("SELECT pg_create_physical_replication_slot($1, true) WHERE pg_is_in_recovery()",
                  {config_.slot}));
    spdlog::info("created replication slot \"{}\" on the standby at {} port {}", config_.slot,
                 sql.server().address["host"], sql.server().address["port"]);
  }
  const bool keeps_owed = repair_lsn_ == 0 || TRY(PlaceRepairSlot(sql, config_.slot, repair_lsn_)) != 0;
  TRY(Advance(sql));
  if (keeps_owed) return {};
  return Fail(fmt::format("a failover may lose WAL that is owed, since there is no room for slot \"{}\"",
                          RepairSlotName(config_.slot)),
              "leave three of max_replication_slots free there");
}

Result<> StandbySlots::Advance(Connection& sql) const {
  // PostgreSQL would stop the slot where replay stands, and that position would bear no mark.
  const Lsn replayed = TRY(ParseLsn(TRY(sql.QueryValue("SELECT pg_last_wal_replay_lsn()"))));
  Lsn segment = std::min(placed_, layout_.SegmentStart(replayed));
  if (segment != 0 && owner_.Marked(layout_, segment) > replayed) segment -= layout_.segment_bytes;
  if (segment == 0) return {};
  TRY(
      sql.Query("SELECT pg_replication_slot_advance(slot_name, $2) FROM pg_replication_slots"
                " WHERE slot_name = $1 AND restart_lsn < $2 AND pg_is_in_recovery()",
                {config_.slot, FormatLsn(owner_.Marked(layout_, segment))}));
  return {};
}

Instant StandbySlots::Tend(Instant now, const std::stop_token& stop) {
  Guarded<std::set<uint64_t>> standbys;
  const auto follow = [&](Connection& sql) {
    standbys.With([&](std::set<uint64_t>& lives) { lives.insert(sql.life()); });
    return Follow(sql);
  };
  const Result<SlotSurvey> survey = SurveySlots(
      config_, stop, {std::bind_front(&StandbySlots::ReadPrimary, this), follow}, layout_.system_id);
  // The stream reports what is wrong with the primary. Meanwhile the standbys' slots stay where they are.
  if (!survey || stop.stop_requested()) {
    if (trouble_.empty()) faulty_since_.clear();
    return now + kInterval;
  }
  layout_.system_id = survey->system_id;
  Judge(*survey, now);
  if (!std::exchange(left_unlisted_, true)) LeaveUnlisted(standbys.Get(), stop);
  if (!has_slot_ && !survey->others.empty()) return now + kIntervalUntilSlot;
  return now + (survey->others.empty() && faulty_since_.empty() ? kLonePrimaryInterval : kInterval);
}

// A standby that does not answer is no fault, since the old primary is away after every failover. If it
// streams all the same, it is one of those that the sender does not reach.
void StandbySlots::Judge(const SlotSurvey& survey, Instant now) {
  const std::map<std::string, Instant> before = std::exchange(faulty_since_, {});
  trouble_.clear();
  const auto note = [&](const std::string& subject, const std::vector<Error>& faults, Duration patience) {
    if (faults.empty()) return;
    const Instant since = faulty_since_[subject] = before.contains(subject) ? before.at(subject) : now;
    if (trouble_.empty() && now - since >= patience) trouble_ = faults.front().Text();
  };
  note("primary", survey.primary_faults, kPatience);
  bool silent = false;
  for (const SlotSurvey::Other& other : survey.others) {
    note(other.name, other.faults, kPatience);
    silent |= other.silence.has_value();
  }
  if (survey.unreached)
    note("unreached", {*survey.unreached}, kPatience + (silent ? survey.wal_sender_timeout : 0s));
}

// Nothing would move a slot on a host that was taken off the list. Each is tried once, since its address may
// be another machine's by now. A server that takes writes may be the plant, and keeps its slot.
void StandbySlots::LeaveUnlisted(const std::set<uint64_t>& listed, const std::stop_token& stop) const {
  const Result<std::vector<ServerAddress>> hosts = ListServers(config_.conninfo);
  if (!hosts) return;
  const auto leave = [&](const ServerAddress& host) -> Result<> {
    Connection sql = TRY(OpenListedServer(config_.conninfo, host, stop));
    if (listed.contains(sql.life()) || !TRY(ReadOwnSlot(sql))) return {};
    if (TRY(ReadHistory(config_.conninfo, host, stop)).system_id !=
        TRY(ReadHistory(config_.conninfo, config_.server.address, stop)).system_id)
      return {};
    TRY(Drop(sql, RepairSlotName(config_.slot), "a standby that is no longer listed"));
    return Drop(sql, config_.slot, "a standby that is no longer listed");
  };
  const Path file = config_.data_dir / "listed-hosts";
  const std::vector<ServerAddress> before = ReadHosts(file);
  for (const ServerAddress& host : before) {
    if (std::ranges::count(*hosts, host) > 0) continue;
    if (const Result<> left = leave(host); !left) {
      spdlog::info("if the server that is no longer listed returns, drop its replication slot \"{}\": {}",
                   config_.slot, left.error().message);
    }
  }
  if (*hosts == before || stop.stop_requested()) return;
  // The sender reports a failing disk by itself.
  std::ignore = RealDisk().ReplaceFile(
      file, nlohmann::json(*hosts).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace pgdiode
