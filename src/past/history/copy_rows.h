#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "lake/parquet/format.h"

namespace pgdiode::history {

// Turns the messages of COPY's binary format into Parquet's values. A server sends one row in each.
class CopyRows {
 public:
  // A decimal must come as an int8 of its digits.
  explicit CopyRows(std::vector<parquet::Field> fields) : fields_(std::move(fields)), row_(fields_.size()) {}

  // Empty for the trailer. The row is valid until the next call, and as long as `message`.
  Result<std::span<const parquet::Value>> Decode(ByteView message);

 private:
  const std::vector<parquet::Field> fields_;
  std::vector<parquet::Value> row_;
  bool begun_ = false;
};

}  // namespace pgdiode::history
