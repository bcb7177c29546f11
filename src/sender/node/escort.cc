#include "sender/node/escort.h"

#include "pgformat/inventory_changes.h"
#include "sender/node/duty_runner.h"
#include "sender/node/rights_reporter.h"

namespace pgdiode {
namespace {

constexpr Duration kRetry = 500ms;
constexpr Duration kCurrentWithin = 1500ms;

void ChangeLease(Sender& sender, const std::function<void(InventoryLease&)>& change) {
  sender.yard().board.With([&](Board& board) {
    if (board.inventory_lease) change(*board.inventory_lease);
  });
}

void NoteSubscription(Sender& sender, const std::optional<StoppedSubscription>& stopped) {
  sender.yard().board.With([&](Board& board) {
    board.subscription_stopped_since = stopped ? std::optional(stopped->since) : std::nullopt;
  });
  sender.troubles().Set("subscription",
                        stopped ? fmt::format("\"{}\" {}", stopped->name, stopped->trouble) : "");
}

}  // namespace

void NoteReload(Sender& sender) {
  const Instant heard = sender.yard().board.With([](const Board& board) { return board.plant_heard; });
  ChangeLease(sender, [&](InventoryLease& lease) { lease.NoteReload(heard, Now()); });
}

Escort::Escort(Sender& sender, Duty* duty, PrimaryConfig config, std::function<void()> on_unsafe)
    : sender_(sender),
      duty_(duty),
      config_(std::move(config)),
      on_unsafe_(std::move(on_unsafe)),
      standby_slots_(config_, SlotOwner::Load(RealDisk(), config_.data_dir, sender.yard().signer.ids())) {
  sender_.NoteLease(InventoryLease(Now()));
  sender_.NotePlant("", 0, 0);
  sender_.yard().board.With([](Board& board) { board.rights_pieces.clear(); });
  for (const char* subject : {"monitor", "slot", "settings", "rights"}) sender_.troubles().Set(subject, "");
  Doubt();
  monitoring_.emplace(std::bind_front(&Escort::Monitor, this));
  reporting_rights_.emplace(ReportRights(sender_, config_));
  tending_slots_.emplace([this](const std::stop_token& stop) {
    const Instant next = standby_slots_.Tend(Now(), stop);
    sender_.troubles().Set("keeping WAL", standby_slots_.trouble());
    return next;
  });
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

void Escort::NoteLog() {
  const auto log = sender_.yard().board.With(
      [](const Board& board) { return std::pair(board.log_run, board.catalog_commits); });
  if (std::exchange(noted_log_, log) != log) reporting_rights_->Wake(Now() + kRightsTick / 2);
}

void Escort::NoteShutdown() {
  if (Now() < shutdown_noted_at_ + kRetry) return;
  shutdown_noted_at_ = Now();
  shutting_down_ = true;
  PollNow();
}

Instant Escort::Monitor(const std::stop_token& stop) {
  const Result<Instant> next = Poll(stop);
  if (next) return *next;
  monitor_.reset();
  if (next.error().code == kUnsafe) {
    unsafe_.Set(next.error());
    on_unsafe_();
  }
  // While the log is down too, its error says it all.
  const bool streaming = sender_.Describe(Now(), WallNow()).plant.has_value();
  if (!stop.stop_requested()) sender_.troubles().Set("monitor", streaming ? next.error().Text() : "");
  return Now() + kRetry;
}

WalSigns Escort::ReadSigns() {
  const bool backlog =
      sender_.log().waiting() || sender_.transmitter().progress(Lane::kLog).queued > kMaxFrameContent;
  return sender_.yard().board.With([&](Board& board) {
    // A new run may follow a gap.
    if (std::exchange(run_, board.log_run) != board.log_run || !board.plant) return WalSigns{};
    const Beacon::Plant& plant = *board.plant;
    return WalSigns{.current = !backlog && Now() - board.plant_heard < kCurrentWithin &&
                               plant.flushed <= plant.cut.lsn + kMaxFrameContent,
                    .catalog_commits = board.catalog_commits,
                    .flushed = plant.flushed,
                    .changed_databases = std::exchange(board.unsurveyed, {})};
  });
}

Inventory Escort::Dated(Inventory inventory) {
  const WallTime origin = sender_.yard().board.With([](const Board& board) { return board.plant_origin; });
  const auto by_primary = [&](Instant at) {
    return (origin + at.time_since_epoch()).time_since_epoch() / 1us;
  };
  if (dated_ && ChangesOutsideWal(*dated_, inventory).empty()) {
    inventory.settings_changed_after = dated_->settings_changed_after;
    inventory.settings_changed_by = dated_->settings_changed_by;
  } else if (origin != WallTime()) {
    inventory.settings_changed_after = dated_ ? by_primary(looked_) : 0;
    inventory.settings_changed_by = by_primary(Now());
  }
  return *(dated_ = std::move(inventory));
}

// Returns when to poll again.
Result<Instant> Escort::Poll(const std::stop_token& stop) {
  if (shutting_down_.exchange(false)) return Fail("the primary is shutting down");
  if (!monitor_) {
    monitor_.emplace(TRY(PlantMonitor::Connect(config_, stop, guard_, subscriptions_)));
    noted_ = 0;
  }
  const Instant began = Now();
  const PlantHealth& health = *TRY(monitor_->Poll(ReadSigns(), [&](Instant checked) {
    if (renewed_) ChangeLease(sender_, [&](InventoryLease& lease) { lease.Extend(checked); });
  }));
  NoteSubscription(sender_, health.stopped_subscription);  // Before the lease lets any mirror be live.
  renewed_ = std::exchange(noted_, health.inventories) == health.inventories;
  if (renewed_) {
    ChangeLease(sender_, [&](InventoryLease& lease) { lease.Renew(began, Now()); });
  } else {
    NoteReload(sender_);
    inventory_ = EncodeInventory(Dated(health.inventory));
    sender_.troubles().Set("settings", SettingsTrouble(health.inventory).value_or(Error{}).Text());
  }
  looked_ = began;
  sender_.NotePlant(inventory_, health.slot_held_bytes, health.slot_limit_bytes);
  sender_.troubles().Set("monitor", "");
  sender_.troubles().Set("slot", health.warning);
  // Only WAL carries an inventory across, so a new one is followed by a heartbeat at once.
  if (!renewed_) return Now();
  return std::min(Task::NextPeriod(InventoryLease::kInterval), began + InventoryLease::kInterval);
}

}  // namespace pgdiode
