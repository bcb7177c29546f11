#include "ops/commission/checklist.h"

#include <algorithm>
#include <array>

namespace pgdiode {
namespace {

// Servers' messages and names can hold line breaks, or a terminal's escapes.
std::string OneLine(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, ' ');
  return text;
}

}  // namespace

size_t Checklist::Count(Finding::Level level) const {
  return std::ranges::count(all, level, &Finding::level);
}

std::string Checklist::Text() const {
  constexpr std::array kLevels = {"ok", "unknown", "WARNING", "FAILED"};
  std::string text;
  for (const Finding& finding : all) {
    text +=
        fmt::format("{:8} {:11} {}\n", kLevels.at(finding.level), finding.topic, OneLine(finding.message));
    if (!finding.hint.empty()) text += fmt::format("{:20} HINT: {}\n", "", OneLine(finding.hint));
  }
  return text;
}

}  // namespace pgdiode
