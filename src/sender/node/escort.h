#pragma once

#include "postgres/client/plant_monitor.h"
#include "sender/duty.h"

namespace pgdiode {

// All that goes on beside the stream of WAL, for one life of one server: the monitor, the readers' rights and
// the roster. It talks to no other server, and nothing that it has learnt outlives it. For the log's thread.
class Escort {
 public:
  // The one before must be gone. `duty` is null without a partner.
  Escort(Sender& sender, Duty* duty, PrimaryConfig config);

  // Why the stream must end, if the monitor has found a reason since the last call.
  std::optional<Error> TakeUnsafe();
  // Leaves the roster, until the server proves to be in service. Another may have taken its place.
  void Doubt();

 private:
  void Monitor(const std::stop_token& stop);
  Result<> Watch(const std::stop_token& stop);
  bool ExtendLease(PlantMonitor& monitor);

  Sender& sender_;
  Duty* const duty_;
  const PrimaryConfig config_;
  Guarded<std::optional<Error>> unsafe_;
  // For the monitor's thread.
  InventoryLease lease_{Now()};
  const std::shared_ptr<SlotGuard> guard_ = std::make_shared<SlotGuard>();
  std::jthread in_line_;
  Threads threads_;
};

}  // namespace pgdiode
