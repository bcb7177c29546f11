#include "past/history/config.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "base/text/quote.h"
#include "ops/node/node_settings.h"

namespace pgdiode::history {
namespace {

constexpr int kLeastDays = 5;  // A day is drafted, and closed two days before the plant may lose it.
constexpr double kMostDays = 36500;
constexpr size_t kLongestName = 63;

bool IsDirectoryName(std::string_view name) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; };
  return !name.empty() && name.size() <= kLongestName && name[0] != '_' && std::ranges::all_of(name, plain);
}

Result<> Take(Series& series, const std::string& key, const std::string& text) {
  if (key == "table") {
    series.table = text;
  } else if (key == "time") {
    series.time = boost::trim_copy(text);
  } else if (key == "keys") {
    boost::split(series.keys, text, boost::is_any_of(","));
    for (std::string& column : series.keys) boost::trim(column);
    std::erase(series.keys, "");
  } else if (key == "time_unit") {
    const std::map<std::string, Micros> units{{"s", 1'000'000}, {"ms", 1000}, {"us", 1}};
    const auto unit = units.find(boost::to_lower_copy(text));
    if (unit == units.end()) return Fail(R"(must be "s", "ms" or "us")");
    series.time_unit = unit->second;
  } else if (key == "plant_keeps_days") {
    double days = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), days);
    if (error != std::errc() || end != text.data() + text.size() ||
        !(days >= kLeastDays && days <= kMostDays))
      return Fail(fmt::format("must be a number from {} to {}, not {}", kLeastDays, kMostDays, Quoted(text)));
    series.plant_keeps = std::llround(days * static_cast<double>(series.day));
  } else {
    return Fail("is not a key", "a table takes table, time, keys, time_unit and plant_keeps_days");
  }
  return {};
}

Result<std::vector<Series>> ReadSeries(const ConfigValues& mirror) {
  const Micros day = std::llround(mirror.Number("history.day_seconds")) * 1'000'000;
  std::map<std::string, Series> named;
  for (const auto& [path, text] : mirror.Table("history.tables")) {
    const size_t dot = path.rfind('.');
    const std::string name = path.substr(0, dot);
    if (dot == std::string::npos || !IsDirectoryName(name)) {
      return Fail(fmt::format("history.tables cannot have {}", Quoted(path)),
                  R"(write it like history.tables.readings.time = "ts". The name may have letters, digits, )"
                  "hyphens and underscores, and its key `table` names any other table");
    }
    Series& series = named.try_emplace(name, Series{.name = name, .table = name, .day = day}).first->second;
    if (const Result<> taken = Take(series, path.substr(dot + 1), text); !taken)
      return Fail(fmt::format("history.tables.{} {}", path, taken.error().message), taken.error().hint);
  }
  for (const auto& [name, series] : named) {
    if (series.time.empty() || series.plant_keeps == 0)
      return Fail(fmt::format("history.tables.{} needs time and plant_keeps_days", name));
  }
  for (const std::string& table : mirror.Words("history.small_tables")) {
    std::string name = boost::replace_all_copy(boost::erase_all_copy(table, "\""), ".", "-");
    if (!IsDirectoryName(name) ||
        !named.emplace(name, Series{.name = name, .table = table, .day = day}).second)
      return Fail(fmt::format("history.small_tables cannot have {}", Quoted(table)),
                  "name each table once, in letters, digits and underscores");
  }
  std::vector<Series> all;
  all.reserve(named.size());
  for (auto& entry : named) all.push_back(std::move(entry.second));
  return all;
}

std::string ListOf(const std::vector<std::string>& words) {
  std::string list;
  for (const std::string& word : words)
    list += (list.empty() ? "\"" : ",\"") + boost::replace_all_copy(word, "\"", "\"\"") + '"';
  return list;
}

}  // namespace

std::string Series::Pattern() const {
  if (table.find('*') == std::string::npos) return "";
  std::string pattern = table.find('.') == std::string::npos ? "public." + table : table;
  for (const std::string special : {"\\", "%", "_"}) boost::replace_all(pattern, special, "\\" + special);
  return boost::replace_all_copy(pattern, "*", "%");
}

std::map<std::string, std::string> Config::StandbySettings() const {
  std::vector<std::string> tables;
  for (const Series& each : series) {
    if (each.small()) continue;
    tables.insert(tables.end(), {each.name, each.table, each.Pattern(), std::to_string(each.time_unit),
                                 std::to_string(each.plant_keeps)});
  }
  return {{"pgdiode.history_directory", absolute(directory / kRecords).lexically_normal()},
          {"pgdiode.history_database", ListOf({database})},
          {"pgdiode.history_tables", ListOf(tables)},
          {"pgdiode.history_open", ListOf(opened)}};
}

Result<std::optional<Config>> ReadConfig(const ConfigValues& mirror, const Path& data_dir) {
  std::vector<Series> series = TRY(ReadSeries(mirror));
  if (series.empty()) return std::nullopt;
  if (!mirror.Has("past.keep_days"))
    return Fail("history.tables needs past.keep_days", "history is made from the mirror's vault");
  if (mirror.Text("history.database").empty()) return Fail("history.tables needs history.database");
  return Config{
      mirror.Text("history.directory").empty() ? data_dir / "history" : mirror.File("history.directory"),
      data_dir / "history.heads",
      mirror.Text("history.database"),
      std::move(series),
      mirror.Flag("history.basic_encodings"),
      mirror.Words("history.open")};
}

Result<std::optional<Config>> LoadConfig(const Path& file) {
  TomlFile toml = TRY(TomlFile::Load(file));
  const ConfigValues common = ConfigValues::Read(toml, CommonSettingList());
  const ConfigValues mirror = ConfigValues::Read(toml, MirrorSettingList());
  TRY(toml.Finish());
  auto config = ReadConfig(mirror, common.File("data_dir"));
  if (!config) config.error().message.insert(0, file.string() + ": ");
  return config;
}

}  // namespace pgdiode::history
