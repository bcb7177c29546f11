#pragma once

#include "base/thread.h"
#include "link/wire/frame.h"

namespace pgdiode {

// Judges the frames that come off the fibre, and remembers the WAL of those that a revoked key has signed.
// Repair brings only the same frames again, so that WAL will not be collected. Thread-safe.
class FrameCheck {
 public:
  explicit FrameCheck(Verifier verifier) : verifier_(std::move(verifier)) {}

  Verifier::Verdict Judge(const Frame& frame) {
    const Verifier::Verdict verdict = frame.Judge(verifier_);
    if (const FrameHeader& header = frame.header();
        verdict == Verifier::Verdict::kRevoked && header.kind == FrameKind::kLog) {
      revoked_.With([&](Intervals& wal) { wal.add(Interval(header.start, header.end)); });
    }
    return verdict;
  }

  Intervals revoked() const { return revoked_.Get(); }
  // Call often. A thief of that key can thus only rename a hole that is there anyway.
  void KeepOnly(const Intervals& holes) {
    revoked_.With([&](Intervals& wal) { wal &= holes; });
  }

 private:
  const Verifier verifier_;
  Guarded<Intervals> revoked_;
};

}  // namespace pgdiode
