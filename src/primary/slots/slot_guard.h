#pragma once

#include "primary/plant_config.h"

namespace pgdiode {

// Stands in for max_slot_wal_keep_size while that is lifted, so that a sender that runs never fills the
// plant's disk. One lasts for a life of the server.
class SlotGuard {
 public:
  struct Limit {
    uint64_t bytes = 0;
    bool lifted = false;  // So it is only ours.
  };

  // Call about once a second. Drops the sender's slot, and its partner's, once they hold more than the last
  // limit that was seen. If none was, they may grow by max_wal_size. Their slots for repair go at once.
  Result<Limit> Tend(Connection& sql, const PrimaryConfig& config);

 private:
  std::optional<uint64_t> limit_;
};

}  // namespace pgdiode
