// The last step of packing: a table is stored by columns one byte wide, each with the predictor that suits
// it.
#pragma once

#include "codec/packing/payload.h"

namespace pgdiode::packing {

// `table` is one or more whole rows.
void WriteColumns(ByteView table, size_t width, Payload& out);
// Returns false if the input is malformed.
[[nodiscard]] bool ReadColumns(ByteReader& in, size_t width, MutableBytes table);

}  // namespace pgdiode::packing
