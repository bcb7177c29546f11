#pragma once

#include "past/history/plant_table.h"
#include "past/history/shelf.h"

namespace pgdiode::history {

// The series' table in a session of the moment `time`. Nothing if the plant had none.
Result<std::optional<PlantTable>> FindTable(Connection& session, const Series& series, const List& list,
                                            const Moment& moment);

using OnPackingProgress = std::function<void(uint64_t rows, uint64_t all_rows)>;

// Does all that is due for a series at `moment`, whose server `session` is on, and records the step. If it is
// interrupted, the slices that it has finished stay. Returns the number of rows that it read.
Result<uint64_t> PackStep(Connection& session, const Series& series, Shelf& shelf, const Moment& moment,
                          const WalOfMoment& wal, bool breaks_off, const OnPackingProgress& progress,
                          const std::stop_token& stop);

// Records a step for the last moment before a gap or a fork, which cannot be read. It disputes the days since
// the last step, unless that moment's WAL shows no change to the table.
Result<> PassOver(const Series& series, Shelf& shelf, const Visit& visit,
                  const std::optional<WalOfMoment>& wal, const Error& why, const std::stop_token& stop);

}  // namespace pgdiode::history
