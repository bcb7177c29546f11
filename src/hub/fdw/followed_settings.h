#pragma once

#include <array>

namespace pgdiode::hub {

// The settings that can change an answer, which a hub takes from the plants. Any role may set each of them.
constexpr std::array kFollowedSettings = {"DateStyle",
                                          "IntervalStyle",
                                          "TimeZone",
                                          "array_nulls",
                                          "bytea_output",
                                          "default_text_search_config",
                                          "extra_float_digits",
                                          "lc_monetary",
                                          "lc_numeric",
                                          "lc_time",
                                          "quote_all_identifiers",
                                          "search_path",
                                          "standard_conforming_strings",
                                          "timezone_abbreviations",
                                          "transform_null_equals",
                                          "xmlbinary",
                                          "xmloption"};

// Those in which the hub's own value would mislead, as by other days in daily totals. Where the plants have
// no common value, the queries that depend on one of these fail. Any other is then the hub's.
constexpr std::array kGuardedSettings = {"DateStyle", "TimeZone", "default_text_search_config",
                                         "timezone_abbreviations"};

}  // namespace pgdiode::hub
