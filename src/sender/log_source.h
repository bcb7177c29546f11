#pragma once

#include "primary/stream/primary.h"

namespace pgdiode {

// One connection to the plant's primary, as Primary describes it. The simulator has a plant of its own.
class LogSource {
 public:
  virtual ~LogSource() = default;

  virtual const WalLayout& layout() const = 0;
  virtual Timeline timeline() const = 0;
  virtual Lsn flushed() const = 0;
  virtual uint64_t life() const { return 0; }
  virtual WallTime clock_origin() const { return {}; }
  virtual Result<Slot> EnsureSlot() = 0;
  virtual Result<std::string> History(Timeline timeline) = 0;
  virtual Result<bool> HasWal(Timeline /*timeline*/, Lsn /*start*/) { return true; }
  // Fails if its commits wait for a standby that does not answer.
  virtual Result<> ProveInService() { return {}; }
  virtual Result<> StartStreaming(Timeline timeline, Lsn start) = 0;
  virtual Result<StreamEvent> Read(Instant deadline) = 0;
  virtual std::function<void()> Interrupter() const {
    return [] {};
  }
  virtual Result<StreamEvent> Pause(Instant deadline) = 0;
  virtual void Keep(Lsn lsn) = 0;
  virtual void KeepForRepair(std::optional<Lsn> /*lsn*/) {}
  virtual RepairSlot::State repair_slot() const { return RepairSlot::State::kRefused; }
  virtual Result<> NoteMover(uint64_t /*run*/) { return {}; }
  // When the server last said anything.
  virtual Instant heard() const = 0;
};

}  // namespace pgdiode
