// How history's records hold the values for which Parquet has no number.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace pgdiode {

// A NaN in a decimal, which has at most 18 digits.
inline constexpr int64_t kDecimalNaN = INT64_MAX;
// Any finite timestamp of PostgreSQL's last 30 years, which 64 bits cannot count from 1970.
inline constexpr int64_t kTooLateTimestamp = INT64_MAX - 1;

// Of a date or a timestamp. The infinities become `most` and `-most`.
constexpr int64_t Since1970(int64_t since_2000, int64_t offset, int64_t most) {
  if (since_2000 >= most) return most;
  return since_2000 < -most ? -most : std::min(since_2000, most - 1 - offset) + offset;
}

// The text of `money` has all the digits of its number in every locale, and no others.
constexpr int64_t MoneyInText(std::string_view text) {
  uint64_t number = 0;
  for (const char each : text) number = each >= '0' && each <= '9' ? number * 10 + (each - '0') : number;
  return static_cast<int64_t>(text.find_first_of("-(") == std::string_view::npos ? number : -number);
}

}  // namespace pgdiode
