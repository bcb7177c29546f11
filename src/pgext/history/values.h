// Turns what a file has for a column into values of that column as it is today.
#pragma once

#include "pgext/history/open_file.h"

namespace pgdiode::kept {

class Converter {
 public:
  // Call for each file, in memory that lasts for the scan. It fails if the plant would have had other values
  // for those rows than the file can tell.
  void Prepare(const Table& table, AttrNumber column, const OpenFile& file, ExprContext* context);

  // `values` is null if the file is older than the column. The result may be in the current memory context.
  NullableDatum At(const parquet::Column* values, uint32 row) {
    if (values == nullptr) return older_;
    if (values->present[row] == 0) return {0, true};
    if (verbatim_) return {static_cast<Datum>(values->numbers[row]), false};
    return {Convert((*values)[row]), false};
  }

 private:
  void PrepareFor(const parquet::Field& field);
  NullableDatum FindOlderValue();
  Datum Stored(const parquet::Value& value);
  Datum Convert(const parquet::Value& value);
  [[noreturn]] void Fail(const char* why) const;

  const Table* table_;
  AttrNumber column_;
  ExprContext* context_;
  bool has_older_;
  NullableDatum older_;
  parquet::Field field_;  // Without its name.
  bool verbatim_;
  FmgrInfo input_;  // For a type that is kept as its text.
  Oid input_parameter_;
  ExprState* cast_;
};

}  // namespace pgdiode::kept
