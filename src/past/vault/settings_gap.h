// The plant's settings cross in frames of WAL, as the sender knows them when it cuts each frame. So if they
// have changed while no sender was shipping, nothing tells at which point in that WAL they did.
#pragma once

#include "past/vault/period_wal.h"

namespace pgdiode::vault {

struct SettingsGap {
  std::vector<std::string> changed;  // Their names.
  WallTime until;                    // When the sender first gave their new values.

  std::string Text() const;
};

// The gap in which `time` lies, if any. Only runs that begin before `stop` count.
Result<std::optional<SettingsGap>> FindSettingsGap(PeriodWal& wal, Lsn stop, WallTime time);
RestoreRefusal RefuseUnknownSettings(WallTime time, Lsn stop, const SettingsGap& gap);

}  // namespace pgdiode::vault
