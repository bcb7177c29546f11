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

}  // namespace pgdiode::hub
