// What other programs are given. A record has each value exactly, in a form that would mislead some of them:
// a number as text, or a time that they cannot hold. It may also have a column in units that the plant has
// left. They then get a copy in its place.
#pragma once

#include "past/history/row_files.h"

namespace pgdiode::history {

// Gives the file itself if it needs no copy. `money_digits` are those after the point in the plant's
// lc_monetary. It gives nothing if the file has money and they are not known.
Result<std::optional<RowFile>> CopyForOtherPrograms(const RowFiles& files, const RowFile& file,
                                                    std::optional<int> money_digits);

// Columns to put in place of a file's own.
struct OtherValues {
  std::vector<int32_t> attnums;  // In that file. A pattern's columns go by their names.
  std::vector<parquet::Field> fields;
  std::function<Result<std::span<const parquet::Value>>()> next;  // For each of its rows, in order.
};
Result<RowFile> CopyWith(const RowFiles& files, const RowFile& file, const OtherValues& other);

}  // namespace pgdiode::history
