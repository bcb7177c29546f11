#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "postgres/client/connection.h"
#include "postgres/client/plant_config.h"
#include "postgres/client/plant_survey.h"
#include "postgres/client/slot_guard.h"
#include "postgres/wal/inventory.h"

namespace pgdiode {

struct PlantHealth {
  Inventory inventory;
  uint64_t slot_held_bytes = 0;   // WAL written since the slot's position. 0 if there is no slot.
  uint64_t slot_limit_bytes = 0;  // max_slot_wal_keep_size.
  std::string warning;            // As from half the limit on, and once the slot is lost.
};

// Watches one life of the plant's writable server, over a connection of its own. For one thread at a time.
class PlantMonitor {
 public:
  // `guard` is to be handed on to the next monitor of the same server.
  static Result<PlantMonitor> Connect(const PrimaryConfig& config, const std::stop_token& stop,
                                      std::shared_ptr<SlotGuard> guard = std::make_shared<SlotGuard>());

  // Call about once a second. Commits an empty transaction, so that an idle plant's mirrors can show how old
  // they are. Fails with kUnsafe if a setting has become unsafe. After any error, connect anew.
  // `meanwhile` is as for PlantSurvey, and may call Outdated().
  Result<PlantHealth> Poll(const std::function<void()>& meanwhile = [] {});
  // Whether the settings that Poll() gave may have changed since. It is cheap.
  Result<bool> Outdated() { return survey_.Outdated(sql_); }

 private:
  PlantMonitor(PrimaryConfig config, std::stop_token stop, Connection sql, std::shared_ptr<SlotGuard> guard);

  struct Keeper {
    Connection replication;
    int64_t next_xmin = 0;  // The oldest transaction that was running at the last renewal.
    Instant due;
  };

  Result<> KeepOldRows();

  PrimaryConfig config_;
  std::stop_token stop_;
  Connection sql_;
  std::shared_ptr<SlotGuard> guard_;
  Instant refresh_due_;
  PlantSurvey survey_;
  std::optional<Inventory> inventory_;
  std::optional<Keeper> keeper_;
};

}  // namespace pgdiode
