#pragma once

#include <deque>
#include <optional>

#include "base/result.h"
#include "link/clocks/clock_offset.h"
#include "link/clocks/delay_gauge.h"
#include "link/plants/rivalry.h"

namespace pgdiode {

struct HeardBeacon {
  Beacon beacon;
  Bytes bytes;      // As signed, to pass on.
  Instant at;       // When it came off the fibre.
  Duration skew{};  // The plant's clock less ours, at that moment.
  // Whether that was within our limit of the offset. If not, the beacon cannot be told from a recording.
  bool timely = false;
  // How old it counts as on arrival. One way, delay cannot be told from skew, so this is all of the
  // difference between the clocks that has not been accepted, or `held_up` if that is more.
  Duration delay{};
  // It was certainly made after this, even if the plant's clock is ahead by all that is tolerated. Nothing if
  // that clock is further ahead still. The primary's word in it is older by `beacon.plant->silence`.
  std::optional<Instant> made_after;
  Duration held_up{};  // How much longer it was on its way than the quickest, whatever the clocks.
  std::optional<Duration> offset;     // That an operator has accepted, with its drift.
  std::chrono::seconds rough_skew{};  // For messages: it does not change with jitter.

  // As Roll and Rivalry have them.
  std::set<RunId> rivals;
  std::set<RunId> strays;
  Unproven unproven = Unproven::kNo;

  bool Recent(Instant now) const { return now - at <= beacon.silence_limit; }
};

// Keeps the plant's latest word and its age, whatever is replayed or comes late.
class BeaconTracker {
 public:
  BeaconTracker(Verifier verifier, Duration max_skew) : verifier_(std::move(verifier)), max_skew_(max_skew) {}

  enum class Outcome { kNew, kOld, kForged };
  // `at` and `wall` are our two clocks when the beacon came off the fibre, here or at another node. Only that
  // node gives `held_up`, which is what it has measured. If it took `slack` to tell us, `at` is the earliest
  // that the moment can have been, and `wall` the latest.
  Outcome Offer(ByteView bytes, Instant at, WallTime wall, std::optional<Duration> held_up = {},
                Duration slack = {});
  // A sender that is cloned with its memory goes on in the same run, and one of the two seems to be a replay.
  // But no recording holds a second beacon of the same number.
  void CheckReplay(ByteView bytes);

  const std::optional<HeardBeacon>& latest() const { return latest_; }
  // The latest beacon of each other run that is being heard.
  std::vector<HeardBeacon> Others(Instant now) const;
  // In the order in which each was last heard, also before a restart.
  std::vector<RunId> HeardRuns() const;
  // Whether an operator has named another plant than the one that sent this.
  bool Barred(const Beacon& beacon) const;
  const Rivalry& rivalry() const { return rivalry_; }
  Rivalry& rivalry() { return rivalry_; }

  const ClockOffset& offset() const { return offset_; }
  // Returns whether that is a new decision.
  bool Learn(const ClockOffset& offset);
  bool Learn(const Roll& roll);
  // The roll once an operator has named `run` as the plant's. Fails unless that run is heard to stream.
  Result<Roll> Naming(const std::string& run, Instant now, WallTime wall) const;

  // The sequence numbers seen so far, so that a restart does not make old beacons new.
  void Save(ByteWriter& out) const;
  void Restore(ByteReader& in);
  // What it has learnt of the plant's clock.
  void SaveFindings(ByteWriter& out) const;
  void RestoreFindings(ByteReader& in);

 private:
  struct Seen {
    RunId run;
    uint64_t sequence;
  };
  struct Run {
    DelayGauge gauge;
    HeardBeacon heard;
    std::deque<std::pair<uint64_t, uint32_t>> said;  // The numbers and checksums of its latest beacons.
  };

  void ApplyRoll();
  bool Admit(const Beacon& beacon);
  void Compare(const Beacon& beacon, ByteView bytes);
  const HeardBeacon& Date(Beacon beacon, ByteView bytes, Instant at, WallTime wall, Duration held_up,
                          Duration slack);
  const DelayGauge& GaugeBefore(const Beacon& first) const;
  const DelayGauge& gauge() const { return latest_ ? runs_.at(latest_->beacon.run).gauge : restored_gauge_; }

  Verifier verifier_;
  Duration max_skew_;
  std::deque<Seen> seen_;      // The most recently heard run comes last.
  std::map<RunId, Run> runs_;  // That of `latest_`, and those heard of late.
  std::optional<HeardBeacon> latest_;
  ClockOffset offset_;
  DelayGauge restored_gauge_;
  Rivalry rivalry_;
};

}  // namespace pgdiode
