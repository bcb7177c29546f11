// Finds the days whose rows may have changed since the last step, by reading only the pages that have.
#pragma once

#include "past/history/deletions.h"
#include "past/history/plant_table.h"

namespace pgdiode::history {

// The content of a PageDays file.
struct PageMap {
  PageDays head{};
  std::vector<PageDays::Zone> zones;
  std::vector<uint32_t> watched;  // PlantTable::watched().

  // Nothing unless the bytes are sound.
  static std::optional<PageMap> Parse(std::string_view bytes);
  std::string Encode() const;
};

struct ChangedDays {
  // Their numbers since 1970. Nothing if any may have changed, since the WAL does not show this table's rows.
  std::optional<Days> days;
  std::optional<PageMap> map;          // For the next step.
  std::optional<Deletions> deletions;  // Nothing without the WAL since the last step.
  // See last_look.h. If this is set, nothing else is.
  std::optional<Lsn> look_first;
};

// For finding a last look.
struct Looks {
  int64_t droppable_until = 0;  // The plant may drop the days before this one.
  Lsn last = 0;                 // The last that this step has had.
};

// `earlier` is the last step's map. Without one, or across a gap or a fork, it reads every page.
Result<ChangedDays> FindChangedDays(PlantTable& table, const List& list,
                                    const std::optional<PageMap>& earlier, const WalOfMoment& wal,
                                    const Moment& moment, const std::optional<Looks>& looks,
                                    const std::stop_token& stop);

// For a moment that no server can show. False only if its WAL proves that the table is as at the last step.
bool MayHaveChanged(const std::optional<PageMap>& earlier, const WalOfMoment& wal,
                    const std::stop_token& stop);

}  // namespace pgdiode::history
