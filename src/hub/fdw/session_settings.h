// Gives a session one set of settings, on the hub and on the mirrors.
//
// A setting that the session or the operator has chosen is passed on to the mirrors. Of any other, a mirror
// keeps the plant's value, and the hub must have the same if the query uses it.
#pragma once

#include <string_view>

#include "hub/fdw/followed_settings.h"
#include "hub/fdw/server.h"

extern "C" {
#include <utils/guc_tables.h>
}

namespace pgdiode::hub {

// A bit for each of kFollowedSettings.
using SettingSet = uint32;
constexpr SettingSet kAllSettings = (1U << kFollowedSettings.size()) - 1;

consteval SettingSet SettingsNamed(std::initializer_list<std::string_view> names) {
  SettingSet set = 0;
  for (const std::string_view name : names) {
    size_t place = 0;
    while (kFollowedSettings.at(place) != name) ++place;
    set |= 1U << place;
  }
  return set;
}

constexpr SettingSet kDateStyle = SettingsNamed({"DateStyle"});
constexpr SettingSet kSearchPath = SettingsNamed({"search_path"});

std::span<config_generic*> EverySetting();

// At the login, by SET, or by the person's settings in the configuration, which are for one database. Those
// that role_settings.sql takes from the plants are for all.
inline bool IsReaders(GucSource source) { return source >= PGC_S_DATABASE_USER; }

// `names` has commas between them.
SettingSet SettingsIn(const char* names);
// The first one's name. `set` must not be empty.
const char* FirstSetting(SettingSet set);

// Watches whether a session that sets DateStyle names an order of day and month.
void InstallDateOrderWatch();

// Those of `among` that the session has set itself. DateStyle counts only with an order.
SettingSet ChosenBySession(SettingSet among);

// Two values of a setting mean the same if this gives the same for both.
const char* PlainSpelling(const char* name, const char* value);

// The statement that comes before a scan on a mirror. Its effect ends with the mirror's transaction.
struct MirrorSettings {
  // For the session as it is now, and a scan by a query in which the hub goes by `used`.
  // `objections` has expressions, with commas between them. Any text that one gives is a reason not to
  // answer.
  static MirrorSettings For(SettingSet used, const char* objections, bool history);
  // Given the statement's result, why the hub would not answer as the plant does. Null if it would.
  const char* Difference(const PGresult* result) const;

  // With objections, $1 is their query. It is not run if the mirror's pgdiode.changes is still $2.
  const char* sql = nullptr;
  const char* objections_sql = nullptr;
  // Set if they depend on nothing but the plant's catalogs and configuration.
  uint64 objections_digest = 0;
  SettingSet compared = 0;
};

}  // namespace pgdiode::hub
