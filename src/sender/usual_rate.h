#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/clock.h"

namespace pgdiode {

// The rate at which a log fills the spool when there is no flood.
//
// The log's past is divided into 8 to 16 equal periods, which grow with it up to about a day, and the usual
// rate is that of the median period. So whatever comes again and again counts, such as checkpoints and
// nightly batches. A flood counts only once it has lasted for half of that past.
class UsualRate {
 public:
  // The log has grown by `bytes` in the last `time`.
  void Add(uint64_t bytes, Duration time);
  // Zero before the first period has ended.
  double bytes_per_second() const;

  void Write(ByteWriter& out) const;
  static UsualRate Read(ByteReader& in);
  bool operator==(const UsualRate&) const = default;

 private:
  Duration period() const { return 1s * (1 << doublings_); }

  uint8_t doublings_ = 0;
  std::vector<uint64_t> periods_;  // The bytes of each that has ended, the oldest first.
  uint64_t bytes_ = 0;             // Of the present one.
  Duration time_{};
};

}  // namespace pgdiode
