#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <tuple>

#include "base/result.h"

namespace pgdiode {

// Settings that change what a query means, such as where a day begins or which words match.
inline constexpr std::array<std::string_view, 8> kAnswerSettings = {
    "DateStyle",   "IntervalStyle", "TimeZone", "default_text_search_config",
    "lc_monetary", "lc_numeric",    "lc_time",  "timezone_abbreviations"};

// What a standby must know of the plant's server to give right answers.
struct Inventory {
  // A database's default locale, or one that a column, index, type or the like names.
  struct Collation {
    std::string provider;  // "libc", "icu" or "builtin".
    std::string locale;    // Such as "C", "en_US.UTF-8" or "de-DE".
    // As pg_collation_actual_version() gives it on the plant: for libc, glibc's version. Empty if there is
    // none, as for "C", or if PostgreSQL 14 cannot tell because the locale was installed after initdb.
    std::string version;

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
  std::string superuser;                  // The bootstrap superuser's name.
  std::map<std::string, int64_t> limits;  // max_connections and the others that a standby must match.
  std::string machine;                    // The processor that the server was built for, such as "x86_64".
  // What is fixed when the server is built, under the column names of pg_control_init():
  // max_data_alignment, database_block_size, float8_pass_by_value (0 or 1) and so on.
  std::map<std::string, int64_t> architecture;
  std::set<Collation> collations;  // Of all databases.
  std::set<Extension> extensions;  // Of all databases.
  // The value of shared_preload_libraries. Only members of pg_read_all_settings can read it.
  std::string preloaded_libraries;
  // Those of kAnswerSettings whose server-wide value the plant's role can see.
  std::map<std::string, std::string> settings;
  std::map<std::string, int64_t> tablespaces;  // OIDs by name, without pg_default and pg_global.
  // What the plant's role could not look into: "shared_preload_libraries", or "database NAME".
  std::set<std::string> unseen;

  bool operator==(const Inventory&) const = default;
};

// Compact JSON. Equal inventories give equal text.
std::string EncodeInventory(const Inventory& inventory);
// Ignores keys that it does not know, since the two sides are upgraded months apart.
Result<Inventory> ParseInventory(std::string_view text);

}  // namespace pgdiode
