#include "sender/node/escort.h"

#include "sender/node/duty_runner.h"
#include "sender/node/rights_reporter.h"

namespace pgdiode {
namespace {

constexpr Duration kRetry = 500ms;

}  // namespace

Escort::Escort(Sender& sender, Duty* duty, PrimaryConfig config)
    : sender_(sender), duty_(duty), config_(std::move(config)) {
  sender_.NoteLease(lease_);
  sender_.NotePlant("", 0, 0);
  sender_.yard().board.With([](Board& board) { board.rights_pieces.clear(); });
  for (const char* subject : {"monitor", "slot", "settings", "rights"}) sender_.troubles().Set(subject, "");
  Doubt();
  threads_.Start("monitor", [this](const std::stop_token& stop) { Monitor(stop); });
  threads_.Start("rights", [this](const std::stop_token& stop) { ReportRights(sender_, config_, stop); });
}

std::optional<Error> Escort::TakeUnsafe() {
  return unsafe_.With([](std::optional<Error>& unsafe) { return std::exchange(unsafe, std::nullopt); });
}

void Escort::Doubt() {
  if (!duty_) return;
  in_line_ = {};
  in_line_ = StartThread(
      "duty", [this](const std::stop_token& stop) { RunDuty(*duty_, sender_.troubles(), config_, stop); });
}

void Escort::Monitor(const std::stop_token& stop) {
  do {
    const Error error = Watch(stop).error();
    if (error.code == kUnsafe) unsafe_.Set(error);
    // While the log is down too, its error says it all.
    const bool streaming = sender_.Describe(Now(), WallNow()).plant.has_value();
    if (!stop.stop_requested()) sender_.troubles().Set("monitor", streaming ? error.Text() : "");
  } while (Sleep(kRetry, stop));
}

// Returns only with an error.
Result<> Escort::Watch(const std::stop_token& stop) {
  PlantMonitor monitor = TRY(PlantMonitor::Connect(config_, stop, guard_));
  std::optional<Inventory> noted;
  bool changed = true;
  do {
    const Instant began = Now();
    const PlantHealth health = TRY(monitor.Poll([&] {
      if (!changed) ExtendLease(monitor);
    }));
    // Only WAL carries an inventory across, so a new one is followed by a heartbeat at once.
    changed = std::exchange(noted, health.inventory) != health.inventory;
    if (!changed) {
      lease_.Renew(began, Now());
      sender_.NoteLease(lease_);
    }
    sender_.NotePlant(EncodeInventory(health.inventory), health.slot_held_bytes, health.slot_limit_bytes);
    sender_.troubles().Set("monitor", "");
    sender_.troubles().Set("slot", health.warning);
    sender_.troubles().Set("settings", SettingsTrouble(health.inventory).value_or(Error{}).Text());
    for (Duration rest = 1s; !changed && rest > 0s && ExtendLease(monitor); rest -= InventoryLease::kInterval)
      Sleep(InventoryLease::kInterval, stop);
  } while (!stop.stop_requested());
  return Fail("stopping");
}

// Returns false if the settings may have changed, or cannot be seen.
bool Escort::ExtendLease(PlantMonitor& monitor) {
  const Instant began = Now();
  if (monitor.Outdated().value_or(true)) return false;
  lease_.Extend(began);
  sender_.NoteLease(lease_);
  return true;
}

}  // namespace pgdiode
