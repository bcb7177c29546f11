// The plant's settings cross in frames of WAL, as the sender knows them when it cuts each frame. It looks at
// them once a second, and not at all while it is down. Nothing tells where between two looks they changed.
#pragma once

#include "past/vault/coverage.h"

namespace pgdiode::vault {

struct SettingsGap {
  std::vector<std::string> changed;  // Their names. None if the sender has yet to give its next look.
  WallTime until;                    // By the primary's clock, the sender had found their new values by then.

  std::string Text() const;
};

struct SettingsOfMoment {
  Lsn at = 0;  // They are in the context of the byte before.
  std::optional<SettingsGap> gap;
};

// For the moment `time`, which lies in the WAL before `reach`.
Result<SettingsOfMoment> FindSettings(const Cover& cover, Lsn reach, WallTime time);
// Whether the sender's next look after `time` is not in the vault. For the vault's last cover.
bool AwaitsLook(const Cover& cover, WallTime time);
RestoreRefusal RefuseUnknownSettings(WallTime time, Lsn stop, const SettingsGap& gap);

}  // namespace pgdiode::vault
