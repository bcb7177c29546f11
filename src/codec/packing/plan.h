// The third step of packing: deciding which bytes belong in one table.
#pragma once

#include <vector>

#include "codec/packing/flat_wal.h"

namespace pgdiode::packing {

// Deals a byte string out to tables. A table has rows of one width. It is stored as one lane after another,
// which keeps each transaction's rows together however the writers took turns.
struct Plan {
  struct Table {
    size_t width;
    size_t lanes;
  };
  struct Run {
    size_t lane;  // Lanes are numbered through all tables, from 1.
    size_t rows;
  };
  // Lane 0 is in no table. It takes loose bytes, as rows of width 1.
  static constexpr size_t kLoose = 0;
  static constexpr size_t kMaxWidth = 512;

  std::vector<Table> tables;
  std::vector<Run> runs;  // The byte string, from first to last.
};

// The runs cover `flat` exactly, whatever it holds. All else is guesswork that affects only the packed size,
// and that may change without changing the format.
Plan MakePlan(ByteView flat, size_t first_record, size_t page_header_bytes);

}  // namespace pgdiode::packing
