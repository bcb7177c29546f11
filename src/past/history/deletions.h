// A retention deletes rows, and an UPDATE of their times or keys takes them from their day too. Files cannot
// tell the two apart, so this counts the DELETEs in the WAL.
#pragma once

#include "past/history/changed_pages.h"
#include "past/history/schedule.h"

namespace pgdiode::history {

// Since the last step.
class Deletions {
 public:
  // `zones` are the last step's, and `files` the table's today, with those that a rewrite has replaced.
  // `pages` must continue that step.
  Deletions(const ChangedPages& pages, std::span<const PageDays::Zone> zones,
            const std::set<ChangedPages::File>& files);

  // That day may have had rows outside its zones.
  void AllowAnywhere(int64_t day) { of_updated_days_[day] = all_; }
  // Sets what each of a step's readings says of them.
  void Explain(const List& list, std::span<Reading> readings) const;

 private:
  uint64_t all_ = 0;
  std::map<int64_t, uint64_t> of_updated_days_;  // At most so many.
  Days uncounted_;                               // They may have lost rows which the WAL does not count.
};

}  // namespace pgdiode::history
