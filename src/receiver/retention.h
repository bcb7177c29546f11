#pragma once

#include <map>

#include "base/thread.h"
#include "spool/spool.h"
#include "wire/beacon.h"

namespace pgdiode {

// Holds a receiver's quota. It keeps the newest complete base copy and all later WAL for as long as they fit,
// and after that the newest WAL, which running mirrors need. Thread-safe.
class Retention {
 public:
  explicit Retention(Spool& spool) : spool_(spool) {}

  // Never evicts the segment that the plant is writing. What goes for the quota's sake is not collected
  // again, unless no beacon had named its run yet.
  enum class Reason { kQuota, kDiskFull };
  Result<> Trim(uint64_t limit, const std::optional<Beacon>& beacon, Instant now,
                Reason reason = Reason::kQuota);

  // What has been evicted of a run, and so must not be collected again.
  struct Floor {
    uint32_t segment = 0;
    uint64_t position = 0;
    WallTime time;  // The run's, if it is WAL.
    uint32_t symbols =
        0;  // Of the segment before `segment`. Any after these were never here, and are still wanted.
    Instant at;
  };
  Floor FloorOf(RunId run) const;
  bool Refuses(const SymbolRange& range) const;
  bool EvictedSince(const SegmentId& id, Instant since) const;
  // By run, and under 0 the highest for any WAL.
  std::map<RunId, uint64_t> FloorPositions() const;

  // Evicts the run last for a while, so that mirrors get to see old WAL that an operator brought.
  void Protect(RunId run, Instant now);

  // Whether an empty mirror could be built from this receiver alone, and reach the present.
  bool CanSeed() const;
  // Whether the quota has cost it its last copy, or the first WAL of that.
  bool LostLastCopy() const;

 private:
  void NoteCurrent(const Beacon& beacon);
  bool Stranded(const RunSummary& copy) const;
  std::optional<RunSummary> NextToEvict(uint64_t limit, const std::optional<Beacon>& beacon,
                                        Instant now) const;

  Spool& spool_;
  std::mutex trim_mutex_;
  mutable std::mutex mutex_;
  std::map<RunId, Floor> floors_;
  std::map<RunId, Instant> protected_until_;
  std::optional<Beacon> beacon_;  // The last that Trim() was given.
};

}  // namespace pgdiode
