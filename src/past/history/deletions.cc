#include "past/history/deletions.h"

namespace pgdiode::history {

Deletions::Deletions(const ChangedPages& pages, std::span<const PageDays::Zone> zones,
                     const std::set<ChangedPages::File>& files) {
  std::map<uint64_t, std::span<const ChangedPages::Range>> changes;
  uint64_t of_any_day = 0;  // An UPDATE or a rewrite may have put a row of any day there first.
  for (const ChangedPages::File& file : files) {
    const auto changed = pages.ranges.find(file);
    changes[file.second] =
        changed == pages.ranges.end() ? std::span<const ChangedPages::Range>() : changed->second;
    const bool is_new = !std::ranges::binary_search(zones, file.second, {}, &PageDays::Zone::file);
    for (const ChangedPages::Range& range : changes[file.second]) {
      all_ += range.deleted;
      of_any_day += is_new || (range.changes & ChangedPages::kUpdatedInto) != 0 ? range.deleted : 0;
    }
  }
  std::map<int64_t, uint64_t> deleted;
  Days updated;
  for (const PageDays::Zone& zone : zones) {
    const auto own = changes.find(zone.file);
    if (own == changes.end()) {
      uncounted_.insert(zone.day);  // It was dropped or truncated.
      continue;
    }
    const size_t end = std::min<size_t>(zone.last_page / PageDays::kRangePages + 1, own->second.size());
    for (size_t at = zone.first_page / PageDays::kRangePages; at < end; ++at) {
      const ChangedPages::Range& range = own->second[at];
      if ((range.changes & ChangedPages::kUpdatedFrom) != 0) updated.insert(zone.day);
      if ((range.changes & ChangedPages::kUpdatedInto) == 0) deleted[zone.day] += range.deleted;
    }
  }
  for (const int64_t day : updated) of_updated_days_[day] = deleted[day] + of_any_day;
}

void Deletions::Explain(const List& list, std::span<Reading> readings) const {
  uint64_t all_lost = 0;
  std::multimap<uint64_t, Reading*> updated;  // By how many rows each has lost.
  for (Reading& reading : readings) {
    const int64_t day = reading.from / list.day();
    const auto listed = list.slices().find(reading.from);
    if (listed == list.slices().end() || uncounted_.contains(day)) continue;
    const uint64_t lost = std::max(listed->second.RowsOnPlant(), reading.tally.rows) - reading.tally.rows;
    const auto counted = of_updated_days_.find(day);
    reading.most_deleted = counted == of_updated_days_.end() ? UINT64_MAX : counted->second;
    all_lost += lost;
    if (lost > 0 && counted != of_updated_days_.end()) updated.emplace(lost, &reading);
  }
  if (all_lost <= all_ || updated.empty()) return;
  // Days share pages, so one day's retention can cover for another's UPDATE. But then the whole table has
  // lost more rows than were deleted.
  for (const auto& [lost, reading] : updated)
    reading->has_moved_rows = lost <= std::max(all_lost - all_, updated.begin()->first);
}

}  // namespace pgdiode::history
