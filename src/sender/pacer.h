#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>
#include <utility>

#include "base/clock.h"

namespace pgdiode {

// Holds the link rate over any 10 ms, to within one packet, and never sends more than 64 kB back to back.
// A token bucket alone would have to waste a share of the link to promise the first, and a window alone would
// allow a megabyte at once.
class Pacer {
 public:
  explicit Pacer(double bytes_per_second);

  bool Ready(Instant now);
  void Sent(size_t wire_bytes, Instant now);
  // When to try again after Ready() said no: late enough for a batch to be worth a system call.
  // Unless the link is `needed` in full, it leaves less time for waking late, and so makes larger batches.
  Instant NextReady(bool needed = true) const;
  // The bytes that the link has gone without since the last call, because Ready() was asked too late.
  double TakeMissed() { return std::exchange(missed_, 0); }

 private:
  struct Batch {
    Instant at;
    double bytes;
  };

  double rate_;
  double depth_;
  double window_limit_;
  double tokens_ = 1;
  double missed_ = 0;
  Instant now_;
  boost::circular_buffer<Batch> window_{4096};
  double window_bytes_ = 0;
};

}  // namespace pgdiode
