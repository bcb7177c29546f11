// A mirror's [history] table. See docs/history.md.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/text/settings.h"
#include "pgext/shared/history_index.h"

namespace pgdiode::history {

// Since 1970. A plant's rows can bear times that no WallTime holds.
using Micros = int64_t;
inline Micros ToMicros(WallTime time) { return time.time_since_epoch() / 1us; }
inline WallTime ToTime(Micros time) { return WallTime(time * 1us); }

inline constexpr Micros kDay = 86'400'000'000;
inline constexpr Micros kYear2100 = HistoryIndex::kYear2100;

// One table, or one pattern of tables, and how its rows are cut into days.
struct Series {
  std::string name;   // Of its directory.
  std::string table;  // As in SQL, or with a `*`.
  std::string time;   // Empty for a small table, which is kept whole with each day.
  std::vector<std::string> keys;
  Micros time_unit = 1000;  // Of a time that is a whole number.
  Micros plant_keeps = 0;
  Micros day = kDay;

  bool small() const { return time.empty(); }
  // For ILIKE with a schema and a table's name. Empty if it names one table.
  std::string Pattern() const;
};

struct Config {
  Path directory;
  Path heads;  // The file in the mirror's data_dir that remembers how far each list has come.
  std::string database;
  std::vector<Series> series;
  bool basic_encodings = false;
  std::vector<std::string> opened;  // Tables, views and functions whose history SQL may read all the same.

  // For the mirror's PostgreSQL, as pgext/history/tables.cc reads them.
  std::map<std::string, std::string> StandbySettings() const;
};

inline constexpr const char* kRecords = "_records";

// What a mirror's settings say. Nothing if it keeps no history.
Result<std::optional<Config>> ReadConfig(const ConfigValues& mirror, const Path& data_dir);
Result<std::optional<Config>> LoadConfig(const Path& file);

}  // namespace pgdiode::history
