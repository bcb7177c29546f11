#pragma once

#include "base/task.h"
#include "primary/inventory/plant_monitor.h"
#include "primary/slots/standby_slots.h"
#include "sender/duty.h"

namespace pgdiode {

// Tells the sender that the plant's settings may have changed. Thread-safe.
void NoteReload(Sender& sender);

// All that goes on beside the stream of WAL, for one life of one server: the monitor, the readers' rights,
// the roster and the standbys' slots. Nothing that it has learnt outlives it. For the log's thread.
class Escort {
 public:
  // The one before must be gone. `duty` is null without a partner.
  // `on_unsafe` is called, by another thread, when TakeUnsafe() has news.
  Escort(Sender& sender, Duty* duty, PrimaryConfig config, std::function<void()> on_unsafe);

  // Why the stream must end, if the monitor has found a reason since the last call.
  std::optional<Error> TakeUnsafe();
  // Leaves the roster, until the server proves to be in service. Another may have taken its place.
  void Doubt();
  // The log may have news for the reader of rights.
  void NoteLog();
  void PollNow() { monitoring_->Wake(); }
  // Ends the monitor's session at once, since a smart shutdown waits for it.
  void NoteShutdown();

 private:
  Instant Monitor(const std::stop_token& stop);
  Result<Instant> Poll(const std::stop_token& stop);
  WalSigns ReadSigns();
  // Adds when its settings last changed.
  Inventory Dated(Inventory inventory);

  Sender& sender_;
  Duty* const duty_;
  const PrimaryConfig config_;
  const std::function<void()> on_unsafe_;
  Guarded<std::optional<Error>> unsafe_;
  std::atomic<bool> shutting_down_ = false;  // Since the monitor's last step.
  Instant shutdown_noted_at_;
  std::pair<RunId, uint64_t> noted_log_;  // The run, and the count of commits to catalogs.
  // For the monitor's task.
  std::optional<PlantMonitor> monitor_;
  uint64_t noted_ = 0;     // Which of the monitor's inventories the sender has.
  std::string inventory_;  // That one, encoded.
  std::optional<Inventory> dated_;
  Instant looked_;        // When the last poll began that succeeded.
  bool renewed_ = false;  // The lease is for that one.
  RunId run_ = 0;
  const std::shared_ptr<SlotGuard> guard_ = std::make_shared<SlotGuard>();
  const std::shared_ptr<Subscriptions> subscriptions_ = std::make_shared<Subscriptions>();
  StandbySlots standby_slots_;  // For its own task.
  std::jthread in_line_;
  std::optional<Task> monitoring_;
  std::optional<Task> reporting_rights_;
  std::optional<Task> tending_slots_;
};

}  // namespace pgdiode
