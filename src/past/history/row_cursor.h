#pragma once

#include "lake/parquet/file_reader.h"

namespace pgdiode::history {

// Reads a Parquet file row by row.
class RowCursor {
 public:
  static Result<RowCursor> Open(const Path& path) {
    return RowCursor(TRY(parquet::FileReader::Open(RealDisk(), path)));
  }

  // False after the last row.
  Result<bool> Next() {
    while (columns_.empty() || next_ == columns_[0].present.size()) {
      if (group_ == reader_.footer().groups) return false;
      columns_ = TRY(reader_.ReadGroup(group_++));
      next_ = 0;
    }
    for (size_t column = 0; column < row_.size(); ++column) row_[column] = columns_[column][next_];
    ++next_;
    return true;
  }
  const std::vector<parquet::Value>& row() const { return row_; }
  std::span<const parquet::Field> fields() const { return reader_.footer().fields; }
  uint64_t rows() const { return reader_.footer().rows; }

 private:
  explicit RowCursor(parquet::FileReader reader) : reader_(std::move(reader)), row_(fields().size()) {}

  parquet::FileReader reader_;
  std::vector<parquet::Value> row_;
  std::vector<parquet::Column> columns_;
  size_t group_ = 0;
  size_t next_ = 0;
};

}  // namespace pgdiode::history
