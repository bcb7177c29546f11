#pragma once

#include "base/thread.h"
#include "link/channel/messages.h"

namespace pgdiode {

// Dates a mirror's records of what it has shown, and its reseeds. They are ordered by date, so no date may
// precede an earlier one, though the machine's clock is set back and the mirror's disk is lost. Thread-safe.
class RecordClock {
 public:
  void Hear(WallTime earlier) {
    last_.With([&](WallTime& last) { last = std::max(last, earlier); });
  }
  void Hear(const std::optional<Testimony>& testimony) {
    if (testimony) Hear(testimony->shown.at);
  }
  WallTime Next(WallTime wall) {
    return last_.With([&](WallTime& last) { return last = std::max(wall, last + kStep); });
  }

 private:
  static constexpr Duration kStep = 1us;  // The least that the channel carries.

  Guarded<WallTime> last_;
};

}  // namespace pgdiode
