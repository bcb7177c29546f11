#pragma once

#include "base/datagrams.h"
#include "ops/commission/probe.h"
#include "sender/pacer.h"

namespace pgdiode {

struct ProbeScript {
  double bytes_per_second = 0;  // Of the fastest step, framing included.
  uint32_t payload = 0;
  Duration length{};    // Of the staircases.
  bool steady = false;  // The fastest step alone.
};

// The sending end of a link test. It tries each size of packet, and then climbs a staircase of rates again
// and again: it cannot learn which rate the link bears, so it measures loss at all of them.
class Prober {
 public:
  Prober(const ProbeScript& script, uint64_t test, Instant now);

  // Appends the probes that are due, paced as a sender paces. Returns when to call again, unless it is over.
  std::optional<Instant> Poll(Instant now, Datagrams& out);

  Duration length() const { return probe_.length; }

 private:
  std::vector<double> rates_;
  std::vector<uint32_t> sizes_;
  Duration step_length_;
  Instant began_;
  Probe probe_;
  Pacer pacer_;
  Bytes noise_;
};

}  // namespace pgdiode
