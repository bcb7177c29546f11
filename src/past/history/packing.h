#pragma once

#include "past/history/plant_table.h"
#include "past/history/shelf.h"

namespace pgdiode::history {

// The series' table in a session of the moment `time`. Nothing if the plant had none.
Result<std::optional<PlantTable>> FindTable(Connection& session, const Series& series, const List& list,
                                            const Moment& moment);

using OnPackingProgress = std::function<void(uint64_t rows, uint64_t all_rows)>;

struct Occasion {
  enum class Kind {
    kMidnight,
    kBreak,  // The changes are taken in, and no day is closed.
    kLook,   // Only the days that the plant may drop are, and no step is recorded. See last_look.h.
  };

  Kind kind = Kind::kMidnight;
  std::optional<Lsn> last_look;  // 0 before the step's first. Nothing if it may ask for no more.
};
struct Packed {
  uint64_t rows = 0;              // That it has read.
  std::optional<Lsn> look_first;  // It has done nothing, since a look at this position is due.
};

// Does all that is due for a series at `moment`, whose server `session` is on, and records the step. If it is
// interrupted, the slices that it has finished stay.
Result<Packed> PackStep(Connection& session, const Series& series, Shelf& shelf, const Moment& moment,
                        const WalOfMoment& wal, const Occasion& occasion, const OnPackingProgress& progress,
                        const std::stop_token& stop);

// Records a step for the last moment before a gap or a fork, which cannot be read. It disputes the days since
// the last step, unless that moment's WAL shows no change to the table.
Result<> PassOver(const Series& series, Shelf& shelf, const Visit& visit,
                  const std::optional<WalOfMoment>& wal, const Error& why, const std::stop_token& stop);

}  // namespace pgdiode::history
