#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/result.h"

namespace pgdiode {

// With a page of WAL, this much fits in the smallest frame that a link can have, even if it does not
// compress.
inline constexpr size_t kMaxInventoryBytes = 32'000;

using SettingValues = std::map<std::string, std::string>;  // By name. Values are bytes, in any encoding.

// What a standby must know of the plant's server to give right answers.
struct Inventory {
  // A database's default locale, or one that a column, index, type or the like names.
  struct Collation {
    std::string provider;  // "libc", "icu" or "builtin".
    std::string locale;    // Such as "C", "en_US.UTF-8" or "de-DE".
    // As pg_collation_actual_version() gives it on the plant: for libc, glibc's version. Empty if there is
    // none, as for "C", or if PostgreSQL 14 cannot tell because the locale was installed after initdb.
    std::string version;

    std::string Key() const { return provider + ' ' + locale + ' ' + version; }
    bool operator==(const Collation&) const = default;
    bool operator<(const Collation& other) const {
      return std::tie(provider, locale, version) < std::tie(other.provider, other.locale, other.version);
    }
  };
  struct Extension {
    std::string name;
    std::string version;

    bool operator==(const Extension&) const = default;
    bool operator<(const Extension& other) const {
      return std::tie(name, version) < std::tie(other.name, other.version);
    }
  };

  int version = 0;                        // As server_version_num.
  std::string sender_version;             // pgdiode's. Empty from 0.4.0.
  std::string superuser;                  // The oldest that may log in, if any may.
  std::map<std::string, int64_t> limits;  // max_connections and the others that a standby must match.
  std::string machine;                    // The processor that the server was built for, such as "x86_64".
  // What is fixed when the server is built, under the column names of pg_control_init():
  // max_data_alignment, database_block_size, float8_pass_by_value (0 or 1) and so on.
  std::map<std::string, int64_t> architecture;
  std::set<Collation> collations;  // Of all databases.
  // By Collation::Key(), the OIDs of the only databases that may use it. Any may use one that is not here.
  std::map<std::string, std::set<int64_t>> collation_users;
  // One collation for each version that the plant's C library and ICU can give, in use or not.
  std::set<Collation> collators;
  std::map<std::string, std::string>
      collation_digests;           // See primary/inventory/collation_digests.h. None from 0.5.0.
  std::set<Extension> extensions;  // Of all databases.
  // Their default_version, by name. It tells the version of their library. None from 0.5.0.
  std::map<std::string, std::string> extension_packages;
  bool all_packages = false;  // Those are of every extension that the plant could create. Not from 0.5.1.
  std::map<std::string, std::string>
      format_digests;  // See primary/inventory/format_digests.h. None from 0.5.1.
  // Preloaded libraries whose extension may be installed in a database that is unseen.
  std::set<std::string> possible_extensions;
  // The server-wide shared_, session_ and local_preload_libraries, as one list.
  std::string preloaded_libraries;
  // The server-wide values in effect of the settings that belong to a session and that any role may read.
  SettingValues settings;
  // The same of those that only privileged roles may read, if they belong to one of LibrariesToPreload().
  SettingValues restricted_settings;
  std::set<std::string> changed_settings;  // Those of both kinds that may not have their default.
  // Their last change lies between these times of the primary's clock, in microseconds since 1970. Until
  // it has seen a change, a sender gives 0 and the time of its first look, or zeros before 0.6.1.
  int64_t settings_changed_after = 0;
  int64_t settings_changed_by = 0;
  // If the sender cannot give them all, why and the cure.
  std::string settings_trouble;
  std::string settings_cure;
  // By name, the rules of the time zones that the server, its databases and its roles are set to.
  std::map<std::string, std::string> zones;
  // Packed digests of all time zones, and of all dictionaries' files. The latter is empty if they are unseen.
  std::string zone_digests;
  std::string dictionary_digests;
  size_t zone_grids = 1;                // How many of kGridsForDigests the digests of zones cover.
  std::set<std::string> rule_zones;     // The zones whose name could be read as a rule, such as EST5EDT.
  std::set<std::string> unusual_zones;  // Those that are not among UsualZones(). None from 0.5.0.
  // By the name of each set of abbreviations, how it differs from "Default", which is in full.
  std::map<std::string, std::string> abbreviations;
  // OIDs by name, of the first few besides pg_default and pg_global.
  std::map<std::string, int64_t> tablespaces;
  // What the plant's role could not look into: "shared_preload_libraries", or "database NAME" for the first
  // few.
  std::set<std::string> unseen;
  size_t unnamed_unseen = 0;  // How many more databases there are like those.
  // Some of them only await their turn, as after the sender's start. So more digests of collations may come.
  bool survey_unfinished = false;

  bool Preloads(const std::string& library) const;
  // The preloaded libraries that belong to an extension, whose data or WAL may need them, in the plant's
  // order.
  std::vector<std::string> LibrariesToPreload() const;

  bool operator==(const Inventory&) const = default;
};

// Why no mirror can open with this inventory, if the sender could not put all settings in it.
std::optional<Error> SettingsTrouble(const Inventory& inventory);

// Compact JSON. Equal inventories give equal text.
std::string EncodeInventory(const Inventory& inventory);
// Ignores keys that it does not know, since the two sides are upgraded months apart.
Result<Inventory> ParseInventory(std::string_view text);

}  // namespace pgdiode
