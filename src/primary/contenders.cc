#include "primary/contenders.h"

#include <algorithm>

namespace pgdiode {
namespace {

// A system identifier begins with the time of initdb.
std::pair<uint64_t, Timeline> Age(const ServerHistory& history) {
  return {history.system_id, history.spans.back().timeline};
}

// Whether `old` ended where `heir` took over, and has merely booted since.
bool HandedOver(const Contender& old, const Contender& heir) {
  const std::vector<TimelineSpan>& spans = heir.history->spans;
  const TimelineSpan& last = old.history->spans.back();
  const auto span = std::ranges::find(spans, last.timeline, &TimelineSpan::timeline);
  return old.history->system_id == heir.history->system_id && span != spans.end() &&
         span->begin == last.begin && old.stopped_at(span->end);
}

void DropIf(std::vector<Contender>& contenders, const auto& deposed_by) {
  const std::vector<Contender> all = contenders;
  std::erase_if(contenders, [&](const Contender& one) {
    return std::ranges::any_of(
        all, [&](const Contender& other) { return other.server != one.server && deposed_by(one, other); });
  });
}

}  // namespace

bool Shipped::IsNewerThan(const ServerHistory& history) const {
  return Age(history) < std::pair(system_id, timeline);
}

bool Shipped::LiesOn(const ServerHistory& history) const {
  return history.system_id == system_id && LeftTimeline(history.spans, timeline, lsn) == lsn;
}

bool Contender::Has(const Shipped& shipped) const {
  return shipped.lsn == 0 || (history && flushed >= shipped.lsn && shipped.LiesOn(*history));
}

bool Contender::IsOlderThan(const Contender& other) const {
  return history && other.history && Age(*history) < Age(*other.history);
}

std::vector<Contender> DropDeposed(std::vector<Contender> contenders, const Shipped& shipped) {
  DropIf(contenders, [&](const Contender& old, const Contender& heir) {
    return old.IsOlderThan(heir) && heir.Has(shipped) && (!old.Has(shipped) || HandedOver(old, heir));
  });
  if (contenders.size() < 2) return contenders;
  std::map<uint64_t, bool> commits;
  for (const Contender& each : contenders) commits[each.server.began] = each.may_commit();
  // A synchronous standby has all that was shipped, so one that lacks some has not taken its primary's place.
  DropIf(contenders, [&](const Contender& old, const Contender& heir) {
    return !commits[old.server.began] && heir.Has(shipped) &&
           (commits[heir.server.began] || old.IsOlderThan(heir));
  });
  return contenders;
}

}  // namespace pgdiode
