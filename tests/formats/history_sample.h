// What went into the fixtures *.history, and must come out.
#pragma once

#include "past/history/shelf.h"

namespace pgdiode::history::sample {

inline constexpr Micros kFirstDay = 20'000 * kDay;
inline constexpr int64_t kRows = 300;

inline Series Readings() { return {"readings", "scada.readings", "ts", {"tag"}, 1000, 7 * kDay}; }

inline std::vector<parquet::Field> Fields() {
  using enum parquet::Type;
  return {{"tag", 1, kInt32, 0, 0, 23},         {"ts", 3, kTimestampTz, 0, 0, 1184},
          {"ok", 4, kBool, 0, 0, 16},           {"quality", 5, kInt16, 0, 0, 21},
          {"count", 6, kInt64, 0, 0, 20},       {"day", 7, kDate, 0, 0, 1082},
          {"local", 8, kTimestamp, 0, 0, 1114}, {"kv", 9, kDecimal, 6, 2, 1700, 393'222},
          {"amps", 10, kFloat, 0, 0, 700},      {"value", 11, kDouble, 0, 0, 701},
          {"id", 12, kUuid, 0, 0, 2950},        {"note", 13, kText, 0, 0, 3802},
          {"raw", 14, kBytes, 0, 0, 17}};
}

// Its columns are best kept in different encodings.
inline std::vector<parquet::Value> Row(Micros day, int64_t number) {
  using parquet::Value;
  return {Value::Of(number / 100),
          Value::Of(day + number * 1'000'003),
          Value::Of(number % 2),
          number % 5 == 0 ? Value() : Value::Of(number % 3 - 1),
          Value::Of(number * number * 2'654'435'761),
          Value::Of(day / kDay),
          Value::Of(number == 0 ? INT64_MAX : -number),
          Value::Of(number * 37 % 1000),
          Value::Of(std::bit_cast<int32_t>(static_cast<float>(number) / 8)),
          Value::Of(std::bit_cast<int64_t>(50 + static_cast<double>(number * 7919 % 1009) / 4096)),
          Value::Of("0123456789abcdef"),
          Value::Of(number % 2 == 0 ? R"({"é": 1})" : "null"),
          Value::Of(std::string_view("\0\xff", number % 3))};
}

// The second is made in place of the first.
inline std::array<TableIdentity, 2> Tables() {
  return {{{16'400,
            {1, 3},
            {"tag", "ts"},
            {{1, "tag", 23}, {3, "ts", 1184}, {5, "quality", 21, -1, Older::kValue, "192"}}},
           {16'500, {2, 1}, {"tag", "ts"}, {{1, "ts", 1184}, {2, "tag", 20}, {3, "grade", 21}}}}};
}

// Before and after one statement has rewritten its last three columns.
inline TableIdentity AlteredTable(bool after) {
  const uint64_t first = uint64_t{16'400} << 32 | 750;
  const uint64_t version = first + (after ? 1 : 0);
  return {16'400,
          {1, 3},
          {"tag", "ts"},
          {{1, "tag", 23, -1, Older::kNull, "", first},
           {3, "ts", 1184, -1, Older::kUnknown, "", first},
           {9, "kv", 1700, after ? 786'439 : 393'222, Older::kNull, "", version},
           {10, "amps", after ? 701U : 700U, -1, Older::kNull, "", version},
           {11, "value", 701, -1, Older::kNull, "", version}},
          {16'410, after ? 16'420U : 16'410U}};
}

inline constexpr Start kStart{kFirstDay - kDay, kFirstDay, false};

// A day that the plant has dropped, and one that has lost rows at a recurring age and has a damaged file.
// Each file's role, age and recurrence.
struct RevisedFile {
  RowFile::Role role;
  int64_t age = 0;
  bool recurs = false;
};
inline std::vector<RevisedFile> RevisedFiles(int day) {
  using enum RowFile::Role;
  if (day == 0) return {{kRows}, {kReplaced, 2}};
  return {{kRows}, {kVanished, 3, true}, {kDamaged}};
}

}  // namespace pgdiode::history::sample
