#pragma once

#include <algorithm>
#include <cstddef>

namespace pgdiode {

// Who may grow within the memory that all historians of a sender share for frames and waves, in a SymbolPool.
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
    kSpareWave,  // Its third wave.
    kLogRepair,
    kCopy,        // A base copy, or the repair that it waits for.
    kCopyRepair,  // Any other, which goes on for as long as the copy is kept.
  };

  // Of the 512 MB that a sender may take, the rest is for working space.
  static constexpr size_t kBytes = size_t{320} << 20;
  // For a copy or a lane's repair, spilled waves included: a copy's waves at 100 MB/s.
  static constexpr size_t kMostBooked = 96 << 20;

  // Each historian's own state is taken out of what the less urgent uses get. Live frames keep the whole
  // budget, since a backlog that waited for memory would never drain.
  explicit MemoryBudget(size_t historians)
      : bytes_(kBytes - std::min<size_t>(historians, 200) * (800 << 10)),
        own_bytes_(kAllOwnBytes / historians) {}

  // Whether a flow that holds `flow_bytes` may take another block, while the pool has `lent` so many.
  bool Allows(Use use, size_t flow_bytes, size_t lent) const {
    const auto free_below = [&](size_t ceiling) { return ceiling - std::min(ceiling, lent); };
    if (use == Use::kLive) return flow_bytes < kLeastLiveBytes + 8 * free_below(kBytes);
    if (use == Use::kSpareWave) return flow_bytes < 8 * free_below(bytes_ / 6 * 5);
    if (use != Use::kCopyRepair && flow_bytes < own_bytes_) return true;
    // A flow that has nothing in flight goes ahead of those that want more.
    if (flow_bytes == 0) return free_below(use == Use::kLogRepair ? bytes_ / 6 * 5 : bytes_ / 4 * 3) > 0;
    return flow_bytes < 4 * free_below(bytes_ / 3 * 2);
  }
  // Whether repair's later waves should wait in a WaveSpill.
  bool ShouldSpill(size_t lent) const { return lent >= bytes_ / 4; }

 private:
  static constexpr size_t kLeastLiveBytes = 64 << 10;  // A quiet historian never waits for others.
  static constexpr size_t kAllOwnBytes = 16 << 20;     // For logs' repair, and as much for base copies.

  const size_t bytes_;
  const size_t own_bytes_;
};

}  // namespace pgdiode
