// What `pgdiode verify` finds in spools and exports.
#pragma once

#include <map>

#include "base/disk.h"
#include "link/spool/spool.h"

namespace pgdiode {

// Some frames, in sum.
struct Tally {
  uint64_t frames = 0;
  WallTime first = WallTime::max();  // By the plant's clock.
  WallTime last;
  Intervals wal;

  void Add(const FrameHeader& header);
  void Merge(const Tally& other);
};

// Where two runs meet, or overlap.
struct Join {
  uint64_t system_id = 0;
  Lsn lsn = 0;
  RunId one = 0;
  RunId other = 0;
};

struct Findings {
  struct Cluster {
    Intervals wal;
    std::map<Timeline, Intervals> timelines;
    std::map<RunId, Tally> runs;
  };
  struct Refusal {
    Verifier::Verdict verdict;
    KeyId key;
    // If not, its symbols lie in a spool whose node turned it away, and it is no part of the log.
    bool kept = true;

    auto operator<=>(const Refusal&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
  };

  uint64_t bytes = 0;  // Of files.
  // These hold only frames whose signatures are good.
  std::map<uint64_t, Cluster> clusters;  // By system identifier, and so the oldest first.
  std::map<RunId, RunSummary> copies;
  std::map<KeyId, Tally> keys;

  std::map<Refusal, Tally> refused;
  std::vector<std::string> damage;
  std::vector<std::string> evicted;  // Files that went before their second reading. Their WAL does not count.
  std::vector<Join> forks;           // The two runs' WAL differs somewhere before `lsn`.
  // What is here of the two holds no commit that they share, or lacks the start of that WAL segment.
  std::vector<Join> unproven;
  std::vector<Join> agreements;  // The two are one history up to `lsn`, the furthest at which that is proven.

  void Merge(const Findings& other);

  // What is missing of a cluster's WAL, within `wanted` or else between its ends.
  static Intervals Gaps(const Cluster& cluster, const std::optional<Interval>& wanted);
  // Why this is not the plant's signed, unbroken log, in a few words each. Nothing, if it is. `wanted` is a
  // range of the latest cluster, and breaks outside it do not count.
  std::vector<std::string> Faults(const std::optional<Interval>& wanted) const;
};

}  // namespace pgdiode
