// What becomes of a slice when the plant's rows for it have been read again, or an operator decides on it.
#pragma once

#include "past/history/row_files.h"
#include "past/history/schedule.h"

namespace pgdiode::history {

struct Circumstances {
  Moment moment;
  bool table_is_absent = false;
  // Whether the plant still has rows of the day before. It is asked only if rows have vanished.
  std::function<Result<bool>()> has_older_rows;
};

// `before` is the slice as listed, or has only its times. `read` has no rows if the plant has none.
// No row's keys and time leave the slice's files.
Result<Slice> Revise(const Slice& before, const Reading& reading, const RowFile& read,
                     const Circumstances& circumstances, const RowFiles& files, const std::stop_token& stop);

// Ends the dispute, and keeps or leaves out the vanished and the late rows.
Slice Settle(Slice slice, bool keep);

}  // namespace pgdiode::history
