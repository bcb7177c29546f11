#include "sender/link_extras.h"

#include <algorithm>
#include <cmath>

namespace pgdiode {
namespace {

constexpr double kBesideCopy = 0.2;  // Of what the logs leave.

// How many of `cost` fit in `spare`, up to `most`.
int Fitting(double spare, double cost, int most) {
  return spare < 0 ? 0 : spare >= most * cost ? most : static_cast<int>(spare / cost);
}

}  // namespace

LogCost& LogCost::operator+=(const LogCost& other) {
  return *this = {wave + other.wave, burst_wave + other.burst_wave, early_wave + other.early_wave,
                  blend + other.blend};
}

LogCost LogCost::operator*(double factor) const {
  return {wave * factor, burst_wave * factor, early_wave * factor, blend * factor};
}

Extras AffordableExtras(const LogCost& logs, double link_bytes_per_second, bool copy_waits) {
  double spare = (kSustainableLoad * link_bytes_per_second - logs.needed()) * (copy_waits ? kBesideCopy : 1);
  // Bursts in pairs are far more common than outages, so a third wave goes before a second strand.
  Extras extras{.third_wave = spare >= logs.burst_wave};
  spare -= logs.burst_wave;
  extras.strands = 1 + Fitting(spare, logs.blend, Extras::kMostStrands - 1);
  spare -= (Extras::kUsualStrands - 1) * logs.blend;
  extras.early_waves = Fitting(spare, logs.early_wave, Extras::kMostEarlyWaves);
  return extras;
}

}  // namespace pgdiode
