#include "primary/slots/slot_guard.h"

#include <spdlog/spdlog.h>

#include "primary/plant_checks.h"
#include "primary/slots/repair_slot.h"

namespace pgdiode {
namespace {

// A temporary slot goes with its connection.
Result<> EndStream(Connection& sql, const std::string& slot) {
  TRY(sql.Query(
      "SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name = $1",
      {slot}));
  return {};
}

Result<> Drop(Connection& sql, const std::string& slot) {
  TRY(EndStream(sql, slot));
  TRY(
      sql.Query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 "
                "AND NOT temporary",
                {slot}));
  return {};
}

}  // namespace

Result<SlotGuard::Limit> SlotGuard::Tend(Connection& sql, const PrimaryConfig& config) {
  if (const std::optional<uint64_t> limit = TRY(ReadSlotLimit(sql))) {
    limit_ = limit;
    // The next connection makes one that lasts.
    if (TRY(ReadSlot(sql, config.slot)).value_or(SlotState{}).temporary) TRY(EndStream(sql, config.slot));
    return Limit{*limit_};
  }
  std::map<std::string, uint64_t> held;
  for (const std::string& slot : {config.slot, config.partner_slot}) {
    held[slot] = TRY(ReadSlot(sql, slot)).value_or(SlotState{}).held_bytes;
    TRY(DropRepairSlot(sql, slot));
  }
  if (!limit_) {
    // A slot trails by two segments, and a new one by a checkpoint.
    limit_ =
        std::max(held[config.slot], held[config.partner_slot]) +
        TRY(ParseInteger(TRY(sql.QueryValue("SELECT pg_size_bytes(current_setting('max_wal_size'))"
                                            " + 3 * pg_size_bytes(current_setting('wal_segment_size'))"))));
  }
  for (const auto& [slot, bytes] : held) {
    if (bytes <= *limit_) continue;
    // A partner that logs in as another role has a guard of its own.
    const Result<> dropped = Drop(sql, slot);
    if (!dropped && slot == config.slot) return Fail(dropped.error());
    if (dropped)
      spdlog::warn("dropped replication slot \"{}\", which held {} MB with no limit set", slot, bytes >> 20);
  }
  return Limit{*limit_, true};
}

}  // namespace pgdiode
