#include "primary/slots/repair_slot.h"

#include <spdlog/spdlog.h>

#include "primary/plant_checks.h"

namespace pgdiode {
namespace {

constexpr std::string_view kSuffix = "_for_repair";
constexpr size_t kLongestName = 63;
// Each step costs the plant a login.
constexpr Duration kStepInterval = 1s;
constexpr Duration kRefusalLasts = 5s;
// With no flood, WAL has had its first repair within seconds of the last frame of its segment of the spool.
constexpr Duration kLongestWait = 10s;

// Two slots stay free, one for the plant and one for NoteMover(). With no limit, a slot that outlived its
// sender would fill the plant's disk.
constexpr const char* kHasRoom = R"(
    (SELECT count(*) + 4 FROM pg_replication_slots WHERE slot_name <> $1)
      <= current_setting('max_replication_slots')::int
    AND current_setting('max_slot_wal_keep_size') <> '-1')";

// Drops one that has been lost. Returns 0 if there is none.
Result<Lsn> Position(Connection& sql, const std::string& slot) {
  const std::optional<SlotState> state = TRY(ReadSlot(sql, RepairSlotName(slot)));
  if (state && !state->restart_lsn) TRY(DropRepairSlot(sql, slot));
  return state.value_or(SlotState{}).restart_lsn.value_or(0);
}

Result<Lsn> Step(const RepairSlot::Login& login, const std::string& slot, std::optional<Lsn> wanted) {
  Connection sql = TRY(login());
  if (wanted) return PlaceRepairSlot(sql, slot, *wanted);
  TRY(DropRepairSlot(sql, slot));
  return 0;
}

}  // namespace

std::string RepairSlotName(const std::string& slot) {
  return slot.substr(0, kLongestName - kSuffix.size()).append(kSuffix);
}

Result<> DropRepairSlot(Connection& sql, const std::string& slot) {
  TRY(
      sql.Query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                " WHERE slot_name = $1 AND slot_type = 'physical' AND NOT active",
                {RepairSlotName(slot)}));
  return {};
}

Result<> CheckRoomForRepairSlots(Connection& sql, const PrimaryConfig& config) {
  const int64_t room = TRY(ParseInteger(TRY(sql.QueryValue(
      "SELECT current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots"
      " WHERE slot_name NOT IN ($1, $2, $3, $4) AND NOT starts_with(slot_name, 'pgdiode_proof_')",
      {config.slot, RepairSlotName(config.slot), config.partner_slot,
       RepairSlotName(config.partner_slot)}))));
  const int needed = config.partner_slot.empty() ? 4 : 6;
  if (room >= needed) return {};
  return Fail(
      fmt::format("max_replication_slots leaves room for {} slots, and with fewer than {} a cut near a "
                  "bulk load can lose WAL",
                  room, needed),
      "drop slots that are unused, or raise max_replication_slots and restart the server");
}

Result<Lsn> PlaceRepairSlot(Connection& sql, const std::string& slot, Lsn lsn) {
  if (TRY(Position(sql, slot)) == 0) {
    TRY(sql.Query(fmt::format("SELECT pg_copy_physical_replication_slot($1, $2, false) WHERE {}", kHasRoom),
                  {slot, RepairSlotName(slot)}));
  }
  TRY(
      sql.Query("SELECT pg_replication_slot_advance(slot_name, $2) FROM pg_replication_slots"
                " WHERE slot_name = $1 AND restart_lsn < $2",
                {RepairSlotName(slot), FormatLsn(lsn)}));
  return Position(sql, slot);
}

Result<Lsn> RepairSlot::Find(Connection& sql, const std::string& slot, Login login) {
  slot_ = slot;
  login_ = std::move(login);
  position_ = TRY(Position(sql, slot));
  may_exist_ = position_ != 0;
  if (may_exist_) wanted_ = position_;
  if (!may_exist_ && TRY(sql.QueryValue(fmt::format("SELECT {}", kHasRoom), {slot})) != "t")
    refused_until_ = Now() + kRefusalLasts;
  return position_;
}

bool RepairSlot::Tend(bool own_can_wait, Instant now) {
  if (step_.valid() && step_.wait_for(0s) == std::future_status::ready) {
    const Result<Lsn> position = step_.get();
    if (!position) spdlog::info("the slot for repair stays as it is for now: {}", position.error().message);
    if (making_ && position.value_or(0) == 0) refused_until_ = now + kRefusalLasts;
    position_ = position.value_or(position_);
    may_exist_ = position.value_or(1) != 0;
    next_step_ = now + (position ? kStepInterval : kRefusalLasts);
  }
  const bool missing = wanted_ && position_ == 0 && now >= refused_until_;
  if (!missing) missing_since_.reset();
  if (missing && !missing_since_) missing_since_ = now;
  // After a refusal, only a new try shows whether the server has room.
  if (missing && own_can_wait && refused_until_ == Instant() && now < *missing_since_ + kLongestWait)
    return false;
  const bool misplaced = wanted_ ? position_ != 0 && position_ < *wanted_ : may_exist_;
  if (!step_.valid() && (missing || (misplaced && now >= next_step_))) {
    making_ = missing;
    if (!wanted_) position_ = 0;
    step_ = std::async(std::launch::async, Step, login_, slot_, wanted_);
  }
  return !missing;
}

}  // namespace pgdiode
