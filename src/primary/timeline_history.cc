#include "primary/timeline_history.h"

#include <algorithm>
#include <sstream>

#include "primary/connection.h"

namespace pgdiode {

// Each line names an ancestor, the position at which it was left, and a reason.
Result<std::vector<TimelineSpan>> ParseTimelineHistory(Timeline timeline, std::string_view content) {
  std::vector<TimelineSpan> history;
  std::istringstream lines{std::string(content)};
  Timeline previous = 0;
  for (std::string line; std::getline(lines, line);) {
    std::string ancestor_text;
    std::string end_text;
    std::istringstream(line) >> ancestor_text >> end_text;
    if (ancestor_text.empty() || ancestor_text[0] == '#') continue;
    const int64_t ancestor = ParseInteger(ancestor_text).value_or(0);
    const Result<Lsn> end = ParseLsn(end_text);
    if (!end || ancestor <= previous || ancestor >= timeline) {
      return Fail(
          fmt::format("the history of timeline {} has a malformed line: \"{:.100}\"", timeline, line));
    }
    previous = static_cast<Timeline>(ancestor);
    history.push_back({.timeline = previous, .end = *end});
  }
  history.push_back({.timeline = timeline});

  // A recovery can end before the timeline that it was following begins. The later switch then overrules.
  for (size_t i = history.size() - 1; i > 0; --i) {
    history[i - 1].end = std::min(history[i - 1].end, history[i].end);
    history[i].begin = history[i - 1].end;
  }
  return history;
}

TimelineSpan SpanHolding(const std::vector<TimelineSpan>& history, Lsn lsn) {
  CHECK(!history.empty());
  for (const TimelineSpan& span : history) {
    if (lsn < span.end) return span;
  }
  return history.back();
}

Lsn LeftTimeline(const std::vector<TimelineSpan>& history, Timeline timeline, Lsn lsn) {
  const auto span = std::ranges::find(history, timeline, &TimelineSpan::timeline);
  return span == history.end() || span->begin >= lsn ? lsn - 1 : std::min(span->end, lsn);
}

}  // namespace pgdiode
