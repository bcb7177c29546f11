#include "ops/fleet/history.h"

#include <cmath>

#include "ops/fleet/summary.h"

namespace pgdiode {

void History::Note(const Json& summary, Instant now) {
  const int64_t number = now.time_since_epoch() / step_;
  Step& step = steps_[number % kSteps];
  if (step.number != number) step = {number, RankOf(summary)};
  step.rank = std::min(step.rank, RankOf(summary));
  for (size_t i = 0; i < kMeasures.size(); ++i)
    step.highest[i] = std::max(step.highest[i], NumberAt(summary, kMeasures[i].path));
}

Json History::ToJson(Instant now, bool all_measures) const {
  const int64_t last = now.time_since_epoch() / step_;
  std::string states;
  std::vector<Json> measures(all_measures ? kMeasures.size() : 1, Json::array());
  for (int64_t number = last + 1 - int64_t{kSteps}; number <= last; ++number) {
    const Step& step = steps_[(number + kSteps) % kSteps];
    const bool watched = step.number == number;
    states += watched ? static_cast<char>('0' + step.rank) : '-';
    for (size_t i = 0; i < measures.size(); ++i) {
      const auto& value = step.highest[i];
      const double unit = all_measures ? 1e4 : value < 10 ? 10 : 1;
      measures[i].push_back(watched && value ? Json(std::round(*value * unit) / unit) : Json());
    }
  }
  Json json = {{"states", states}};
  for (size_t i = 0; i < measures.size(); ++i) json[kMeasures[i].name] = std::move(measures[i]);
  return json;
}

}  // namespace pgdiode
