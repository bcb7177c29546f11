#pragma once

#include <algorithm>

#include "base/subtotal.h"

namespace pgdiode {

// One historian's view of the memory that all historians of a sender share for frames and waves.
//
// A flow may grow while it holds less than a multiple of what is still free, as in a switch's shared buffer
// ("dynamic thresholds"). So one busy flow can take most of the budget, many busy flows get equal parts, and
// a quiet flow always finds room. Less urgent uses stop at a lower total, which leaves the rest for live
// frames. Each flow can pass its limit by one block.
class MemoryBudget {
 public:
  enum class Use {
    kLive,       // The waves that a live frame needs.
    kSpareWave,  // Its early and third waves.
    kLogRepair,
    kCopy,  // A base copy, or its repair.
  };

  // Of the 512 MB that a sender may take, the rest is for working space.
  static constexpr size_t kBytes = size_t{320} << 20;

  // Each historian's own state is taken out of what the less urgent uses get. Live frames keep the whole
  // budget, since a backlog that waited for memory would never drain.
  explicit MemoryBudget(size_t historians)
      : bytes_(kBytes - std::min<size_t>(historians, 200) * (800 << 10)) {}

  void Join(Subtotal::Total all) { held_.Join(std::move(all)); }
  // All that this historian holds.
  void Set(size_t bytes) { held_.Set(bytes); }

  // Whether a flow that holds `flow_bytes` may take another block.
  bool Allows(Use use, size_t flow_bytes) const {
    if (use == Use::kLive) return flow_bytes < kLeastLiveBytes + 8 * FreeBelow(kBytes);
    if (use == Use::kSpareWave) return flow_bytes < 8 * FreeBelow(bytes_ / 6 * 5);
    // A flow that has nothing in flight goes ahead of those that want more.
    if (flow_bytes == 0) return FreeBelow(use == Use::kLogRepair ? bytes_ / 6 * 5 : bytes_ / 4 * 3) > 0;
    return flow_bytes < 4 * FreeBelow(bytes_ / 3 * 2);
  }
  // Whether repair's later waves should wait in a WaveSpill.
  bool ShouldSpill() const { return FreeBelow(bytes_ / 4) == 0; }

 private:
  static constexpr size_t kLeastLiveBytes = 64 << 10;  // A quiet historian never waits for others.

  size_t FreeBelow(size_t ceiling) const { return ceiling - std::min(ceiling, held_.total()); }

  const size_t bytes_;
  Subtotal held_;
};

}  // namespace pgdiode
