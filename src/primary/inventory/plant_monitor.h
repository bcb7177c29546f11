#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "pgformat/inventory.h"
#include "primary/connection.h"
#include "primary/inventory/plant_survey.h"
#include "primary/inventory/subscriptions.h"
#include "primary/plant_config.h"
#include "primary/slots/slot_guard.h"

namespace pgdiode {

struct PlantHealth {
  Inventory inventory;
  uint64_t inventories = 0;       // Counts its changes.
  uint64_t slot_held_bytes = 0;   // WAL written since the slot's position. 0 if there is no slot.
  uint64_t slot_limit_bytes = 0;  // max_slot_wal_keep_size.
  std::string warning;            // As from half the limit on, and once the slot is lost.
  std::optional<StoppedSubscription> stopped_subscription;
};

// What the sender has seen in the plant's WAL. The monitor asks the plant only about what may have changed.
struct WalSigns {
  bool current = false;  // The stream has nearly all the WAL. Otherwise anything may have changed.
  uint64_t catalog_commits = 0;
  Lsn flushed = 0;
  std::set<uint32_t> changed_databases;  // Whose catalogs, since the last poll.
};

// Watches one life of the plant's writable server, over a connection of its own. For one thread at a time.
class PlantMonitor {
 public:
  // `guard` and `subscriptions` are to be handed on to the next monitor of the same server.
  static Result<PlantMonitor> Connect(
      const PrimaryConfig& config, const std::stop_token& stop,
      std::shared_ptr<SlotGuard> guard = std::make_shared<SlotGuard>(),
      std::shared_ptr<Subscriptions> subscriptions = std::make_shared<Subscriptions>());

  // Call about once a second. Commits an empty transaction, so that an idle plant's mirrors can show how old
  // they are. Fails with kUnsafe if a setting has become unsafe. After any error, connect anew.
  // While a survey takes long, it calls `unchanged(time)` if the last inventory's
  // settings still held at that time. The result is valid until the next call.
  Result<const PlantHealth*> Poll(
      const WalSigns& signs = {}, const std::function<void(Instant)>& unchanged = [](Instant) {});

 private:
  PlantMonitor(PrimaryConfig config, std::stop_token stop, Connection sql, std::shared_ptr<SlotGuard> guard,
               std::shared_ptr<Subscriptions> subscriptions);

  struct Keeper {
    Connection replication;
    std::string slot;
    int64_t next_xmin = 0;  // The oldest transaction that was running at the last renewal.
    Instant due;
  };

  // `xid` and `xmin` are those of a heartbeat that came after the signs were read.
  void NoteSigns(const WalSigns& signs, int64_t xid, int64_t xmin);
  Result<> YieldToShutdown();
  Result<> CheckSlot();
  Result<> Survey(const std::function<void(Instant)>& unchanged);
  Result<> KeepOldRows();

  PrimaryConfig config_;
  std::stop_token stop_;
  Connection sql_;
  std::shared_ptr<SlotGuard> guard_;
  std::shared_ptr<Subscriptions> subscriptions_;
  PlantSurvey survey_;
  PlantHealth health_;
  std::string slot_warning_;
  std::string load_time_;     // When the server had last read its configuration files, at the last heartbeat.
  bool outdated_ = true;      // The inventory is known to be, or there is none.
  WalSigns signs_;            // As of their last change that mattered.
  int64_t awaited_xmin_ = 0;  // From this xmin on, every commit that the signs have shown is visible.
  Instant catalogs_quiet_from_;
  Instant slot_quiet_from_;
  Instant slot_due_;
  Instant surveyed_at_;  // When the last survey that succeeded began.
  Instant survey_allowed_at_;
  Instant packages_due_;
  Instant reopen_due_;
  Instant shutdown_check_due_;
  std::future<bool> shutting_down_;
  std::optional<Keeper> keeper_;
};

}  // namespace pgdiode
