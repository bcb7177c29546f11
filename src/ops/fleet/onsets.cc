#include "ops/fleet/onsets.h"

#include "base/clock.h"
#include "base/units.h"

namespace pgdiode {
namespace {

std::string KindOf(const Json& problem) {
  if (problem.contains("state")) return TextAt(problem, "state");
  std::string text = TextAt(problem, "text");
  std::erase_if(text, [](unsigned char letter) { return std::isxdigit(letter) != 0 || letter == '.'; });
  return text;
}

// It is first missed some time after its last answer.
std::string LastAnswerOf(const Json& name, const Json& summary) {
  for (const Json& node : At(summary, "nodes")) {
    if (At(node, "name") == name) return TextAt(node, "unreachable_since");
  }
  return "";
}

}  // namespace

void Onsets::Date(Json& summary) {
  const bool first_look = !known_;
  const std::map<std::string, Onset> before = std::move(known_).value_or(std::map<std::string, Onset>());
  known_.emplace();
  for (Json& problem : summary["problems"]) {
    const std::string kind = KindOf(problem);
    const Onset* oldest = nullptr;
    for (const Json& node : At(problem, "nodes")) {
      const std::string key = Dump(node) + kind;
      const auto found = before.find(key);
      Onset& onset = (*known_)[key] = found != before.end() ? found->second : Onset{"", first_look};
      if (onset.time.empty() && kind == "unreachable") onset.time = LastAnswerOf(node, summary);
      if (onset.time.empty()) onset.time = FormatTime(WallNow());
      if (oldest == nullptr || onset.time < oldest->time) oldest = &onset;
    }
    if (oldest != nullptr) problem["since"] = {{"time", oldest->time}, {"or_earlier", oldest->or_earlier}};
  }
}

}  // namespace pgdiode
