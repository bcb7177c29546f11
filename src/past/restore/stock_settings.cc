#include "past/restore/stock_settings.h"

#include <fmt/ranges.h>

#include "pagestore/control_file.h"
#include "standby/access/settings_choice.h"
#include "standby/process/conf_files.h"
#include "standby/process/room.h"

namespace pgdiode {
namespace {

constexpr int64_t kOriginsInRecovery = 1024;  // The WAL does not tell how many the plant once allowed.

bool IsWritable(const std::string& name) {
  return name.find('.') == std::string::npos || IsWritableCustomName(name);
}

}  // namespace

Result<SettingValues> RequiredSettings(const Path& pgdata, const WalLayout& layout,
                                       const Inventory& inventory, const RecoverySurvey* to_replay) {
  std::map<std::string, int64_t> limits = inventory.limits;
  const auto raise = [&](const std::string& name, int64_t least) {
    limits[name] = std::max(limits[name], least);
  };
  bool keeps_commit_times = TRY(ReadControlFile(pgdata)).keeps_commit_times;
  size_t prepared = TRY(RealDisk().List(pgdata / "pg_twophase")).size();
  if (to_replay != nullptr) {
    keeps_commit_times = to_replay->keeps_commit_times().value_or(keeps_commit_times);
    // Without hot_standby, replay depends on no other limit.
    prepared += to_replay->most_prepared();
    raise(OriginsLimit(inventory.version / 10000), kOriginsInRecovery);
  }
  raise("max_prepared_transactions", static_cast<int64_t>(prepared));

  const uint64_t segment_mb = std::max<uint64_t>(16, layout.segment_bytes >> 20);
  SettingValues settings = {
      {"shared_preload_libraries", fmt::to_string(fmt::join(inventory.LibrariesToPreload(), ","))},
      {"track_commit_timestamp", keeps_commit_times ? "on" : "off"},
      {"min_wal_size", fmt::format("{}MB", 5 * segment_mb)},  // Both as initdb sets them.
      {"max_wal_size", fmt::format("{}MB", 64 * segment_mb)}};
  for (const auto& [name, value] : limits) settings[name] = std::to_string(value);
  return settings;
}

SettingValues CrossedSettings(const Inventory& inventory) {
  SettingValues settings = inventory.settings;
  settings.insert(inventory.restricted_settings.begin(), inventory.restricted_settings.end());
  const std::set<std::string>& changed = inventory.changed_settings;  // Empty if the sender had no room.
  std::erase_if(settings, [&](const auto& setting) {
    return !IsWritable(setting.first) || (!changed.empty() && !changed.contains(setting.first));
  });
  return settings;
}

std::vector<std::string> LackingSettings(const Inventory& inventory) {
  std::vector<std::string> lacking;
  if (!inventory.settings_trouble.empty())
    lacking.push_back("the result may lack some of the plant's settings: " + inventory.settings_trouble);
  for (const auto& [name, value] : inventory.settings) {
    if (!IsWritable(name))
      lacking.push_back(fmt::format("postgresql.conf cannot hold {} = {}, so give that on the command line",
                                    name, QuoteForConf(value)));
  }
  return lacking;
}

// PostgreSQL fails if its WAL ends before the target.
Result<> RecoveryTarget::Write(const Path& pgdata) const {
  TRY(RealDisk().ReplaceFile(pgdata / "recovery.signal", ""));
  return RealDisk().ReplaceFile(
      pgdata / "postgresql.auto.conf",
      fmt::format("restore_command = 'false'\nhot_standby = off\nrecovery_target_lsn = '{}'\n"
                  "recovery_target_timeline = '{}'\nrecovery_target_action = promote\n",
                  FormatLsn(last_record), timeline == first_timeline ? "current" : std::to_string(timeline)));
}

std::string FormatSettings(const SettingValues& settings) {
  std::string lines;
  for (const auto& [name, value] : settings) lines += fmt::format("{} = {}\n", name, QuoteForConf(value));
  return lines;
}

}  // namespace pgdiode
