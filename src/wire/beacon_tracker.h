#pragma once

#include <deque>
#include <optional>

#include "wire/beacon.h"

namespace pgdiode {

struct HeardBeacon {
  Beacon beacon;
  Bytes bytes;      // As signed, to pass on.
  Instant at;       // When it came off the fibre.
  Duration skew{};  // The plant's clock less ours, at that moment.
  // Whether the skew was within our limit. If not, the beacon cannot be told from a recording.
  bool timely = false;
  // How much longer it was on its way than the quickest of late, whatever the clocks' offset.
  Duration delay{};
  // It was certainly made after this, even if the plant's clock is ahead by all that is tolerated. Nothing if
  // that clock is further ahead still. The primary's word in it is older by `beacon.plant->silence`.
  std::optional<Instant> made_after;

  bool Recent(Instant now) const { return now - at <= beacon.silence_limit; }
};

// Keeps the plant's latest word, whatever is replayed or comes late.
class BeaconTracker {
 public:
  BeaconTracker(Verifier verifier, Duration max_skew) : verifier_(std::move(verifier)), max_skew_(max_skew) {}

  enum class Outcome { kNew, kOld, kForged };
  // `at` and `wall` are our two clocks when the beacon came off the fibre, here or at another node.
  Outcome Offer(ByteView bytes, Instant at, WallTime wall);

  const std::optional<HeardBeacon>& latest() const { return latest_; }

  // The sequence numbers seen so far, so that a restart does not make old beacons new.
  void Save(ByteWriter& out) const;
  void Restore(ByteReader& in);

 private:
  struct Seen {
    RunId run;
    uint64_t sequence;
  };

  Duration Delay(Instant at, Duration skew);

  Verifier verifier_;
  Duration max_skew_;
  std::deque<Seen> seen_;  // The most recently heard run comes last.
  std::optional<HeardBeacon> latest_;
  std::deque<std::pair<Instant, Duration>> highest_skews_;  // Of late, each lower than the one before.
};

}  // namespace pgdiode
