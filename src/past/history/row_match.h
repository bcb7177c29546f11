// Compares the rows of two files, which may have other columns and types.
#pragma once

#include <stop_token>
#include <unordered_set>

#include "past/history/row_files.h"

namespace pgdiode::history {

// The hashes of rows' keys, without their times. They do not depend on the keys' types.
using KeySet = std::unordered_set<uint64_t>;

// What has become of each row of one file in another. Rows are paired by their keys and time, and where
// several share those, by their values first.
struct RowMatch {
  enum Fate : uint8_t {
    kSame = 1,
    kChanged = 2,
    kGoneFirst = 4,  // So is every earlier row with its keys.
    kGoneLater = 8,
    kGone = kGoneFirst | kGoneLater,
  };

  std::vector<Fate> fates;        // In the file's order.
  uint64_t new_rows = 0;          // Those of the other file that have no partner.
  bool has_changed_key = false;   // For some keys, all rows with a partner have changed.
  bool lacks_earliest = false;    // A row is gone that is earlier than all which have a partner.
  bool has_same_columns = false;  // With the same types.
  bool lacks_column = false;      // One of the files lacks Options::column.
  // Its type and typmod in the first file, if the other has another.
  std::optional<std::pair<uint32_t, int32_t>> former_type;

  // `wanted` is one or more Fates.
  uint64_t Count(int wanted) const;
};

class RowMatcher {
 public:
  // Each must outlive this.
  RowMatcher(const RowFiles& files, const List& list, const std::stop_token& stop)
      : files_(files), list_(list), stop_(stop) {}

  struct Options {
    const KeySet* earlier_keys = nullptr;  // No row with these is kGoneFirst.
    std::optional<uint32_t> column;        // Only this List::KnownColumn's values count.
    bool by_time_alone = false;
    bool without_keys = false;  // Their values do not count.
  };
  // Only the columns that both have count. Either may have no rows.
  Result<RowMatch> Match(const RowFile& file, const RowFile& other, const Options& options) const;
  // The rows that have one of those fates, with the file's role, table and rewrites.
  Result<RowFile> Extract(const RowFile& file, const RowMatch& match, int wanted) const;
  Result<KeySet> KeysOf(const RowFile& file) const;

 private:
  const RowFiles& files_;
  const List& list_;
  const std::stop_token& stop_;
};

}  // namespace pgdiode::history
