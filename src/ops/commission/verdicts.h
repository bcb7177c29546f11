// What the facts that `pgdiode check` gathers mean. Nothing here does I/O.
#pragma once

#include "link/plants/beacon_tracker.h"
#include "ops/commission/checklist.h"
#include "ops/commission/forecast.h"
#include "ops/commission/route.h"

namespace pgdiode {

// Of a destination on the fibre, to which `largest_payload` leaves in one piece.
Checklist JudgeRoute(const Endpoint& to, const Route& route, uint32_t largest_payload,
                     const LinkBudget& budget);

// What one node, or all on one file system, may yet write there.
struct SpaceNeed {
  std::string directory;
  uint64_t file_system = 0;
  uint64_t free_bytes = 0;
  uint64_t growth_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t repair_bytes = 0;  // The growth that a receiver needs in order to use its sender's repair.
};
Checklist JudgeSpace(const std::vector<SpaceNeed>& needs);

// Of the fibre to `address`, by the loads of those of its historians that could be measured.
Checklist JudgeFibre(const std::string& address, const std::vector<Demand>& demands, const LinkBudget& link);

// Of the plant's latest word. `quota` is a receiver's.
Checklist JudgeBeacon(const std::optional<HeardBeacon>& heard, std::optional<uint64_t> quota, Instant now);

}  // namespace pgdiode
