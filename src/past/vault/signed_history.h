// What of a period the plant has signed, and so may go back to the plant: base copies, and WAL.
#pragma once

#include "past/vault/period_wal.h"

namespace pgdiode::vault {

// A signed copy. It pins its files, and with them all WAL since.
class PinnedCopy {
 public:
  static Result<PinnedCopy> Open(const Period& period, const SnapshotId& id);

  // In order. Fails at a frame that no key vouches for.
  Result<> ForEachFrame(const std::function<Result<>(const Frame&)>& visit) const;

 private:
  PinnedCopy(Period period, const SnapshotId& id, std::shared_ptr<File> pin)
      : period_(std::move(period)), id_(id), pin_(std::move(pin)) {}

  Period period_;
  SnapshotId id_;
  std::shared_ptr<File> pin_;
};

// The frame that holds the byte at `lsn`. Fails if no key vouches for it.
Result<Frame> SignedFrameHolding(PeriodWal& wal, Lsn lsn);

}  // namespace pgdiode::vault
