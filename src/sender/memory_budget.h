#pragma once

#include <algorithm>

#include "base/subtotal.h"

namespace pgdiode {

// One historian's view of the memory that all historians of a sender share for frames and waves.
//
// A flow may grow while it holds less than a multiple of what is still free, as in a switch's shared buffer
// ("dynamic thresholds"). So one busy flow can take most of the budget, many busy flows get equal parts, and
// a quiet flow always finds room. Less urgent uses stop at a lower total, which leaves the rest for live
// frames, but keep a small part of their own, since another historian's storm may have no end. Each flow can
// pass its limit by one block.
class MemoryBudget {
 public:
  enum class Use {
    kLive,       // The waves that a live frame needs.
    kSpareWave,  // Its early and third waves.
    kLogRepair,
    kCopy,        // A base copy, or the repair that it waits for.
    kCopyRepair,  // Any other, which goes on for as long as the copy is kept.
  };

  // Of the 512 MB that a sender may take, the rest is for working space.
  static constexpr size_t kBytes = size_t{320} << 20;

  // Each historian's own state is taken out of what the less urgent uses get. Live frames keep the whole
  // budget, since a backlog that waited for memory would never drain.
  explicit MemoryBudget(size_t historians)
      : bytes_(kBytes - std::min<size_t>(historians, 200) * (800 << 10)),
        own_bytes_(kAllOwnBytes / historians) {}

  void Join(Subtotal::Total all) { held_.Join(std::move(all)); }
  // All that this historian holds.
  void Set(size_t bytes) { held_.Set(bytes); }

  // Whether a flow that holds `flow_bytes` may take another block.
  bool Allows(Use use, size_t flow_bytes) const {
    if (use == Use::kLive) return flow_bytes < kLeastLiveBytes + 8 * FreeBelow(kBytes);
    if (use == Use::kSpareWave) return flow_bytes < 8 * FreeBelow(bytes_ / 6 * 5);
    if (use != Use::kCopyRepair && flow_bytes < own_bytes_) return true;
    // A flow that has nothing in flight goes ahead of those that want more.
    if (flow_bytes == 0) return FreeBelow(use == Use::kLogRepair ? bytes_ / 6 * 5 : bytes_ / 4 * 3) > 0;
    return flow_bytes < 4 * FreeBelow(bytes_ / 3 * 2);
  }
  // Whether repair's later waves should wait in a WaveSpill.
  bool ShouldSpill() const { return FreeBelow(bytes_ / 4) == 0; }

 private:
  static constexpr size_t kLeastLiveBytes = 64 << 10;  // A quiet historian never waits for others.
  static constexpr size_t kAllOwnBytes = 16 << 20;     // For logs' repair, and as much for base copies.

  size_t FreeBelow(size_t ceiling) const { return ceiling - std::min(ceiling, held_.total()); }

  const size_t bytes_;
  const size_t own_bytes_;
  Subtotal held_;
};

}  // namespace pgdiode
