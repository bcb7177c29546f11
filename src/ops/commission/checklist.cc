#include "ops/commission/checklist.h"

#include <algorithm>
#include <array>

#include "base/text/printable.h"

namespace pgdiode {

size_t Checklist::Count(Finding::Level level) const {
  return std::ranges::count(all, level, &Finding::level);
}

std::string Checklist::Text() const {
  constexpr std::array kLevels = {"ok", "unknown", "WARNING", "FAILED"};
  std::string text;
  for (const Finding& finding : all) {
    text +=
        fmt::format("{:8} {:11} {}\n", kLevels.at(finding.level), finding.topic, Printable(finding.message));
    if (!finding.hint.empty()) text += fmt::format("{:20} HINT: {}\n", "", Printable(finding.hint));
  }
  return text;
}

}  // namespace pgdiode
