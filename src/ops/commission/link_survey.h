#pragma once

#include <map>

#include "base/result.h"
#include "ops/commission/probe.h"
#include "sender/link_limits.h"
#include "sender/planner.h"

namespace pgdiode {

// What a link test found. Rates are in bytes a second, framing included.
struct LinkFindings {
  struct Step {
    double offered = 0;
    double delivered = 0;
    double loss = 0;  // Outside bursts, and without the drops at our own socket.
    uint64_t own_drops = 0;
  };

  std::vector<Step> steps;
  size_t clean_steps = 0;  // The rest overran the link.
  double usable_rate = 0;
  double loss = 0;       // At the clean steps,
  uint64_t packets = 0;  // of this many.
  uint64_t bursts = 0;
  Duration longest_burst{};
  Duration watched{};
  uint32_t payload = 0;
  uint64_t own_drops = 0;
  uint64_t reordered = 0;
  uint64_t repeated = 0;   // Or far too late.
  uint64_t strangers = 0;  // Damaged probes, and other datagrams.

  // With a margin on each figure.
  LinkBudget Budget() const;
};

// The receiving end of a link test. Its memory does not grow with the test's length. If the sending end is
// started again, it starts again too.
class LinkSurvey {
 public:
  // `overflows` is our socket's count of drops when the datagram arrived.
  void Take(ByteView datagram, Instant arrived, uint32_t overflows);
  // When nothing more can come. Nothing before the first probe.
  std::optional<Instant> ends_at() const { return ends_at_; }
  // How much of the test was left at the last probe.
  std::optional<Duration> left() const {
    return latest_ ? std::optional(latest_->length - latest_->sent) : std::nullopt;
  }
  // Fails if the test cannot tell what settings to use. `whole` says that it was followed to its end.
  Result<LinkFindings> Finish(bool whole);

 private:
  struct Arrival {
    Probe probe;
    Instant at;
    uint32_t overflows = 0;
  };
  // Of the intervals between consecutive arrivals at one step.
  struct Tally {
    uint64_t arrived = 0;
    uint64_t lost = 0;
    Duration sending{};
    Duration arriving{};
    uint64_t own_drops = 0;
    uint64_t bursts = 0;
    Duration longest_run{};  // Of losses that chance would not explain, however short.

    uint64_t sent() const { return arrived + lost; }
    double loss() const { return static_cast<double>(lost) / static_cast<double>(sent()); }
    bool LosesMoreThan(const Tally& slower) const;
  };

  void Settle(Instant before);
  void Count(const Arrival& previous, const Arrival& next);
  static Tally Pool(std::span<const Tally> tallies);
  static size_t CleanSteps(std::span<const Tally> tallies);

  std::optional<Probe> latest_;
  std::optional<Instant> ends_at_;
  std::map<uint64_t, Arrival> unsettled_;  // By number. One that was overtaken may yet come between them.
  std::optional<Arrival> settled_;
  std::map<uint8_t, Tally> tallies_;
  LinkFindings found_;
};

}  // namespace pgdiode
