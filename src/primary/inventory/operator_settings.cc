#include "primary/inventory/operator_settings.h"

#include <fmt/ranges.h>

#include <boost/range/adaptor/map.hpp>
#include <climits>
#include <map>
#include <regex>
#include <vector>

namespace pgdiode {
namespace {

// Each unit's name and size. A number with no unit is of the one whose size is 1.
using Units = std::vector<std::pair<std::string, double>>;

struct Range {
  double least;
  double most;
  Units units;
};

std::map<std::string, Range> HarmlessSettings() {
  const Units kilobytes = {{"kB", 1}, {"MB", 1 << 10}, {"GB", 1 << 20}, {"TB", 1 << 30}};
  const Units pages = {{"kB", 0.125}, {"MB", 1 << 7}, {"GB", 1 << 17}, {"TB", 1 << 27}};
  const Units milliseconds = {{"ms", 1}, {"s", 1e3}, {"min", 60e3}, {"h", 3600e3}, {"d", 86'400e3}};
  const Units seconds = {{"s", 1}, {"min", 60}, {"h", 3600}};
  constexpr double kMostKeepaliveSeconds = 32'767;  // Linux's limit.
  return {
      {"effective_cache_size", {1, INT_MAX, pages}},
      {"effective_io_concurrency", {0, 1000}},
      {"hash_mem_multiplier", {1, 1000}},
      {"idle_in_transaction_session_timeout", {1, INT_MAX, milliseconds}},  // It cannot be turned off.
      {"idle_session_timeout", {0, INT_MAX, milliseconds}},
      {"lock_timeout", {0, INT_MAX, milliseconds}},
      {"log_min_duration_statement", {-1, INT_MAX, milliseconds}},
      {"log_temp_files", {-1, INT_MAX, kilobytes}},
      {"maintenance_work_mem", {1024, INT_MAX, kilobytes}},
      {"max_parallel_workers", {0, 1024}},
      {"max_parallel_workers_per_gather", {0, 1024}},
      {"random_page_cost", {0, 1e6}},
      {"seq_page_cost", {0, 1e6}},
      {"statement_timeout", {0, INT_MAX, milliseconds}},
      {"tcp_keepalives_count", {0, 127}},
      {"tcp_keepalives_idle", {0, kMostKeepaliveSeconds, seconds}},
      {"tcp_keepalives_interval", {0, kMostKeepaliveSeconds, seconds}},
      {"tcp_user_timeout", {0, INT_MAX, milliseconds}},
      {"temp_buffers", {100, INT_MAX >> 1, pages}},
      {"temp_file_limit", {0, INT_MAX, kilobytes}},  // Nor can this.
      {"work_mem", {64, INT_MAX, kilobytes}},
  };
}

}  // namespace

Result<> CheckOperatorSetting(const std::string& name, const std::string& value) {
  const std::map<std::string, Range> harmless = HarmlessSettings();
  const auto found = harmless.find(name);
  if (found == harmless.end()) {
    return Fail("is not among the settings that neither change an answer nor undo a guard",
                fmt::format("those are {}", fmt::join(harmless | boost::adaptors::map_keys, ", ")));
  }
  const auto& [least, most, units] = found->second;
  const std::string unit_names = fmt::to_string(fmt::join(units | boost::adaptors::map_keys, ", "));

  // PostgreSQL would read a leading zero as octal.
  static const std::regex number_and_unit(R"((-?(?:0|[1-9]\d{0,15})(?:\.\d{1,17})?) ?([a-zA-Z]{0,3}))");
  std::smatch parts;
  const bool matches = std::regex_match(value, parts, number_and_unit);
  const auto unit = std::ranges::find(units, parts.str(2), &Units::value_type::first);
  if (!matches || (unit == units.end() && parts.length(2) > 0)) {
    return Fail(fmt::format("must be a number, not \"{}\"", value),
                units.empty() ? "" : "it may have one of the units " + unit_names);
  }
  const double size = unit == units.end() ? 1 : unit->second;
  if (const double number = std::stod(parts.str(1)) * size; number < least || number > most) {
    return Fail(fmt::format("must be from {0:.10g}{2} to {1:.10g}{2}, not {3}", least / size, most / size,
                            parts.str(2), value));
  }
  return {};
}

}  // namespace pgdiode
