#pragma once

#include <array>

#include "base/clock.h"
#include "base/text/json.h"

namespace pgdiode {

// One historian's past over a span of time, in a fixed number of steps. Each step keeps the worst that it
// saw, so a short outage still shows in a long span.
class History {
 public:
  static constexpr size_t kSteps = 120;

  explicit History(Duration span) : step_(span / kSteps) {}

  void Note(const Json& summary, Instant now);

  // Oldest first. `states` has each step's rank as a digit, or "-" if it was not watched. Each measure has
  // numbers, and nulls where it was unknown. Without `all_measures` there is only the lag, and only as
  // exactly as a sparkline shows it, so that it compresses well.
  Json ToJson(Instant now, bool all_measures) const;

 private:
  struct Measure {
    const char* name;
    const char* path;  // In a summary.
  };
  static constexpr std::array<Measure, 5> kMeasures = {{{"lag_seconds", "data_age_seconds"},
                                                        {"loss_ratio", "link.loss_ratio"},
                                                        {"longest_gap_seconds", "link.longest_gap_seconds"},
                                                        {"hole_bytes", "holes.bytes"},
                                                        {"bytes_per_second", "link.bytes_per_second"}}};
  struct Step {
    std::optional<int64_t> number;
    size_t rank = 0;
    std::array<std::optional<double>, kMeasures.size()> highest;
  };

  Duration step_;
  std::array<Step, kSteps> steps_;
};

}  // namespace pgdiode
