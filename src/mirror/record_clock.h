#pragma once

#include "channel/messages.h"

namespace pgdiode {

// Dates a mirror's records of what it has shown, and its reseeds. They are ordered by date, so no date may
// precede an earlier one, though the machine's clock is set back and the mirror's disk is lost.
class RecordClock {
 public:
  void Hear(WallTime earlier) { last_ = std::max(last_, earlier); }
  void Hear(const Catalog& catalog) {
    if (catalog.shown) Hear(catalog.shown->at);
  }
  WallTime Next(WallTime wall) { return last_ = std::max(wall, last_ + kStep); }

 private:
  static constexpr Duration kStep = 1us;  // The least that the channel carries.

  WallTime last_;
};

}  // namespace pgdiode
