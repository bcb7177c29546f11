// What of a vault the plant has signed, and so may go back to the plant: a base copy, and all WAL since.
#pragma once

#include "past/vault/period_wal.h"

namespace pgdiode::vault {

// It pins its files.
class SignedHistory {
 public:
  // That of the newest signed copy, which need not be in the last period.
  static Result<SignedHistory> Open(const Store& store);

  const SnapshotId& copy() const { return copy_; }
  // From the first byte of the segment in which the copy starts, to the end of the period.
  const Interval& wal() const { return range_; }

  // The copy's frames, and then the WAL's, in order. Fails at a frame that no key vouches for.
  Result<> ForEachFrame(const std::function<Result<>(const Frame&)>& visit) const;

 private:
  std::shared_ptr<File> pin_;
  std::shared_ptr<PeriodWal> wal_;
  SnapshotId copy_;
  Interval range_;
};

}  // namespace pgdiode::vault
