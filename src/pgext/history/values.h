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
    if (values->present[row] == 0) return converts_ ? Cast({0, true}) : NullableDatum{0, true};
    if (verbatim_) return {static_cast<Datum>(values->numbers[row]), false};
    return Cast({Stored((*values)[row]), false});
  }

 private:
  void PrepareFor(const parquet::Field& field, const HistoryIndex::Entry& entry);
  Node* Widened(Node* value, Oid type, int32 typmod) const;
  Node* Converted(Node* value, const HistoryIndex::Rewrite& rewrite) const;
  NullableDatum FindOlderValue(const HistoryIndex::Entry& entry);
  Datum Stored(const parquet::Value& value);
  Datum Parsed(char* text);
  NullableDatum Cast(NullableDatum stored);
  [[noreturn]] void Fail(const char* why) const;

  const Table* table_;
  AttrNumber column_;
  ExprContext* context_;
  bool has_older_;
  NullableDatum older_;
  parquet::Field field_;  // Without its name.
  uint64 rewrites_;
  bool converts_;  // By an operator's expression.
  bool verbatim_;
  bool may_be_escaped_;
  FmgrInfo input_;  // For a type that is kept as its text.
  Oid input_parameter_;
  Oid output_of_money_;  // Set if that type has money within it.
  Datum last_digit_;     // The unit of a decimal's number.
  ExprState* cast_;
};

}  // namespace pgdiode::kept
