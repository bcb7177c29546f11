#pragma once

#include <vector>

#include "base/bytes.h"

namespace pgdiode::packing {

// Bytes of a record that look like equal-sized items: tuples, or a page's line pointers.
struct Array {
  size_t at;
  size_t width;
  size_t rows;
};

// Guesses at the arrays in a record's page images and block data. Whatever `record` holds, they lie within
// it, in order and apart, and none is empty.
std::vector<Array> FindArrays(ByteView record);

}  // namespace pgdiode::packing
