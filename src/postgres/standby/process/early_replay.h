#pragma once

#include "base/disk.h"
#include "postgres/standby/process/stall_detector.h"

namespace pgdiode {

// What can be known of replay before the standby accepts connections, from its files and processes.
class EarlyReplay {
 public:
  explicit EarlyReplay(Path pgdata);

  void Describe(StallDetector::Sample& sample);

 private:
  StallDetector::Activity Look() const;

  const Path pgdata_;
  const Lsn checkpoint_;  // A base copy's replay begins only once it has the record here. Otherwise 0.
  StallDetector::Activity activity_ = StallDetector::Activity::kWorking;
  Instant next_look_;
};

}  // namespace pgdiode
