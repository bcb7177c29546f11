// What a standby's scan needs of a history's list, in a form that takes no parsing. The list is the record.
// This file lies beside it, is made again whenever that changes, and is read only on the same machine.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace pgdiode {

// Times are in microseconds since 1970. The columns follow it in the file, then the rewrites, the entries
// and the columns' definitions.
struct HistoryIndex {
  static constexpr const char* kFileName = "index";
  // In _records: the tables that siblings keep, a line each, after the CRC-32 of all that follows it.
  static constexpr const char* kSiblingsFileName = "_kept-by-siblings";
  static constexpr size_t kCrcDigits = 8;
  static constexpr uint32_t kVersion = 5;
  using Hash = std::array<char, 72>;  // Each text ends with a zero byte.

  // As in the list.
  struct Moment {
    uint64_t lsn;
    int64_t time;  // Of its last commit, if that is known.
    uint64_t run;
    uint64_t xid;
  };

  // A column of the table, or of an earlier one of its name.
  struct alignas(8) Column {
    enum class Older : uint32_t { kNull, kValue, kUnknown };

    uint32_t table;  // Its generation.
    int32_t attnum;
    uint32_t id;  // It outlasts a rename, and a table that is made again.
    Older older;  // What it is in the rows from before it was added.
    uint32_t type;
    int32_t typmod;
    uint64_t places_rows;  // 1 for a key or the time.
    uint64_t version;      // As of the keeper's last look. It changes with any ALTER COLUMN.
    uint64_t definition_at;
    std::array<char, 256> name;   // Empty once it is dropped.
    std::array<char, 256> value;  // As that type's text. Both are in UTF-8.
  };

  // The plant has changed a column's values in all its rows. They are in the order of their numbers.
  struct Rewrite {
    enum class Decision : uint32_t { kNone, kKeep, kConvert };

    uint64_t number;  // From 0.
    uint32_t id;
    Decision decision;
    uint32_t type_before;
    int32_t typmod_before;
    uint32_t type_after;
    int32_t typmod_after;
    std::array<char, 256> expression;  // As after USING, in UTF-8.
  };

  // They are in the order of time.
  struct Entry {
    enum class Kind : uint32_t { kRows, kAdded, kDisputed, kLate };  // Only the first two have a file.

    int64_t from;
    int64_t to;
    Kind kind;
    uint32_t table;
    uint64_t bytes;
    uint64_t rows;
    Moment moment;
    uint64_t rewrites;  // How many there had been when its rows were read.
    Hash sha256;
    uint32_t dropped;    // 1 if the plant's retention has taken all the slice's rows.
    uint32_t unescaped;  // 1 if no text of its file has its bytes escaped.
    uint64_t
        on_plant;  // How many rows the plant had for the slice at the last look. 0 in its further entries.
    uint32_t outlasted;  // 1 if the slice has rows that the plant lacked then.
    uint32_t due;        // 1 if a removal before the next midnight would be one that recurs.
    uint64_t unseen;     // 0 in the file. A plan sets it in its copy: see pgext/history/moments.h.
  };

  // The slice that ends after this has all later times too, as the one from 0 has all earlier ones.
  static constexpr int64_t kYear2100 = 4'102'444'800'000'000;

  // A correction takes no more rows of a slice than this.
  static constexpr uint64_t MostCorrected(uint64_t rows) { return std::max<uint64_t>(10, rows / 100); }
  // Whether a retention is under way in the plant's oldest slice, which has lost so many of the first rows of
  // their keys, and so many later ones. It may go in any order.
  static constexpr bool IsBeingDropped(uint64_t first, uint64_t later, uint64_t rows) {
    return first > 0 || later > MostCorrected(rows);
  }
  // Whether so many changed values cover the plant's oldest slice, for all keys or for some `whole_key`.
  static constexpr bool IsRewrite(uint64_t changed, uint64_t rows, bool whole_key) {
    return changed > MostCorrected(rows) || (changed > 0 && (changed == rows || whole_key));
  }

  uint32_t crc;  // Of all that follows.
  uint32_t version;
  Hash head;  // The list's last hash.
  int64_t day;
  int64_t expired_until;
  int64_t lacks_until;  // These two are as in the list's Start.
  int64_t unvouched_until;
  int64_t cut;        // Every earlier time is closed. 0 before the first step.
  Moment moment;      // The last step's.
  Moment table_seen;  // When the keeper last saw the table.
  uint32_t table;     // Its generation then.
  uint32_t oid;
  uint32_t text_bytes;
  int32_t key;  // The attnums of its first key, or 0, and of its time.
  int32_t time;
  uint32_t column_count;
  uint64_t rewrite_count;
  uint64_t entry_count;
  uint32_t anchor;  // The OIDs of the table or of one of its partitions, and of that one's file.
  uint32_t anchor_file;

  // Whether a sibling has, or may have, days that this history refuses.
  bool LacksDays() const { return std::max(lacks_until, unvouched_until) > expired_until; }
  uint64_t bytes() const {
    return sizeof *this + column_count * sizeof(Column) + rewrite_count * sizeof(Rewrite) +
           entry_count * sizeof(Entry) + text_bytes;
  }
  std::span<const Column> columns() const {
    return {reinterpret_cast<const Column*>(this + 1), column_count};
  }
  std::span<const Rewrite> rewrites() const {
    return {reinterpret_cast<const Rewrite*>(columns().data() + column_count), rewrite_count};
  }
  std::span<const Entry> entries() const {
    return {reinterpret_cast<const Entry*>(rewrites().data() + rewrite_count), entry_count};
  }
  const char* DefinitionOf(const Column& column) const {
    return reinterpret_cast<const char*>(entries().data() + entry_count) + column.definition_at;
  }
};

}  // namespace pgdiode
