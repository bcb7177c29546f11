#include "primary/failover/contenders.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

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

// An ordinary failover in the midst of a contest: `old` has gone, and its own standby is new to take writes.
bool Succeeds(const Contender& heir, const Contender& old) {
  const std::vector<TimelineSpan>& spans = heir.history->spans;
  if (old.answers || heir.remembered || spans.size() < 2) return false;
  const TimelineSpan& parent = spans[spans.size() - 2];
  return old.history->SameBranch({heir.history->system_id, {{parent.timeline, parent.begin}}});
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
  const std::vector<Contender> all = contenders;
  std::erase_if(contenders, [&](const Contender& old) {
    return std::ranges::any_of(all, [&](const Contender& heir) {
      if (!old.IsOlderThan(heir)) return false;
      const bool left_behind = !old.remembered && !old.Has(shipped);
      return Succeeds(heir, old) || (heir.Has(shipped) && (left_behind || HandedOver(old, heir)));
    });
  });
  return contenders;
}

uint32_t ContestId(const std::vector<Contender>& contenders, const ServerLife& chosen) {
  if (contenders.size() < 2) return 0;
  std::set<std::string> names;
  for (const auto& [server, history] : std::vector<Rival>(contenders.begin(), contenders.end())) {
    if (server == chosen) continue;
    names.insert(history ? fmt::format("{} {} {}", history->system_id, history->spans.back().timeline,
                                       history->spans.back().begin)
                         : fmt::format("{} {}", server.address, server.began));
  }
  return std::max(Crc32c(AsBytes(fmt::format("{}", names))), 1U);
}

}  // namespace pgdiode
