// Finds the closed days whose rows the plant may have changed since the keeper's last step. It reads only the
// pages that have changed, and all sessions share what one has found there.
#pragma once

#include "pgext/history/tables.h"
#include "pgext/shared/page_days.h"

namespace pgdiode::kept {

// Days, by their numbers since 1970. When it has no room, it takes in the days between two runs too.
class DaySet {
 public:
  struct Run {
    int64 first;
    int64 last;
  };

  void Add(Run run);
  void Add(const DaySet& other) {
    for (const Run run : other.runs()) Add(run);
  }
  bool Has(int64 day) const {
    return std::ranges::any_of(runs(), [&](Run run) { return run.first <= day && day <= run.last; });
  }
  std::span<const Run> runs() const { return std::span(runs_).first(count_); }  // In order.

 private:
  std::array<Run, 16> runs_;
  size_t count_;
};

struct ChangedDays {
  DaySet gained;   // They have a row, or a version of a row, that is new.
  DaySet deleted;  // A DELETE may have taken a row.
  DaySet updated;  // An UPDATE may have. A day whose file has gone is in both.

  bool MayHaveLost(int64 day) const { return deleted.Has(day) || updated.Has(day); }
};

// For the postmaster of a server that keeps history.
void ShareChangedDays();

// Null if there is none that fits the table's index and this mirror's history.
const PageDays* ReadPageDays(const Table& table);

// It covers every snapshot that has been taken. Without `map`, each day that has rows counts as changed.
ChangedDays FindChangedDays(const Table& table, const PageDays* map);

}  // namespace pgdiode::kept
