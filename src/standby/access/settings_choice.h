// Decides which of the plant's settings readers get here. No I/O.
#pragma once

#include "pgformat/inventory.h"

namespace pgdiode {

// What this machine's PostgreSQL says of a setting that it knows, in English.
struct SettingKind {
  std::string context;
  std::string category;
};

struct SettingsChoice {
  SettingValues values;            // Every name can be written in postgresql.conf.
  std::optional<Error> objection;  // Some setting that could change an answer is not among them.
};

// The one setting of the plant's that a standby must start with.
inline constexpr const char* kClusterName = "cluster_name";
std::string ClusterName(const Inventory& inventory);

inline constexpr const char* kCureOfRejection =
    "install that locale or time zone (on Debian: apt install locales-all tzdata), or the plant's release of "
    "PostgreSQL or the extension";

// The file's syntax has no quotes for a name. One mistake in it would void every reload.
bool IsWritableCustomName(std::string_view name);

// Whether it is about running a server, and so changes no answer.
bool IsServers(const std::string& name, const SettingKind& kind);

// Takes every setting, known to us or not, but those that are about running a server.
SettingsChoice ChooseSettings(const Inventory& inventory, const std::map<std::string, SettingKind>& known);

}  // namespace pgdiode
