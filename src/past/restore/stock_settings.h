// The settings of a data directory that stock PostgreSQL recovers and then runs, for `restore --out` and
// `restore --for-plant`. The plant's configuration files never cross the link.
#pragma once

#include "base/disk.h"
#include "past/restore/recovery_survey.h"
#include "pgformat/inventory.h"

namespace pgdiode {

// Without these, the server in `pgdata` would not start, or would erase data as it started. `to_replay` has
// read the WAL that the server has yet to replay, and is null once recovery is over.
Result<SettingValues> RequiredSettings(const Path& pgdata, const WalLayout& layout,
                                       const Inventory& inventory, const RecoverySurvey* to_replay);

// All that crossed the link, do not have their default, and can be written in postgresql.conf.
SettingValues CrossedSettings(const Inventory& inventory);
// For the operator: which of the plant's settings CrossedSettings() lacks, and why.
std::vector<std::string> LackingSettings(const Inventory& inventory);

// Where an archive recovery ends.
struct RecoveryTarget {
  Lsn last_record = 0;  // Where it starts.
  Timeline first_timeline = 0;
  Timeline timeline = 0;

  // Writes recovery.signal and postgresql.auto.conf.
  Result<> Write(const Path& pgdata) const;
};

// The lines of a configuration file.
std::string FormatSettings(const SettingValues& settings);

}  // namespace pgdiode
